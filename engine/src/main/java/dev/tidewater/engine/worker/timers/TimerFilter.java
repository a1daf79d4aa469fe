package dev.tidewater.engine.worker.timers;

import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.TimerHold;
import java.util.Optional;

/** Which of a domain's timers a {@link TimerQueue} has. Two queues can so share one row of cells, and each pass the other's timers. */
public enum TimerFilter {
    ALL,

    /** The engine's own timers, and those that were due when they were set. */
    PROMPT,

    /** All the others. */
    AFTER_INPUT;

    public boolean takes(byte[] name, int nameLength, Optional<TimerHold> value) {
        return this == ALL
                || (this == PROMPT) == (value.equals(TimerHold.DUE_WHEN_SET) || KeyedTimer.isEngines(name, nameLength));
    }
}
