package dev.tidewater.adapters.kafka;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** The I/O thread's clock, which never jumps, and what it has to do later. */
final class Timers {
    private record Timer(long dueMillis, Runnable action) {}

    private final long originNanos = System.nanoTime();
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
    private long wakeMillis = Long.MAX_VALUE;

    long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    void after(long delayMillis, Runnable action) {
        timers.add(new Timer(nowMillis() + delayMillis, action));
    }

    /** Keeps the coming sleep, and only that one, from lasting past a time. */
    void wakeBy(long millis) {
        wakeMillis = Math.min(wakeMillis, millis);
    }

    void runDue() {
        long now = nowMillis();
        while (!timers.isEmpty() && timers.element().dueMillis() <= now) {
            timers.remove().action().run();
        }
    }

    /** How long the thread may sleep now. */
    long takeSleepMillis() {
        long until = timers.isEmpty()
                ? wakeMillis
                : Math.min(wakeMillis, timers.element().dueMillis());
        wakeMillis = Long.MAX_VALUE;
        return Math.max(0, until - nowMillis());
    }
}
