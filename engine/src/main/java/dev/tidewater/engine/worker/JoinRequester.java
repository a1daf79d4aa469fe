package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.repartition.PieceRewriter;
import dev.tidewater.engine.storage.schema.CodecExample;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks to join until it is admitted or refused. Its nonce keeps it from taking up a term that an earlier life has used. */
final class JoinRequester implements RpcEndpoint.Handler {
    private static final int TIMEOUTS_PER_SAMPLE = 4;

    /** What becomes of an application. */
    interface Outcome {
        /** @param guard has found the job's marker, and watches the store until this life ends */
        void onAdmitted(Message.Assignment assignment, StoreGuard guard);

        void onRefused(String reason);
    }

    private final Loop loop;
    private final Lifetime life;
    private final StoreGuard guard;
    private final Settings settings;
    private final RpcEndpoint exchange;
    private final List<Address> controllers;
    private final Optional<Message.Died> death;
    private final StateCompatibilityProbe trial;
    private final StateCompatibilityProbe.Progress tried = new StateCompatibilityProbe.Progress();
    private final PieceRewriter rewriter;
    private final Outcome outcome;
    private Message.Join join;
    private long nextTrialNanos;
    private int soundAtLastFailure = -1;
    private boolean over;

    JoinRequester(
            Lifetime life,
            Settings settings,
            RpcEndpoint exchange,
            List<Address> controllers,
            Message.Join join,
            Optional<Message.Died> death,
            StateCompatibilityProbe trial,
            PieceRewriter rewriter,
            Outcome outcome) {
        this.life = life;
        this.loop = life.ports().loop();
        this.guard = StoreGuard.start(life.ports(), settings, this::ask);
        guard.requireChallenge();
        this.settings = settings;
        this.exchange = exchange;
        this.controllers = controllers;
        this.join = join;
        this.death = death;
        this.trial = trial;
        this.rewriter = rewriter;
        this.outcome = outcome;
        this.nextTrialNanos = loop.nanos();
    }

    void apply() {
        if (!over) {
            exchange.handleWith(this);
            ask();
            loop.schedule(settings.heartbeatInterval(), this::apply);
        }
    }

    private void ask() {
        if (!over) {
            death.map(died -> new Message.Died(died.nonce(), died.call(), exchange.job()))
                    .ifPresent(died -> controllers.forEach(controller -> exchange.send(controller, died)));
            controllers.forEach(controller ->
                    exchange.send(controller, join.with(guard.check()).from(exchange.job())));
        }
    }

    @Override
    public void onNotice(Message.Notice notice) {
        switch (notice) {
            case Message.Notice _ when over -> {}
            case Message.Assignment assignment
            when assignment.admission().nonce() == join.nonce() -> {
                over = true;
                rewriter.close();
                outcome.onAdmitted(assignment, guard);
            }
            case Message.Unfit(long nonce, String reason)
            when nonce == join.nonce() -> {
                over = true;
                rewriter.close();
                life.end();
                outcome.onRefused(reason);
            }
            case Message.Trial(long nonce, var _, List<CodecExample> examples)
            when nonce == join.nonce() && !examples.isEmpty() ->
                join = join.afterDecoding(examples, trial.obstacleIn(examples));
            case Message.Trial(long nonce, List<Message.Sample> samples, var _)
            when nonce == join.nonce() && loop.nanos() >= nextTrialNanos ->
                trial.run(samples, tried, this::putOffNextTrial, this::onTried);
            case Message.ExpectMarker(long nonce, StoreMarker marker)
            when nonce == join.nonce() -> guard.expect(marker);
            case Message.Challenge(long nonce, StoreChallenge challenge)
            when nonce == join.nonce() -> guard.expect(challenge);
            default -> {}
        }
    }

    @Override
    public void onRequest(Request request, Consumer<Response> reply) {
        if (request instanceof Request.Rewrite rewrite && rewrite.nonce() == join.nonce() && !over) {
            rewriter.serve(rewrite, reply);
        } else {
            RpcEndpoint.Handler.super.onRequest(request, reply);
        }
    }

    private void onTried(Result<Optional<String>> result) {
        join = switch (result) {
            case Result.Ok<Optional<String>>(Optional<String> obstacle) -> join.afterTrial(obstacle);
            case Result.Failed<Optional<String>> failed -> afterFailure(failed);
        };
    }

    /**
     * Nothing keeps the samples from the collector, so it goes on at once with fresh ones. Only runs that fail twice, with no sample read in
     * between, are worth a report and a pause.
     */
    private Message.Join afterFailure(Result.Failed<Optional<String>> failed) {
        if (failed.fault() != Result.Fault.TRIMMED) {
            if (soundAtLastFailure == tried.soundRanges()) {
                return join.unableToRead(failed.detail());
            }
            soundAtLastFailure = tried.soundRanges();
        }
        nextTrialNanos = loop.nanos();
        return join;
    }

    /** Another is begun only when this one is stuck, since they would slow each other down. */
    private void putOffNextTrial() {
        nextTrialNanos =
                loop.nanos() + TIMEOUTS_PER_SAMPLE * settings.failureTimeout().toNanos();
    }
}
