package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.KeyedTimer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a range has started and that have yet to take effect. They hold both clocks still wherever moving one would put a
 * timer before a call that is under way.
 */
public interface StartedCalls {
    /** What the call whose turn it is waits for, or null if it does not wait. */
    @Nullable
    Wait headWaitsFor();

    /** The timer whose turn it is, if its call has been parked since it began. */
    @Nullable
    KeyedTimer startedTimer();

    /** The same for the event at the head of the input. */
    boolean hasStartedEvent();

    /** Event-time timers up to this go before the next event. */
    long watermark();

    /** Those of the next event, or null if no call has fixed them. */
    @Nullable
    DueTimes fixedTimes();
}
