package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.LastTick;

/**
 * Keeps a term's {@link ProgressClock} up with the ticks, for when no leader tells it the time. If it missed a leap, it would date a change
 * of a join's table before an earlier event that the ticks have dated.
 */
public final class ClockFollower {
    private final LastTick last;
    private final String instance;
    private final ProgressClock clock;
    private boolean isAsking;

    ClockFollower(LastTick last, String instance, ProgressClock clock) {
        this.last = last;
        this.instance = instance;
        this.clock = clock;
    }

    /** Nothing waits for the answer. */
    public void catchUp() {
        if (isAsking) {
            return;
        }
        isAsking = true;
        last.readIfNew(
                found -> {
                    isAsking = false;
                    found.filter(tick -> tick.instance().equals(instance))
                            .ifPresent(tick -> clock.observeTick(tick.askedMillis()));
                },
                _ -> isAsking = false);
    }
}
