package dev.tidewater.engine.worker.migration;

import java.time.Duration;

/**
 * Limits the bytes that one range has asked its sources for and not yet received. More than a round trip's worth would only queue
 * at the source, where every later miss waits behind it and nothing can be taken back. The limit rises while answers are
 * prompt, and falls while they are not.
 */
final class FetchWindow {
    private static final long MIN_BYTES = 512 << 10;
    private static final long FIRST_BYTES = 1 << 20;
    private static final long MAX_BYTES = 8 << 20;

    /** A busy source takes a few turns of its loop and its scheduler to answer, with no queue at all. */
    private static final long TOLERATED_NANOS = Duration.ofMillis(40).toNanos();

    private long limitBytes = FIRST_BYTES;
    private long bytesInFlight;
    private long quickestNanos = Long.MAX_VALUE / 4;

    boolean hasRoom() {
        return bytesInFlight < limitBytes;
    }

    void onAsked(long expectedBytes) {
        bytesInFlight += expectedBytes;
    }

    /** Comes before {@link #onEnded}. */
    void onAnswered(long expectedBytes, long tookNanos) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
        if (showsAQueue(tookNanos)) {
            limitBytes = Math.max(MIN_BYTES, limitBytes - expectedBytes / 2);
        } else if (!hasRoom()) {
            limitBytes = Math.min(MAX_BYTES, limitBytes + expectedBytes);
        }
    }

    void onEnded(long expectedBytes) {
        bytesInFlight -= expectedBytes;
    }

    /** Whether a wait is longer than the distance to the source explains. */
    private boolean showsAQueue(long waitedNanos) {
        return waitedNanos > 2 * quickestNanos + TOLERATED_NANOS;
    }
}
