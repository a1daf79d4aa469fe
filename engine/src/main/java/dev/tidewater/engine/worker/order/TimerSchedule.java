package dev.tidewater.engine.worker.order;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.time.KeyedTimer;
import java.util.Optional;

/** A range's timers, as far as their order among its events goes. */
public interface TimerSchedule {
    /** Timers in processing time are due up to this. */
    long nowMillis();

    /** Whether {@link #nowMillis} is the progress of a join's table, which moves with each record, and not the time of day. */
    boolean followsTable();

    /** False only if no timer is due. It never begins a load. */
    boolean mayBeDue(long watermark, long nowMillis);

    /** Empty if it has turned out that none is due, or if that is not known until a load has ended. It begins that load. */
    Optional<KeyedTimer> firstDue(long watermark, long nowMillis);

    /** The next in processing time, due or not, unless that is still to be loaded. */
    Optional<Timer> peek();
}
