package dev.tidewater.baselayer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does blocking work on several threads, and fails if any of it does. */
final class Parallel {
    interface Action<T> {
        void on(T item) throws Exception;
    }

    private Parallel() {}

    static <T> void forEach(List<T> items, int threads, Action<T> action) throws Exception {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<Future<T>> results = new ArrayList<>();
            for (T item : items) {
                results.add(pool.submit(() -> {
                    action.on(item);
                    return item;
                }));
            }
            for (Future<T> result : results) {
                result.get();
            }
        }
    }
}
