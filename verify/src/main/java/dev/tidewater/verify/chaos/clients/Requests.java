package dev.tidewater.verify.chaos.clients;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** Concurrent requests to every node, paused and cut-off ones too. A node that has many unanswered is spared more. */
final class Requests implements AutoCloseable {
    private static final int IN_FLIGHT_PER_NODE = 32;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Semaphore> room = new ConcurrentHashMap<>();

    void start(String url, Runnable request) {
        Semaphore places = room.computeIfAbsent(url, _ -> new Semaphore(IN_FLIGHT_PER_NODE));
        if (places.tryAcquire()) {
            threads.execute(() -> {
                try {
                    request.run();
                } finally {
                    places.release();
                }
            });
        }
    }

    @Override
    public void close() {
        threads.close();
    }
}
