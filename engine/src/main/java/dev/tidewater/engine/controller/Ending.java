package dev.tidewater.engine.controller;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.time.WatermarkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out when a job that was created with {@code --until} has published everything, and logs that. See {@code verify/model/ending.pml}.
 *
 * <p>It goes through the stages in order. A stage is done when each of its ranges has read to the end, has fired its timers up to the lowest
 * watermark of its senders, holds no record back, and has published its outputs. The end of a topic between stages is asked for only once all
 * that write to it are done. Nothing is paused, and only the result is logged, so a new leader starts over.
 */
final class Ending {
    private static final Logger LOG = LoggerFactory.getLogger(Ending.class);

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final BooleanSupplier awaitsOperator;
    private final Runnable onEnded;

    /** The lowest watermark of each stage that is done. */
    private final List<Long> watermarks = new ArrayList<>();

    private final List<Epoch> doneEpochs = new ArrayList<>();

    /** Of the next stage's partitions. They are kept, since marks go on arriving in a topic between stages. */
    private List<Long> ends = List.of();

    private boolean isAsking;

    /**
     * @param awaitsOperator whether results have been lost or repeated, and nobody has accepted that. An end would pass for a success
     * @param onEnded may run more than once
     */
    Ending(LeaderContext context, HeartbeatTracker heartbeats, BooleanSupplier awaitsOperator, Runnable onEnded) {
        this.awaitsOperator = awaitsOperator;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.onEnded = onEnded;
    }

    void start() {
        if (state.layout().hasEnded()) {
            onEnded.run();
        }
    }

    void tick() {
        state.layout().until().filter(until -> !until.hasEnded() && !isAsking).ifPresent(this::advance);
    }

    private void advance(Until until) {
        // A successor may have gone back to a snapshot, and would then have results still to give.
        if (!doneEpochs.stream().allMatch(state::isCurrent)) {
            watermarks.clear();
            doneEpochs.clear();
            ends = List.of();
        }
        int number = watermarks.size();
        if (number == context.job().stages().size()) {
            if (!awaitsOperator.getAsBoolean()) {
                LOG.info("The job has read its input to the end, and has published all its results");
                context.decisions().decide(new ControlEvent.InputEnded());
                context.decisions().whenDurable(onEnded);
            }
            return;
        }
        Stage<?, ?> stage = context.job().stages().get(number);
        if (!stage.isInternal()) {
            check(number, until.endsOf(stage.input()), watermarkDueIn(stage, until));
        } else if (ends.isEmpty()) {
            confirmEnds(number);
        } else {
            check(number, ends, watermarkDueIn(stage, until));
        }
    }

    private long watermarkDueIn(Stage<?, ?> stage, Until until) {
        if (!context.job().hasEventTime(stage)) {
            return WatermarkRule.NONE;
        }
        return context.job().sendersTo(stage).stream()
                .map(sender -> watermarks.get(context.job().stages().indexOf(sender)))
                .min(Long::compare)
                .or(() -> until.lastWatermarkOf(
                        context.job(), stage, state.layout().createdMillis()))
                .orElse(WatermarkRule.NONE);
    }

    private void confirmEnds(int stage) {
        int[] partitions = state.layout()
                .partitionsOf(stage)
                .map(state.layout()::firstInLogOf)
                .distinct()
                .toArray();
        AllOf<Long> answers = asking(partitions.length, confirmed -> ends = confirmed);
        for (int i = 0; i < partitions.length; i++) {
            context.ports().log().confirmEnd(state.layout().source(partitions[i]), answers.part(i));
        }
    }

    private void check(int stage, List<Long> offsets, long watermark) {
        List<EpochState> current = state.layout()
                .partitionsOf(stage)
                .boxed()
                .flatMap(partition -> state.currentIn(Range.whole(partition)))
                .toList();
        if (current.isEmpty() || !current.stream().allMatch(each -> mayBeDone(each, offsets))) {
            return;
        }
        Map<Term, List<Epoch>> byOwner = new TreeMap<>();
        current.forEach(each ->
                byOwner.computeIfAbsent(each.owner(), _ -> new ArrayList<>()).add(each.epoch()));
        AllOf<Response.AtEnd> answers = asking(byOwner.size(), done -> {
            watermarks.add(
                    done.stream().mapToLong(Response.AtEnd::watermark).min().orElseThrow());
            byOwner.values().forEach(doneEpochs::addAll);
            ends = List.of();
        });
        int part = 0;
        for (Map.Entry<Term, List<Epoch>> share : byOwner.entrySet()) {
            context.ask(
                    state.member(share.getKey()).address(),
                    new Request.CheckEnd(share.getValue(), offsets, watermark),
                    Response.AtEnd.class,
                    timeoutFor(share.getKey()),
                    answers.part(part++));
        }
    }

    /** So that no worker is asked during the hours that a backlog may take. */
    private boolean mayBeDone(EpochState epochState, List<Long> offsets) {
        return heartbeats.isAlive(epochState.owner())
                && heartbeats
                        .statusOf(epochState)
                        .filter(range -> range.hasReached(
                                id -> offsets.get(state.layout().locate(id).index())))
                        .isPresent();
    }

    private Duration timeoutFor(Term owner) {
        return context.settings()
                .failureTimeout()
                .plusMillis(heartbeats
                        .reportOf(owner)
                        .map(Report::commitTimeoutMillis)
                        .orElse(0L));
    }

    /** After a failure the next tick asks again. */
    private <T> AllOf<T> asking(int questions, Consumer<List<T>> onAnswers) {
        isAsking = true;
        return new AllOf<>(questions, result -> {
            isAsking = false;
            if (result instanceof Result.Ok<List<T>>(List<T> answers)) {
                onAnswers.accept(answers);
            }
        });
    }
}
