package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.worker.input.InputBatch;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Works out the {@link DueTimes} of one range's events. The time of day stands still during a turn. */
public final class TimerClock {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final @Nullable TimerSchedule timers;
    private final @Nullable InputClock inputClock;
    private final LongSupplier nanos;
    private long turnMillis;
    private long turnNanos;
    private DueTimes last = DueTimes.NONE;

    /**
     * @param timers null if its stage has none
     * @param inputClock null if every timer is prompt
     */
    public TimerClock(@Nullable TimerSchedule timers, @Nullable InputClock inputClock, LongSupplier nanos) {
        this.timers = timers;
        this.inputClock = inputClock;
        this.nanos = nanos;
    }

    void beginTurn() {
        if (timers != null) {
            turnMillis = timers.nowMillis();
            turnNanos = nanos.getAsLong();
        }
    }

    /** The time of day of the present turn. */
    public long turnMillis() {
        return turnMillis;
    }

    /** For an event that has been read, whether or not its turn has come. */
    public DueTimes before(InputBatch batch, int index) {
        if (timers == null || timers.followsTable()) {
            return withoutEvent();
        }
        long inputMillis = inputClock == null
                ? Long.MIN_VALUE
                : inputClock.millisAt(batch.records().offsets()[index]);
        return timesOf(inputMillis, readMillisOf(batch), nowOf(timers));
    }

    /**
     * Whether it can be said which timers go before an event. One that was read long after a timer fell due may have arrived before that or
     * after, and waits while the ticks are read. It never waits for the timer itself.
     */
    public boolean admits(InputBatch batch, int index) {
        return timers == null
                || inputClock == null
                || timers.earliestAfterInput() >= readMillisOf(batch) - SourceTime.PROMPT_MILLIS
                || inputClock.hasStepsBefore(batch.records().offsets()[index]);
    }

    private long readMillisOf(InputBatch batch) {
        return turnMillis - (turnNanos - batch.readNanos()) / NANOS_PER_MILLI;
    }

    /** While no event is queued. */
    DueTimes withoutEvent() {
        if (timers == null) {
            return DueTimes.NONE;
        }
        long nowMillis = nowOf(timers);
        return timesOf(inputClock == null ? Long.MIN_VALUE : inputClock.millis(), nowMillis, nowMillis);
    }

    private long nowOf(TimerSchedule schedule) {
        return schedule.followsTable() ? schedule.nowMillis() : turnMillis;
    }

    private DueTimes timesOf(long inputMillis, long readMillis, long nowMillis) {
        long input = Math.min(inputMillis, nowMillis);
        last = last.with(input, Math.clamp(readMillis, input, nowMillis), nowMillis);
        return last;
    }
}
