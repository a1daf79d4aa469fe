package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Logs each open epoch's latest checkpoint that needs no journal. The collector spares its runs. */
public final class Fallbacks {
    /** A restatement of the control log holds them all, in one record, so a larger job has them for only some of its ranges. */
    private static final int MAX_RANGES = 2_048;

    private Fallbacks() {}

    public static void log(LeaderContext context, Report report) {
        if (report.fallbacks().isEmpty()) {
            return;
        }
        ControlState state = context.state();
        Set<String> kept = report.restatement().checkpoints().stream()
                .flatMap(Fallbacks::runsOf)
                .collect(Collectors.toSet());
        for (Checkpoint offered : report.fallbacks()) {
            Optional<Checkpoint> logged = state.fallbackOf(offered.epoch());
            // A run that no root has any more may have been deleted while the offer waited.
            if (state.isOpen(offered.epoch())
                    && runsOf(offered).allMatch(kept::contains)
                    && logged.map(it -> !it.equals(offered))
                            .orElse(state.fallbacks().size() < MAX_RANGES)) {
                context.decisions().decide(new ControlEvent.FallbackMoved(offered));
            }
        }
    }

    /**
     * An epoch has no fallback of its own until it has saved the spans that it began with, and its worker has offered one. So it is given
     * its predecessors', which the log is about to forget. They have all closed, whether or not the log says so yet.
     *
     * @param first the checkpoint by which it is going to stand alone
     */
    public static void handOn(LeaderContext context, Checkpoint first) {
        ControlState state = context.state();
        EpochState epochState = state.epochState(first.epoch());
        if (!epochState.standsAlone() && state.fallbacks().size() < MAX_RANGES) {
            find(state, epochState, _ -> true)
                    .ifPresent(it -> context.decisions().decide(new ControlEvent.FallbackMoved(it)));
        }
    }

    /** @param goesBack whether a predecessor that is open in the log goes back too. Any other may yet close further on */
    public static Optional<Checkpoint> find(ControlState state, EpochState epochState, Predicate<EpochState> goesBack) {
        return epochState
                .closing()
                .filter(closing -> closing.spans().isEmpty())
                .or(() -> state.fallbackOf(epochState.epoch()))
                .or(() -> epochState.standsAlone() ? Optional.empty() : inherit(state, epochState, goesBack));
    }

    private static Optional<Checkpoint> inherit(
            ControlState state, EpochState epochState, Predicate<EpochState> goesBack) {
        List<Checkpoint> earlier = epochState.predecessors().stream()
                .flatMap(epoch -> state.findEpochState(epoch).stream())
                .filter(before ->
                        (before.isClosed() || goesBack.test(before)) && isPlainMove(state, before, epochState))
                .flatMap(before -> find(state, before, goesBack).stream())
                .toList();
        return earlier.isEmpty() || earlier.size() < epochState.predecessors().size()
                ? Optional.empty()
                : Optional.of(state.layout().startOf(epochState.epoch(), epochState.range(), earlier));
    }

    /** Across a change of the graph, a reset or a growth, the events since the fallback would not be processed as they were. */
    private static boolean isPlainMove(ControlState state, EpochState from, EpochState to) {
        JobTopology layout = state.layout();
        return !state.isOfFormerGraph(from.owner())
                && layout.historyOf(from.epoch(), from.range())
                        .growths()
                        .equals(layout.historyOf(to.epoch(), to.range()).growths())
                && layout.inputs().get(layout.stageOf(to.range().partition())).state().resets().stream()
                        .noneMatch(reset -> reset.liesBetween(from.epoch(), to.epoch()));
    }

    static Stream<String> runsOf(Checkpoint checkpoint) {
        return checkpoint.layers().stream().map(layer -> layer.run().name());
    }
}
