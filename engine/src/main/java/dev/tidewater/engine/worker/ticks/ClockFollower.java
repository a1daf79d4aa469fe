package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.LastTick;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a term's {@link ProgressClock} up with the ticks, for when no leader tells it the time. If it missed a leap, it would date a change
 * of a join's table before an earlier event that the ticks have dated.
 */
public final class ClockFollower {
    private final LastTick last;
    private final String instance;
    private final ProgressClock clock;
    private final AnswerTimes times;

    /** Null unless its last question is open. */
    private AnswerTimes.@Nullable Stopwatch asking;

    ClockFollower(LastTick last, String instance, ProgressClock clock, AnswerTimes times) {
        this.times = times;
        this.last = last;
        this.instance = instance;
        this.clock = clock;
    }

    /** Nothing waits for the answer. An overdue question may have been lost, and is asked again. */
    public void catchUp() {
        if (asking != null && asking.nanosLeft() > 0) {
            return;
        }
        asking = times.start();
        last.readIfNew(
                found -> {
                    asking = null;
                    found.filter(tick -> tick.instance().equals(instance))
                            .ifPresent(tick -> clock.observeTick(tick.askedMillis()));
                },
                _ -> asking = null);
    }
}
