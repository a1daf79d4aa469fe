package dev.tidewater.engine.time;

import java.util.function.LongSupplier;

/**
 * The clock by which nodes tell each other how far they have read for a join. Its times are compared only with each other, never
 * with a record's, so it does not have to be right. It only has to be the same everywhere.
 *
 * <p>It starts at the time of day, runs by the monotonic clock, and leaps ahead to any later time that it hears of. A machine whose
 * time of day is wrong therefore moves all the others along, and makes nobody wait.
 */
public final class ProgressClock {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Leaves room to count on from any time that an edited export may hold. */
    private static final long MAX_MILLIS = 1L << 60;

    private final LongSupplier nanos;
    private long setMillis;
    private long setNanos;

    public ProgressClock(long wallMillis, LongSupplier nanos) {
        this.nanos = nanos;
        this.setMillis = wallMillis;
        this.setNanos = nanos.getAsLong();
    }

    public long nowMillis() {
        return setMillis + (nanos.getAsLong() - setNanos) / NANOS_PER_MILLI;
    }

    /** Tells of a time that some node's clock has shown. */
    public void observe(long millis) {
        if (millis > nowMillis() && millis < MAX_MILLIS) {
            setMillis = millis;
            setNanos = nanos.getAsLong();
        }
    }
}
