package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.SteppedTime;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The part of one range's {@link InputClock} that later stages may be told. By then the range has also emitted what follows from that input:
 * its timers up to that time have fired, and the records that it held for a table have gone on.
 */
public final class PassedTime {
    private final InputClock input;
    private final TimeOfDay timeOfDay;
    private final ProgressClock progressClock;

    /** Null unless the range may hold records in its state until its senders have come further. */
    private final @Nullable InputProgress holder;

    /** Steps by the watermark. */
    private final SteppedTime afterTimers = new SteppedTime();

    private long reachedMillis = WatermarkRule.NONE;
    private long deliveredMillis = WatermarkRule.NONE;
    private long releasedMillis = WatermarkRule.NONE;
    private long heldNanos;

    public PassedTime(
            InputClock input, TimeOfDay timeOfDay, ProgressClock progressClock, @Nullable InputProgress holder) {
        this.input = input;
        this.timeOfDay = timeOfDay;
        this.progressClock = progressClock;
        this.holder = holder;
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
        long passed =
                Math.min(afterTimers.advanceTo(firedThrough), Math.max(firstTimerMillis, WatermarkRule.NONE + 1) - 1);
        if (holder != null && heldNanos < InputClock.PATIENCE.toNanos()) {
            passed = Math.min(passed, released(holder));
        }
        // Where nobody can say which clock is right, its own may be far behind those of the later stages.
        return passed == WatermarkRule.NONE ? passed : passed + timeOfDay.doubtMillis();
    }

    /** Records are held for as long as a table cannot be read, and later timers must not be. */
    public void tick(Duration interval) {
        if (holder != null) {
            long before = releasedMillis;
            heldNanos = released(holder) == before && before < reachedMillis ? heldNanos + interval.toNanos() : 0;
        }
    }

    private long released(InputProgress progress) {
        if (progress.deliveredMillis() > deliveredMillis) {
            deliveredMillis = progress.deliveredMillis();
            releasedMillis = timeOfDay.nowMillis() - (progressClock.nowMillis() - deliveredMillis);
            heldNanos = 0;
        }
        return releasedMillis;
    }
}
