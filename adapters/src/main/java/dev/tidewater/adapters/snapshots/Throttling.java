package dev.tidewater.adapters.snapshots;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces out the requests that can wait while the store says that it gets too many, so that the reads of events get through. The gap
 * doubles while refusals keep coming, and halves for each second without one. Thread-safe.
 */
final class Throttling {
    private static final long FIRST_GAP_NANOS = Duration.ofMillis(20).toNanos();
    private static final long LONGEST_GAP_NANOS = Duration.ofMillis(160).toNanos();

    /** Requests that were on their way together are refused together. */
    private static final long SAME_REFUSAL_NANOS = Duration.ofMillis(200).toNanos();

    private static final long HALVING_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier nanos;
    private long refusedNanos;
    private long gapAtRefusalNanos;
    private long nextTurnNanos;

    Throttling(LongSupplier nanos) {
        this.nanos = nanos;
        this.refusedNanos = nanos.getAsLong() - SAME_REFUSAL_NANOS;
        this.nextTurnNanos = refusedNanos;
    }

    synchronized void onRefused() {
        if (nanos.getAsLong() - refusedNanos >= SAME_REFUSAL_NANOS) {
            gapAtRefusalNanos = Math.clamp(2 * gapNanos(), FIRST_GAP_NANOS, LONGEST_GAP_NANOS);
            refusedNanos = nanos.getAsLong();
        }
    }

    synchronized boolean isOver() {
        return gapNanos() == 0;
    }

    /** Takes the next turn for a request that can wait, and says how long that is from now. */
    synchronized Duration takeTurn() {
        long now = nanos.getAsLong();
        long waitNanos = isOver() ? 0 : Math.max(0, nextTurnNanos - now);
        nextTurnNanos = now + waitNanos + gapNanos();
        return Duration.ofNanos(waitNanos);
    }

    void awaitTurn() throws InterruptedIOException {
        try {
            Thread.sleep(takeTurn());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a request was interrupted while the store was throttling");
        }
    }

    private long gapNanos() {
        long gap = gapAtRefusalNanos >> Math.min(Long.SIZE - 1, (nanos.getAsLong() - refusedNanos) / HALVING_NANOS);
        return gap < FIRST_GAP_NANOS ? 0 : gap;
    }
}
