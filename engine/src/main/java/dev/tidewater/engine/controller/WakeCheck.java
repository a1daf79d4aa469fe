package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Moment;
import java.time.Duration;

/** A leader that has stood still may have been replaced meanwhile. It knows better once a record that it appends after waking counts. */
final class WakeCheck {
    /** After this long it is Kafka that keeps the record from counting, and operators need the status that says so. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private final LeaderContext context;
    private Moment lastAwake;
    private long wokeNanos;
    private long wakes;
    private long confirmedWakes;

    WakeCheck(LeaderContext context) {
        this.context = context;
        this.lastAwake = Moment.now(context.ports().loop());
    }

    void tick() {
        Moment now = Moment.now(context.ports().loop());
        if (now.mayBeLaterThan(lastAwake, context.settings().failureTimeout().toNanos() / 2)) {
            long wake = ++wakes;
            wokeNanos = now.nanos();
            context.decisions().whenConfirmed(() -> confirmedWakes = wake);
        }
        lastAwake = now;
    }

    boolean mayHaveBeenReplaced() {
        // A request that waited through the pause may come before the next tick.
        tick();
        return confirmedWakes < wakes && context.nanos() - wokeNanos < PATIENCE_NANOS;
    }
}
