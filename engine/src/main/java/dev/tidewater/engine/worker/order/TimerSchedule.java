package dev.tidewater.engine.worker.order;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.time.KeyedTimer;
import java.util.Optional;

/** A range's timers, as far as their order among its events goes. {@link DueTimes} says which are prompt. */
public interface TimerSchedule {
    /** Stands for the hash of the next event's key if there is no event. */
    int NO_EVENT = -1;

    /** No timer in processing time is due beyond this. */
    long nowMillis();

    /** Whether {@link #nowMillis} is the progress of a join's table, which moves with each record, and not the time of day. */
    boolean followsTable();

    /** False only if no timer goes before the next event. It never begins a load. */
    boolean mayBeDue(long watermark, DueTimes times, int eventHash);

    /** Empty if it has turned out that none is due, or if that is not known until a load has ended. It begins that load. */
    Optional<KeyedTimer> firstDue(long watermark, DueTimes times, int eventHash);

    /** No timer that waits for the input is before this. */
    long earliestAfterInput();

    /** Whether a timer that is not prompt has fallen due by the time of day, and has yet to fire. It may begin a load. */
    boolean hasOverdue();

    /** The next prompt one, due or not, unless that is still to be loaded. */
    Optional<Timer> peek();
}
