package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.Idleness;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.function.LongSupplier;

/**
 * When idleness would raise a partition's watermark in a job that kept up. A range that was away makes that whole rise at once, and gives each part of it
 * the cut of its own time. Times are those of the {@link dev.tidewater.engine.time.ProgressClock}.
 */
final class IdleSchedule {
    private final Idleness idleness;
    private final LongSupplier clockAheadMillis;

    /** When the last record that this owner has met arrived. */
    private long heardMillis = WatermarkRule.NONE;

    private final long startMillis;

    /** Whether the range began behind its input, and has since seen neither a rise nor a new record. */
    private boolean owesARise;

    /**
     * @param clockAheadMillis by how much that clock is ahead of the time of day
     * @param awayMillis for how long before its start no owner is known to have kept up
     */
    IdleSchedule(Idleness idleness, LongSupplier clockAheadMillis, long startMillis, long awayMillis) {
        this.startMillis = startMillis;
        this.owesARise = awayMillis > Math.max(idleness.timeoutMillis(), LookupTime.BRIEF_MILLIS);
        this.idleness = idleness;
        this.clockAheadMillis = clockAheadMillis;
    }

    void onRecord(long arrivalMillis) {
        heardMillis = Math.max(heardMillis, arrivalMillis);
        owesARise &= heardMillis <= startMillis;
    }

    void onRise() {
        owesARise = false;
    }

    /** If not, a rise that comes late is late for a job that keeps up too, and nothing need wait for it. */
    boolean owesARise() {
        return owesARise;
    }

    /** When a watermark would begin to rise if no record came. It is the end of time if nothing is known of the partition's last one. */
    long riseMillisOf(long watermark) {
        long quietMillis = watermark == WatermarkRule.NONE
                ? heardMillis
                : Math.max(heardMillis, sum(watermark, sum(idleness.behindMillis(), clockAheadMillis.getAsLong())));
        return quietMillis == WatermarkRule.NONE ? Long.MAX_VALUE : sum(quietMillis, idleness.timeoutMillis());
    }

    /** That of a partition which is idle at a time. */
    long watermarkAt(long millis) {
        return sum(millis - clockAheadMillis.getAsLong(), -idleness.behindMillis() - 1);
    }

    /** A job may give any durations, and its events any times. */
    private static long sum(long one, long other) {
        long sum = one + other;
        boolean hasOverflowed = ((one ^ sum) & (other ^ sum)) < 0;
        return !hasOverflowed ? sum : one < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
}
