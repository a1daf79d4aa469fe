package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Logs the {@link GrowthCut}s of the inputs with event time. It does so as soon as the leader sees a growth, since the job follows only once
 * a worker has seen it too, and this leader may be gone by then. A leader that was paused has old ends, so it also takes those that standbys offer.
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
        log(stage, cutsOf(context.ticker().beforeGrowths(input.topic()).stream(), input));
    }

    void onOffer(Message.GrowthSeen offer) {
        JobTopology layout = context.state().layout();
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            JobTopology.Input input = inputOf(stage);
            if (offer.instance().equals(layout.instance())
                    && offer.topic().equals(input.topic())
                    && !offer.topicId().contradicts(input.state().topicId())
                    && hasCuts(stage)) {
                log(stage, Stream.of(offer.cut()));
            }
        }
    }

    /** For a growth from so many partitions, which a worker may have seen first. The cut of an earlier number is before it too. */
    Optional<GrowthCut> before(int stage, int partitions) {
        if (!hasCuts(stage)) {
            return Optional.empty();
        }
        JobTopology.Input input = inputOf(stage);
        Stream<TopicEnds> latest = context.ticker().lastBeforeGrowth(input.topic(), partitions).stream();
        return Optional.of(loggedAnd(cutsOf(latest, input), input).headMap(partitions, true).values().stream()
                .reduce(GrowthCut.UNSEEN, (_, later) -> later));
    }

    private void log(int stage, Stream<GrowthCut> seen) {
        JobTopology.Input input = inputOf(stage);
        List<GrowthCut> cuts = List.copyOf(loggedAnd(seen, input).values());
        if (!cuts.equals(input.state().pendingCuts())) {
            context.decisions()
                    .decide(new ControlEvent.InputChanged(stage, input.state().withPendingCuts(cuts)));
        }
    }

    /** By their numbers of partitions, without those of growths that the job has followed. */
    private static NavigableMap<Integer, GrowthCut> loggedAnd(Stream<GrowthCut> seen, JobTopology.Input input) {
        NavigableMap<Integer, GrowthCut> cuts = new TreeMap<>();
        Stream.concat(input.state().pendingCuts().stream(), seen)
                .forEach(cut -> cuts.merge(cut.partitions(), cut, GrowthCut::orLater));
        return cuts.tailMap(input.topicPartitions(), true);
    }

    private static Stream<GrowthCut> cutsOf(Stream<TopicEnds> seen, JobTopology.Input input) {
        return seen.filter(ends -> !ends.topicId().contradicts(input.state().topicId()))
                .map(TopicEnds::asCut);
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
