package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.SteppedTime;

/**
 * The part of one range's {@link InputClock} that later stages may be told. By then the range has also emitted what follows from that input:
 * its timers up to that time have fired.
 */
public final class PassedTime {
    private final InputClock input;

    /** Steps by the watermark. */
    private final SteppedTime afterTimers = new SteppedTime();

    private long reachedMillis = WatermarkRule.NONE;

    public PassedTime(InputClock input) {
        this.input = input;
    }

    /**
     * @param firedThrough the range's timers in event time have fired through this, and are due up to the watermark
     * @param firstTimerMillis it has no timer that goes by the time of day before this
     */
    public long millis(long watermark, long firedThrough, long firstTimerMillis) {
        long nowReached = input.millis();
        if (nowReached > reachedMillis) {
            reachedMillis = nowReached;
            afterTimers.add(watermark, nowReached);
        }
        return Math.min(afterTimers.advanceTo(firedThrough), Math.max(firstTimerMillis, WatermarkRule.NONE + 1) - 1);
    }
}
