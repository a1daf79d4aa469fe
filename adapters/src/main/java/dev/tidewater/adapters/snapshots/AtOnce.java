package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Asks all of a store's servers together, so that a hundred take as long as the slowest. */
final class AtOnce {
    interface Request<T> {
        void sendTo(T server) throws IOException;
    }

    private AtOnce() {}

    /** Returns when all have answered, and then throws the first one's failure. */
    static <T> void ask(List<T> servers, Request<T> request) throws IOException {
        List<Callable<T>> calls = servers.stream()
                .<Callable<T>>map(server -> () -> {
                    request.sendTo(server);
                    return server;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<T> call : threads.invokeAll(calls)) {
                call.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while asking the store's servers");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException("cannot ask the store's servers", e);
            }
        }
    }
}
