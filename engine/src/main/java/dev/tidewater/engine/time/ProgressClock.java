package dev.tidewater.engine.time;

import java.util.function.LongSupplier;

/**
 * The clock by which nodes tell each other how far they have read for a join. Its times are compared only with each other, never
 * with a record's, so it does not have to be right. It only has to be the same everywhere.
 *
 * <p>It starts at the time of day, runs by the monotonic clock, and leaps ahead to any later time that it hears of. A machine whose
 * time of day is wrong therefore moves all the others along, and makes nobody wait for long.
 *
 * <p>If the time of day gains on the monotonic clock, it was set or the machine was suspended, and the machine cannot tell which.
 * Each use then takes the reading that is safe if wrong, until the others have followed the later one.
 */
public final class ProgressClock {
    /** Readings that are no further apart differ only by rounding and by the time that a message takes. */
    public static final long TOLERANCE_MILLIS = 5;

    /** Sound clocks differ by less. */
    private static final long LEAP_MILLIS = 100;

    private static final long RESTART_GAP_MILLIS = 60_000;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Leaves room to count on from any time that an edited export may hold. */
    private static final long MAX_MILLIS = 1L << 60;

    private final LongSupplier wallMillis;
    private final LongSupplier nanos;
    private long setMillis;
    private long setNanos;
    private long aheadOfWallMillis;
    private long leapMillis = Long.MIN_VALUE;

    /** Whether anything but a tick has made it leap. */
    private boolean hasBeenToldOfALeap;

    public ProgressClock(LongSupplier wallMillis, LongSupplier nanos) {
        this.wallMillis = () -> Math.min(wallMillis.getAsLong(), MAX_MILLIS / 4);
        this.nanos = nanos;
        this.setMillis = this.wallMillis.getAsLong();
        this.setNanos = nanos.getAsLong();
    }

    /** For saying that all before a time has been read. Another node compares it with its own clock, which may be a little behind. */
    public long passedEverywhereMillis() {
        return earliestMillis() - TOLERANCE_MILLIS;
    }

    /** The earlier of its two readings. */
    public long earliestMillis() {
        return setMillis + (nanos.getAsLong() - setNanos) / NANOS_PER_MILLI;
    }

    /** For saying that a record had been read by a time. */
    public long nowMillis() {
        long earliest = earliestMillis();
        long wall = wallMillis.getAsLong();
        aheadOfWallMillis = Math.max(aheadOfWallMillis, earliest - wall);
        return wall + aheadOfWallMillis > earliest + TOLERANCE_MILLIS ? wall + aheadOfWallMillis : earliest;
    }

    /** The earliest time of day that one of its readings can stand for. */
    public long timeOfDayAt(long millis, TimeOfDay timeOfDay) {
        return millis == WatermarkRule.NONE ? millis : timeOfDay.lowestMillis() - (nowMillis() - millis);
    }

    /** Whether the others should hear of {@link #nowMillis} at once. */
    public boolean hasLeapt() {
        return nowMillis() > earliestMillis();
    }

    /** Whether that leap is long. A short one can come of a mere pause between its looks at the two clocks. */
    public boolean hasLeaptFar() {
        return nowMillis() > earliestMillis() + LEAP_MILLIS;
    }

    /** Whether a time is from before its last long leap, and so may be the present on a node that has not followed yet. */
    public boolean precedesLeap(long millis) {
        return millis < leapMillis;
    }

    /**
     * Tells of a time that was read from Kafka or from the state. If that is how it first learns that the job's clock is far ahead, all
     * nodes may have been down since. It then goes well past the time, so that no later one that was used before is used again.
     */
    public void observeStored(long millis) {
        boolean mayBeOld = !hasBeenToldOfALeap && millis > nowMillis() + LEAP_MILLIS;
        observe(millis);
        if (mayBeOld) {
            observe(earliestMillis() + RESTART_GAP_MILLIS);
        }
    }

    /** Tells of a time that some node's clock has shown. */
    public void observe(long millis) {
        long lastLeapMillis = leapMillis;
        observeTick(millis);
        hasBeenToldOfALeap |= leapMillis != lastLeapMillis;
    }

    /** The same for a tick's time. An idle job writes none, so later times may have been used since. */
    public void observeTick(long millis) {
        if (millis > earliestMillis() && millis < MAX_MILLIS) {
            leapMillis = millis > earliestMillis() + LEAP_MILLIS ? millis : leapMillis;
            setMillis = millis;
            setNanos = nanos.getAsLong();
        }
    }
}
