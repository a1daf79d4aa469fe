package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes a request to each of a store's servers or objects together, so that a hundred take as long as the slowest. */
public final class AtOnce {
    /** Runs on a thread of its own. */
    public interface Request<T> {
        void sendTo(T target) throws IOException;
    }

    private AtOnce() {}

    /** Returns when all have answered, and then throws the first one's failure. */
    public static <T> void ask(List<T> targets, Request<T> request) throws IOException {
        List<Callable<T>> calls = targets.stream()
                .<Callable<T>>map(target -> () -> {
                    request.sendTo(target);
                    return target;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<T> call : threads.invokeAll(calls)) {
                call.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while asking the store");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException("cannot ask the store", e);
            }
        }
    }
}
