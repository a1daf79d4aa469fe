package dev.tidewater.engine.time;

/**
 * What a partition's first record makes of the watermark when steps are limited. There is nothing yet to measure its step from, so it
 * only proposes a watermark, and the second record settles that.
 *
 * <p>A proposal is kept in the watermark itself, as a value below every time that an event can have. So no event is late and no timer
 * is due by it, and checkpoints, moves and savepoints carry it like any watermark. Its values are stored, and must not change.
 */
public final class ProposedWatermark {
    /** Times beyond this, either way, are millions of years off. */
    private static final long MOST_MILLIS = 1L << 59;

    private static final long ZERO = WatermarkRule.NONE + 2 * MOST_MILLIS;

    private ProposedWatermark() {}

    /** The watermark as jobs, later stages and operators see it. */
    public static long orNone(long watermark) {
        return isProposed(watermark) ? WatermarkRule.NONE : watermark;
    }

    /** The watermark after a record that calls for a time, if no record may move it by more than a step. */
    static long afterStep(long before, long millis, long stepMillis) {
        if (before == WatermarkRule.NONE) {
            return ZERO + Math.clamp(millis, -MOST_MILLIS, MOST_MILLIS);
        }
        if (!isProposed(before)) {
            return stepped(before, millis, stepMillis);
        }
        long proposed = before - ZERO;
        return stepped(Math.min(proposed, millis), Math.max(proposed, millis), stepMillis);
    }

    static boolean isBeyondAStep(long from, long to, long stepMillis) {
        return to > from && Long.compareUnsigned(to - from, stepMillis) > 0;
    }

    private static long stepped(long from, long to, long stepMillis) {
        return isBeyondAStep(from, to, stepMillis) ? from + stepMillis : to;
    }

    private static boolean isProposed(long watermark) {
        return watermark >= ZERO - MOST_MILLIS && watermark <= ZERO + MOST_MILLIS;
    }
}
