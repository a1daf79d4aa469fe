package dev.tidewater.engine.controller;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a stage of a new job begin once the tables that it is joined with have been loaded. It waits again if one of them loses input.
 *
 * <p>When the stage first has something to do, each stage that it awaits must in turn read its input to the end and publish its
 * outputs. Their rows are then in the join's topic ahead of anything that the waiting stage sends. Only the result is logged, so a
 * new leader starts over, with later ends.
 */
final class TableWaits {
    private static final Logger LOG = LoggerFactory.getLogger(TableWaits.class);

    /** A partition can lose its tail before any range has seen that, and its old end is then never reached. */
    private static final long RECHECK_NANOS = Duration.ofSeconds(10).toNanos();

    private static final class Progress {
        boolean begun;

        /** How many of the awaited stages are done. */
        int done;

        /** Of the next one's partitions, as the job numbers them. */
        final Map<Integer, Long> ends = new HashMap<>();

        /** After another reset, those ends may never be reached. */
        List<InputState.Reset> resets = List.of();

        long askedNanos;
        int questions;
        boolean allAnswered;

        long endOf(int partition) {
            return ends.getOrDefault(partition, Long.MAX_VALUE);
        }
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Map<Integer, Progress> waits = new HashMap<>();

    TableWaits(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
    }

    void tick() {
        context.job().stages().stream()
                .filter(stage -> !stage.startsAfter().isEmpty())
                .forEach(this::waitAgainIfATableIsBlocked);
        for (int stage = 0; stage < state.layout().inputs().size(); stage++) {
            if (!inputOf(stage).state().awaits().isEmpty()) {
                advance(stage, waits.computeIfAbsent(stage, _ -> new Progress()));
            }
        }
    }

    /** The join would otherwise go on with rows that are out of date, for as long as it takes an operator to come. */
    private void waitAgainIfATableIsBlocked(Stage<?, ?> stream) {
        List<String> names =
                state.layout().inputs().stream().map(JobTopology.Input::stage).toList();
        int stage = names.indexOf(stream.name());
        List<Integer> awaited = context.job().awaitedBy(stream).stream()
                .map(table -> names.indexOf(table.name()))
                .toList();
        if (stage >= 0
                && !awaited.contains(-1)
                && inputOf(stage).state().awaits().isEmpty()
                && awaited.stream().anyMatch(this::lacksInput)) {
            waits.remove(stage);
            context.decisions()
                    .decide(new ControlEvent.InputChanged(
                            stage,
                            inputOf(stage).state().begun().withAwaits(awaited).asStoredIn(state.layout())));
        }
    }

    private boolean lacksInput(int stage) {
        return epochStatesOf(stage)
                .flatMap(epochState -> heartbeats.statusOf(epochState).stream())
                .anyMatch(range -> range.reading().isTrimmed() || range.reading() == RangeStatus.Reading.TRUNCATED);
    }

    private void advance(int stage, Progress progress) {
        progress.begun = progress.begun || hasWork(stage);
        if (!progress.begun || progress.questions > 0) {
            return;
        }
        InputState input = inputOf(stage).state();
        if (progress.done == input.awaits().size()) {
            LOG.info(
                    "Stage {} begins, since its tables are loaded",
                    inputOf(stage).stage());
            context.decisions()
                    .decide(new ControlEvent.InputChanged(stage, input.begun().asStoredIn(state.layout())));
            return;
        }
        int awaited = input.awaits().get(progress.done);
        if (!progress.resets.equals(inputOf(awaited).state().resets())) {
            progress.resets = inputOf(awaited).state().resets();
            progress.ends.clear();
        }
        if (progress.ends.size() < inputOf(awaited).topicPartitions()) {
            findEnds(awaited, progress, partition -> !progress.ends.containsKey(partition));
        } else if (state.savingUnderWay().isEmpty()
                && epochStatesOf(awaited).allMatch(epochState -> hasReached(epochState, progress))) {
            awaitOutputs(awaited, progress);
        } else if (context.nanos() - progress.askedNanos > RECHECK_NANOS) {
            findEnds(awaited, progress, _ -> true);
        }
    }

    /** A range from a savepoint may have a timer due before it has any input, and then says that it waits. */
    private boolean hasWork(int stage) {
        return epochStatesOf(stage)
                .flatMap(epochState -> heartbeats.statusOf(epochState).stream())
                .anyMatch(range -> range.lag() > 0 || range.waitsFor().equals(Optional.of(Wait.TABLE)));
    }

    private void findEnds(int stage, Progress progress, IntPredicate which) {
        List<Integer> asked =
                state.layout().sourcesOf(stage).filter(which).boxed().toList();
        progress.questions = asked.size();
        progress.askedNanos = context.nanos();
        for (int partition : asked) {
            context.ports().log().extent(state.layout().source(partition), result -> {
                progress.questions--;
                if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                    progress.ends.merge(partition, extent.end(), Math::min);
                }
            });
        }
    }

    private boolean hasReached(EpochState epochState, Progress progress) {
        return heartbeats.isAlive(epochState.owner())
                && heartbeats
                        .statusOf(epochState)
                        .filter(range -> range.hasReached(progress::endOf))
                        .isPresent();
    }

    /** A worker answers a cut only when it has published all up to it. It ends any other attempt, so none is made during a savepoint. */
    private void awaitOutputs(int stage, Progress progress) {
        Map<Term, List<Request.Reach>> reaches = new TreeMap<>();
        epochStatesOf(stage)
                .forEach(epochState -> reaches.computeIfAbsent(epochState.owner(), _ -> new ArrayList<>())
                        .add(new Request.Reach(
                                epochState.epoch(),
                                progress.endOf(epochState.range().partition()))));
        progress.questions = reaches.size();
        progress.allAnswered = true;
        long attempt = context.ports().random().nextLong();
        reaches.forEach((owner, ranges) -> {
            Duration timeout = context.settings()
                    .failureTimeout()
                    .plusMillis(heartbeats
                            .reportOf(owner)
                            .map(report -> report.commitTimeoutMillis())
                            .orElse(0L));
            context.ask(
                    state.member(owner).address(),
                    new Request.Cut(attempt, ranges, false, timeout.toMillis()),
                    Response.Parts.class,
                    timeout,
                    result -> {
                        progress.allAnswered &= result instanceof Result.Ok;
                        if (--progress.questions == 0 && progress.allAnswered) {
                            progress.done++;
                            progress.ends.clear();
                        }
                    });
        });
    }

    private Stream<EpochState> epochStatesOf(int stage) {
        return state.layout().partitionsOf(stage).boxed().flatMap(partition -> state.currentIn(Range.whole(partition)));
    }

    private JobTopology.Input inputOf(int stage) {
        return state.layout().inputs().get(stage);
    }
}
