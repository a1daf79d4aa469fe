package dev.tidewater.engine.port;

import java.util.concurrent.TimeUnit;

/**
 * A reading of both of a machine's clocks. Neither alone bounds how long ago something was: the monotonic one stands
 * still while the machine is suspended, and the time of day can be set back.
 */
public record Moment(long nanos, long wallMillis) {
    /** More than two readings can differ by unless a clock has jumped, and nothing to a broker's memory. */
    private static final long JUMP_MILLIS = 1_000;

    public static Moment now(Loop loop) {
        return new Moment(loop.nanos(), loop.wallMillis());
    }

    /** By the monotonic clock, so at least this much time has passed. */
    long leastMillisSince(Moment earlier) {
        return TimeUnit.NANOSECONDS.toMillis(nanos - earlier.nanos);
    }

    /** Whether more time than this may have passed. After a jump there is no telling. */
    public boolean mayBeLaterThan(Moment earlier, long allowedNanos) {
        return nanos - earlier.nanos > allowedNanos || clockJumpedSince(earlier);
    }

    /** Whether the two clocks disagree, either way, on how much time has passed. */
    public boolean clockJumpedSince(Moment earlier) {
        return Math.abs(wallMillis - earlier.wallMillis - leastMillisSince(earlier)) > JUMP_MILLIS;
    }
}
