package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Exchange;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import java.util.List;

/** Asks to join until it is admitted or refused. Its nonce keeps it from taking up a term that an earlier life has used. */
final class Applicant implements Exchange.Handler {
    private static final int TIMEOUTS_PER_SAMPLE = 4;

    /** What becomes of an application. */
    interface Outcome {
        void onAdmitted(Message.Assignment assignment);

        void onRefused(String reason);
    }

    private final Loop loop;
    private final Settings settings;
    private final Exchange exchange;
    private final List<Address> controllers;
    private final Trial trial;
    private final Outcome outcome;
    private Message.Join join;
    private long nextTrialNanos;
    private boolean over;

    Applicant(
            Loop loop,
            Settings settings,
            Exchange exchange,
            List<Address> controllers,
            Message.Join join,
            Trial trial,
            Outcome outcome) {
        this.loop = loop;
        this.settings = settings;
        this.exchange = exchange;
        this.controllers = controllers;
        this.join = join;
        this.trial = trial;
        this.outcome = outcome;
        this.nextTrialNanos = loop.nanos();
    }

    void apply() {
        if (!over) {
            exchange.handleWith(this);
            controllers.forEach(controller -> exchange.send(controller, join));
            loop.schedule(settings.heartbeatInterval(), this::apply);
        }
    }

    @Override
    public void onNotice(Message.Notice notice) {
        switch (notice) {
            case Message.Notice _ when over -> {}
            case Message.Assignment assignment
            when assignment.admission().nonce() == join.nonce() -> {
                over = true;
                outcome.onAdmitted(assignment);
            }
            case Message.Unfit(long nonce, String reason)
            when nonce == join.nonce() -> {
                over = true;
                outcome.onRefused(reason);
            }
            case Message.Trial(long nonce, List<Message.Sample> samples)
            when nonce == join.nonce() && loop.nanos() >= nextTrialNanos ->
                trial.run(samples, this::putOffNextTrial, obstacle -> join = join.afterTrial(obstacle));
            default -> {}
        }
    }

    /** Another is begun only when this one is stuck, since they would slow each other down. */
    private void putOffNextTrial() {
        nextTrialNanos =
                loop.nanos() + TIMEOUTS_PER_SAMPLE * settings.failureTimeout().toNanos();
    }
}
