package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.time.ProgressClock;
import java.time.Duration;

/** Passes a worker's wish for marks of progress on to the others, whose addresses it does not know. That also keeps their clocks together. */
final class ProgressRelay {

    private final LeaderContext context;
    private final ProgressClock clock;
    private long wantedUntilNanos;

    ProgressRelay(LeaderContext context) {
        this.context = context;
        this.clock = context.ticker().lead();
        this.wantedUntilNanos = context.nanos();
    }

    long clockMillis() {
        return clock.earliestMillis();
    }

    void onWanted(Message.ProgressWanted wish) {
        if (!wish.instance().equals(context.state().layout().instance())) {
            return;
        }
        boolean isAhead = wish.clockMillis() > clock.earliestMillis() + ProgressClock.TOLERANCE_MILLIS;
        clock.observe(wish.clockMillis());
        long forNanos = Duration.ofMillis(wish.forMillis()).toNanos();
        // Many workers renew a wish at about the same time.
        if (isAhead || wantedUntilNanos - context.nanos() < forNanos * 3 / 4) {
            wantedUntilNanos = Math.max(wantedUntilNanos, context.nanos() + forNanos);
            context.state().members().forEach(member -> tell(member.address(), wish.forMillis()));
        } else {
            tell(wish.from(), 0);
        }
    }

    private void tell(Address worker, long forMillis) {
        context.exchange()
                .send(
                        worker,
                        new Message.ProgressWanted(
                                context.state().layout().instance(),
                                context.exchange().address(),
                                clock.earliestMillis(),
                                forMillis));
    }
}
