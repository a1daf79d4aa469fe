package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Where input partitions end, as the controller has asked Kafka itself. It asks only about those that no worker speaks for, so
 * a job that is well costs nothing, and never so fast that a job with no worker left would crowd out its own failovers.
 */
final class InputEnds {
    private static final int MAX_IN_FLIGHT = 8;
    private static final int MAX_PER_ROUND = 1024;

    /**
     * An end, and when it was asked for.
     *
     * @param offset {@link RangeStatus#UNKNOWN} if the topic was created again or has gained partitions, since this end then does
     *     not say how much is waiting
     */
    record End(long offset, long askedNanos) {}

    private final LeaderContext context;
    private final Map<Integer, End> ends = new HashMap<>();

    /** Whoever has waited longest goes first. */
    private final SequencedSet<Integer> wanted = new LinkedHashSet<>();

    /** By stage, the id of an input that has gained partitions. */
    private final Map<Integer, TopicId> grown = new HashMap<>();

    private final Set<Integer> stagesInFlight = new HashSet<>();
    private int inFlight;
    private int leftThisRound;

    InputEnds(LeaderContext context) {
        this.context = context;
    }

    /** Empty if Kafka did not answer the latest question. */
    Optional<End> of(int partition) {
        return Optional.ofNullable(ends.get(partition))
                .map(end -> hasGrown(partition) ? new End(RangeStatus.UNKNOWN, end.askedNanos()) : end);
    }

    void beginRound(Set<Integer> partitions) {
        wanted.retainAll(partitions);
        wanted.addAll(partitions);
        leftThisRound = MAX_PER_ROUND;
        partitions.stream().map(context.state().layout()::stageOf).distinct().forEach(this::lookForGrowth);
        askNext();
    }

    private boolean hasGrown(int partition) {
        JobTopology layout = context.state().layout();
        int stage = layout.stageOf(partition);
        InputState input = layout.inputs().get(stage).state();
        return !input.growths().isEmpty() || input.topicId().equals(grown.get(stage));
    }

    private void lookForGrowth(int stage) {
        JobTopology.Input input = context.state().layout().inputs().get(stage);
        if (context.topics().useOf(input.topic()) == TopicUse.EXTERNAL && stagesInFlight.add(stage)) {
            context.ports().log().describeTopic(input.topic(), result -> {
                stagesInFlight.remove(stage);
                if (result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo topic)
                        && topic.partitions() > input.partitions()) {
                    grown.put(stage, topic.id());
                }
            });
        }
    }

    private void askNext() {
        while (inFlight < MAX_IN_FLIGHT && leftThisRound > 0 && !wanted.isEmpty()) {
            int partition = wanted.removeFirst();
            long askedNanos = context.nanos();
            inFlight++;
            leftThisRound--;
            context.ports().log().estimateExtent(context.state().layout().source(partition), result -> {
                inFlight--;
                switch (result) {
                    case Result.Ok<Log.Extent>(Log.Extent extent) ->
                        ends.put(partition, new End(extent.end(), askedNanos));
                    case Result.Failed<Log.Extent> failed
                    when failed.fault() == Result.Fault.RECREATED ->
                        ends.put(partition, new End(RangeStatus.UNKNOWN, askedNanos));
                    case Result.Failed<Log.Extent> _ -> ends.remove(partition);
                }
                askNext();
            });
        }
    }
}
