package dev.tidewater.adapters.runtime;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells how long the whole process has stood still, by a signal, a collection or a lack of CPU. A thread of its own looks at the clock
 * often, and a long gap between two looks is a pause. That thread starts when the meter is first used.
 */
final class PauseMeter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(10);
    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(40).toNanos();

    /** A shorter share of some work's time is not what made it fail. */
    private static final int TELLING_SHARE = 10;

    record Reading(long nanos, long pausedNanos) {
        boolean wasMuchPausedSince(Reading earlier) {
            long paused = pausedNanos - earlier.pausedNanos;
            return paused > 0 && paused >= (nanos - earlier.nanos) / TELLING_SHARE;
        }
    }

    private final LongSupplier clock;
    private boolean started;
    private long lastNanos;
    private long pausedNanos;
    private volatile boolean closed;

    PauseMeter(LongSupplier clock) {
        this.clock = clock;
    }

    /** Each reading is a look too, so it makes no difference which thread wakes first after a pause. */
    synchronized Reading read() {
        long now = clock.getAsLong();
        if (!started) {
            started = true;
            Thread thread = Thread.ofPlatform().name("pause-meter").daemon().unstarted(this::watch);
            thread.setContextClassLoader(PauseMeter.class.getClassLoader());
            thread.start();
        } else if (now - lastNanos >= SHORTEST_PAUSE_NANOS) {
            pausedNanos += now - lastNanos;
        }
        lastNanos = now;
        return new Reading(now, pausedNanos);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void watch() {
        try {
            while (!closed) {
                Thread.sleep(INTERVAL);
                var _ = read();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
