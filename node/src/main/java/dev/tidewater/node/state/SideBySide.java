package dev.tidewater.node.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Works on many files of a store at once, since each request spends most of its time waiting. */
final class SideBySide {
    private static final int THREADS = 12;

    interface Work<T, R> {
        R on(T item) throws IOException;
    }

    private SideBySide() {}

    /** The results are in no order. After a failure no more work begins. */
    static <T, R> List<R> map(List<T> items, Work<T, R> work) throws IOException {
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        try {
            ExecutorCompletionService<R> done = new ExecutorCompletionService<>(threads);
            for (T item : items) {
                var _ = done.submit(() -> work.on(item));
            }
            List<R> results = new ArrayList<>();
            while (results.size() < items.size()) {
                results.add(done.take().get());
            }
            return results;
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("it was interrupted", e);
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }
}
