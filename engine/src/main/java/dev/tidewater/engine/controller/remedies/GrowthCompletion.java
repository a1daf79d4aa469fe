package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs that a stage's {@link Growth}s are complete: producers have had time to learn the last number, and every range has passed the records
 * that they sent meanwhile. The topic can then grow to any number again, with no doubt about a key's order.
 */
final class GrowthCompletion {
    /** Kafka's clients ask for a topic's partitions every five minutes, and librdkafka gives up an answer after fifteen. */
    private static final Duration TIME_TO_LEARN = Duration.ofMinutes(20);

    /** A new leader begins the wait again. */
    private static final class Wait {
        final List<Growth> growths;
        final long sinceNanos;
        boolean asking;
        List<Position> ends = List.of();

        Wait(List<Growth> growths, long sinceNanos) {
            this.growths = growths;
            this.sinceNanos = sinceNanos;
        }
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Map<Integer, Wait> byStage = new HashMap<>();

    GrowthCompletion(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
    }

    void tick(int stage) {
        JobTopology.Input input = state.layout().inputs().get(stage);
        List<Growth> growths = input.state().growths();
        if (growths.isEmpty() || growths.getLast().isComplete()) {
            return;
        }
        Wait wait = byStage.compute(
                stage,
                (_, old) -> old != null && old.growths.equals(growths) ? old : new Wait(growths, context.nanos()));
        if (context.nanos() - wait.sinceNanos < TIME_TO_LEARN.toNanos() || wait.asking) {
            return;
        }
        if (wait.ends.isEmpty()) {
            askForEnds(input, wait);
        } else if (state.savingUnderWay().isEmpty() && hasPassed(stage, wait.ends)) {
            // A savepoint that is under way may have been cut before the starts, which are now made fewer.
            List<Growth> complete = growths.stream().map(Growth::completed).toList();
            context.decisions()
                    .decide(new ControlEvent.InputChanged(stage, input.state().withGrowths(complete)));
        }
    }

    /** The passing of time never opens a stage's gates for good. Only an operator's word does, since a producer may take any time to learn. */
    Assessment assessUsedByAll(int stage, Remedy.FollowInput request) {
        JobTopology.Input input = state.layout().inputs().get(stage);
        int count = request.countUsedByAll().orElseThrow();
        if (!request.counts().isEmpty()) {
            return new Assessment.Refused(
                    "give --partition-counts first, and --all-producers-use in a command of its own");
        }
        if (!input.history().hasGrown() || input.state().isGrowing() || count != input.topicPartitions()) {
            return new Assessment.Refused(
                    "stage %s has not followed topic %s to %d partitions. Give the topic's present number, once 'tidewater status' shows that the job has gained them"
                            .formatted(input.stage(), input.topic(), count));
        }
        return new Assessment.Possible(
                ("Stage %s takes it that every producer of %s goes by %d partitions, and has no earlier record left to send. Later events no longer wait for"
                                + " their keys' old partitions. If a producer still has an older number, its events count once, but may apply out of order when it learns this one.")
                        .formatted(input.stage(), input.topic(), count),
                () -> context.decisions()
                        .decide(new ControlEvent.InputChanged(
                                stage,
                                state.layout().inputs().get(stage).state().withCountUsedByAll(count))));
    }

    private void askForEnds(JobTopology.Input input, Wait wait) {
        wait.asking = true;
        new Backoff(context.ports().loop())
                .<List<Position>>persist(
                        answer -> context.ports().log().estimateEnds(input.topic(), input.topicPartitions(), answer),
                        ends -> {
                            wait.asking = false;
                            wait.ends = ends;
                        });
    }

    private boolean hasPassed(int stage, List<Position> ends) {
        JobTopology layout = state.layout();
        return layout.partitionsOf(stage)
                .mapToObj(Range::whole)
                .flatMap(state::currentIn)
                .allMatch(epoch -> heartbeats
                        .statusOf(epoch)
                        .filter(range -> range.hasReached(
                                id -> ends.get(layout.locate(id).index()).offset()))
                        .isPresent());
    }
}
