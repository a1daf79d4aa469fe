package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Logs the {@link GrowthCut}s of the inputs with event time. It does so as soon as the leader sees a growth, since the job follows only once
 * a worker has seen it too, and this leader may be gone by then.
 */
final class GrowthCuts {
    private final LeaderContext context;

    GrowthCuts(LeaderContext context) {
        this.context = context;
    }

    void tick(int stage) {
        if (!hasCuts(stage)) {
            return;
        }
        JobTopology.Input input = inputOf(stage);
        List<GrowthCut> cuts = List.copyOf(loggedAnd(context.ticker().beforeGrowths(input.topic()).stream(), input)
                .values());
        if (!cuts.equals(input.state().pendingCuts())) {
            context.decisions()
                    .decide(new ControlEvent.InputChanged(stage, input.state().withPendingCuts(cuts)));
        }
    }

    /** For a growth from so many partitions, which a worker may have seen first. The cut of an earlier number is before it too. */
    Optional<GrowthCut> before(int stage, int partitions) {
        if (!hasCuts(stage)) {
            return Optional.empty();
        }
        JobTopology.Input input = inputOf(stage);
        Stream<TopicEnds> latest = context.ticker().lastBeforeGrowth(input.topic(), partitions).stream();
        return Optional.of(loggedAnd(latest, input).headMap(partitions, true).values().stream()
                .reduce(GrowthCut.UNSEEN, (_, later) -> later));
    }

    /** By their numbers of partitions, without those of growths that the job has followed. A reset may have changed one that is logged. */
    private static NavigableMap<Integer, GrowthCut> loggedAnd(Stream<TopicEnds> seen, JobTopology.Input input) {
        NavigableMap<Integer, GrowthCut> cuts = new TreeMap<>();
        Stream<GrowthCut> ofThisTopic = seen.filter(
                        ends -> !ends.topicId().contradicts(input.state().topicId()))
                .map(ends -> new GrowthCut(
                        ends.offsets().stream().map(end -> Math.max(end, 0)).toList()));
        Stream.concat(input.state().pendingCuts().stream(), ofThisTopic)
                .forEach(cut -> cuts.putIfAbsent(cut.partitions(), cut));
        return cuts.tailMap(input.topicPartitions(), true);
    }

    private boolean hasCuts(int stage) {
        return context.state().layout().has(Feature.GROWTH_CUTS)
                && !context.job().stages().get(stage).isInternal()
                && context.job().stages().get(stage).eventTime() != null;
    }

    private JobTopology.Input inputOf(int stage) {
        return context.state().layout().inputs().get(stage);
    }
}
