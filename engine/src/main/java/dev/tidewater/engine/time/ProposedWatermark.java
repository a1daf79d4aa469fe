package dev.tidewater.engine.time;

/**
 * What a partition's first records make of the watermark when steps are limited. There is nothing yet to measure a step from, so the
 * first only proposes a watermark. The second settles it, if the two are at most a step apart. If not, either may be wrong: the later of
 * them is proposed once more, and the first step counts from the earlier of that and the third.
 *
 * <p>A proposal is kept in the watermark itself, as a value below every time that an event can have. So no event is late and no timer
 * is due by it, and checkpoints, moves and savepoints carry it like any watermark. Its values are stored, and must not change.
 */
public final class ProposedWatermark {
    /** Times beyond this, either way, are millions of years off. */
    private static final long MAX_MILLIS = 1L << 58;

    /** These are added to the time that is proposed. A watermark only rises, so each second proposal is above each first. */
    private static final long FIRST = WatermarkRule.NONE + 4 * MAX_MILLIS;

    private static final long SECOND = WatermarkRule.NONE + 8 * MAX_MILLIS;

    private ProposedWatermark() {}

    /** The watermark as jobs, later stages and operators see it. */
    public static long orNone(long watermark) {
        return watermark <= SECOND + MAX_MILLIS ? WatermarkRule.NONE : watermark;
    }

    /** The watermark after a record that calls for a time, if no record may move it by more than a step. */
    static long afterStep(long before, long millis, long stepMillis) {
        if (orNone(before) != WatermarkRule.NONE) {
            return stepped(before, millis, stepMillis);
        }
        long own = Math.clamp(millis, -MAX_MILLIS, MAX_MILLIS);
        if (before == WatermarkRule.NONE) {
            return FIRST + own;
        }
        boolean isSecond = before <= FIRST + MAX_MILLIS;
        long proposed = before - (isSecond ? FIRST : SECOND);
        long earlier = Math.min(proposed, own);
        long later = Math.max(proposed, own);
        return isSecond && isBeyondAStep(earlier, later, stepMillis)
                ? SECOND + later
                : stepped(earlier, later, stepMillis);
    }

    static boolean isBeyondAStep(long from, long to, long stepMillis) {
        return to > from && Long.compareUnsigned(to - from, stepMillis) > 0;
    }

    private static long stepped(long from, long to, long stepMillis) {
        return isBeyondAStep(from, to, stepMillis) ? from + stepMillis : to;
    }
}
