package dev.tidewater.engine.worker.migration;

import java.time.Duration;

/** Tells from commits whether there is a queue on the link or the disk. */
final class CommitDelay {
    private static final long TOLERATED_NANOS = Duration.ofMillis(8).toNanos();
    private static final long FELT_NANOS = Duration.ofMillis(40).toNanos();
    private static final long UNKNOWN = Long.MAX_VALUE;

    enum Level {
        NONE,
        SLIGHT,
        FELT
    }

    private long quickestNanos = UNKNOWN;
    private long usualNanos = UNKNOWN;

    /** Only a window's quickest commit counts: chance slows some, a standing queue slows all. */
    void onCommit(long latencyNanos) {
        quickestNanos = Math.min(quickestNanos, latencyNanos);
    }

    boolean windowHasCommit() {
        return quickestNanos != UNKNOWN;
    }

    /**
     * What is usual changes with the load, and a new worker has never seen any.
     *
     * @param isBlameless whether there was so little transfer that this window shows what is usual
     */
    Level endWindow(boolean isBlameless) {
        long seenNanos = quickestNanos;
        quickestNanos = UNKNOWN;
        if (seenNanos == UNKNOWN) {
            return Level.NONE;
        }
        if (usualNanos == UNKNOWN) {
            usualNanos = seenNanos;
        } else if (isBlameless || seenNanos < usualNanos) {
            usualNanos += (seenNanos - usualNanos) / (isBlameless ? 4 : 32);
        }
        if (seenNanos > 2 * usualNanos + FELT_NANOS) {
            return Level.FELT;
        }
        return seenNanos > usualNanos + usualNanos / 3 + TOLERATED_NANOS ? Level.SLIGHT : Level.NONE;
    }
}
