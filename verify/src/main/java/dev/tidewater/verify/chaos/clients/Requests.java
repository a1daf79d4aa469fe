package dev.tidewater.verify.chaos.clients;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Concurrent requests to every node, paused and cut-off ones too. A node that has many unanswered is spared more. */
final class Requests implements AutoCloseable {
    private static final int IN_FLIGHT_PER_NODE = 32;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Semaphore> room = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    void start(String url, Runnable request) {
        Semaphore places = room.computeIfAbsent(url, _ -> new Semaphore(IN_FLIGHT_PER_NODE));
        if (places.tryAcquire()) {
            threads.execute(() -> {
                try {
                    request.run();
                } catch (RuntimeException e) {
                    failure.compareAndSet(null, e);
                } finally {
                    places.release();
                }
            });
        }
    }

    /** Throws if a request did, as one does for an answer that it cannot parse. */
    @Override
    public void close() {
        threads.close();
        RuntimeException first = failure.get();
        if (first != null) {
            throw new IllegalStateException("an answer is missing from the record: " + first, first);
        }
    }
}
