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
    private static final int MOST_RANGES = 2_048;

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
                            .orElse(state.fallbacks().size() < MOST_RANGES)) {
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
        EpochState tenure = state.tenure(first.epoch());
        if (!tenure.standsAlone() && state.fallbacks().size() < MOST_RANGES) {
            find(state, tenure, _ -> true)
                    .ifPresent(it -> context.decisions().decide(new ControlEvent.FallbackMoved(it)));
        }
    }

    /** @param goesBack whether a predecessor that is open in the log goes back too. Any other may yet close further on */
    public static Optional<Checkpoint> find(ControlState state, EpochState tenure, Predicate<EpochState> goesBack) {
        return tenure.closing()
                .filter(closing -> closing.spans().isEmpty())
                .or(() -> state.fallbackOf(tenure.epoch()))
                .or(() -> tenure.standsAlone() ? Optional.empty() : inherit(state, tenure, goesBack));
    }

    private static Optional<Checkpoint> inherit(ControlState state, EpochState tenure, Predicate<EpochState> goesBack) {
        List<Checkpoint> earlier = tenure.predecessors().stream()
                .flatMap(epoch -> state.findTenure(epoch).stream())
                .filter(before -> (before.isClosed() || goesBack.test(before)) && isPlainMove(state, before, tenure))
                .flatMap(before -> find(state, before, goesBack).stream())
                .toList();
        return earlier.isEmpty() || earlier.size() < tenure.predecessors().size()
                ? Optional.empty()
                : Optional.of(state.layout().startOf(tenure.epoch(), tenure.range(), earlier));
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
