package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.GrowthSighting;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a stage read the partitions that its input has gained, and handles {@link Remedy.FollowInput}. A {@link Growth} goes through these
 * steps, each of which is a record of the control log:
 *
 * <pre>
 * proposed   with a plan that gives every range of the stage a new epoch. Those cannot begin yet
 * started    every earlier epoch is closed, and the log says where they stopped
 * complete   see {@link GrowthCompletion}
 * </pre>
 *
 * <p>It goes ahead by itself only if nothing puts a key's order in doubt.
 */
public final class GrowthFollower {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthFollower.class);

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Planning planning;
    private final GrowthCompletion completion;
    private final boolean isAutomatic;

    public GrowthFollower(LeaderContext context, HeartbeatTracker heartbeats, Planning planning, boolean isAutomatic) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.planning = planning;
        this.completion = new GrowthCompletion(context, heartbeats);
        this.isAutomatic = isAutomatic;
    }

    void tick() {
        Map<Integer, List<GrowthSighting>> sightings = sightingsByStage();
        for (int stage = 0; stage < state.layout().inputs().size(); stage++) {
            if (inputOf(stage).state().isGrowing()) {
                logStartsIfClosed(stage);
            } else if (sightings.containsKey(stage)) {
                followIfSafe(stage, sightings.get(stage));
            } else {
                completion.tick(stage);
            }
        }
    }

    Assessment assess(Remedy.FollowInput request) {
        List<String> stages =
                state.layout().inputs().stream().map(JobTopology.Input::stage).toList();
        int stage = request.stage().isEmpty() && stages.size() == 1 ? 0 : stages.indexOf(request.stage());
        if (stage < 0) {
            return new Assessment.Refused("name one of the job's stages: " + String.join(", ", stages));
        }
        JobTopology.Input input = inputOf(stage);
        if (!state.layout().canFollowGrowth(context.job(), stageOf(stage))) {
            return new Assessment.Refused(
                    state.layout().has(Feature.GROWING_INPUTS)
                            ? "stage " + input.stage()
                                    + " cannot follow its input to more partitions, since it reads a table or a topic between stages, or leads to a join with a table"
                            : "the job's feature level is too low for that. Run 'tidewater raise-feature-level' first");
        }
        List<GrowthSighting> sightings = sightingsByStage().getOrDefault(stage, List.of());
        List<Integer> seen = sightings.stream()
                .map(GrowthSighting::partitions)
                .distinct()
                .sorted()
                .toList();
        List<Integer> unknown = request.counts().stream()
                .filter(count -> !input.history().hasHad(count))
                .toList();
        if (seen.isEmpty()
                && unknown.size() == 1
                && input.history().countsInBetween().anyMatch(unknown::contains)) {
            return assessMissed(stage, unknown.getFirst());
        }
        if (seen.isEmpty()) {
            return new Assessment.Refused("no worker has seen topic " + input.topic() + " with more than the "
                    + input.topicPartitions() + " partitions that the job reads");
        }
        List<Integer> counts = request.counts().isEmpty()
                ? seen
                : request.counts().stream()
                        .dropWhile(count -> count == input.topicPartitions())
                        .toList();
        if (!counts.containsAll(seen)
                || !counts.equals(counts.stream().distinct().sorted().toList())
                || counts.getFirst() <= input.topicPartitions()
                || !counts.getLast().equals(seen.getLast())) {
            return new Assessment.Refused(
                    "give each number of partitions that topic %s has had after %d, in order, up to its present %d. Workers have seen %s"
                            .formatted(input.topic(), input.topicPartitions(), seen.getLast(), seen));
        }
        if (!isReady(stage)) {
            return notReady(input);
        }
        StringJoiner text = new StringJoiner(" ");
        text.add("Stage %s reads all %d partitions of %s, and keeps its state."
                .formatted(input.stage(), counts.getLast(), input.topic()));
        if (!wereAllSeen(stage, sightings, seen)) {
            text.add(
                    ("The job may have missed a number of partitions, and takes it that the topic went from %d to %s. If it has had others, give them all with"
                                    + " --partition-counts, or records that were sent by those are rejected as misplaced or applied out of order.")
                            .formatted(
                                    input.topicPartitions(),
                                    counts.stream().map(String::valueOf).collect(Collectors.joining(" to "))));
        }
        doubtAboutOrder(stage, counts).ifPresent(text::add);
        return new Assessment.Possible(text.toString(), () -> propose(stage, counts));
    }

    private Assessment assessMissed(int stage, int count) {
        JobTopology.Input input = inputOf(stage);
        if (!isReady(stage)) {
            return notReady(input);
        }
        return new Assessment.Possible(
                ("Stage %s also takes the records of %s that were sent by %d partitions, and keeps its state. Those that it has rejected stay in the dead letters."
                                + " It may have applied later events of the same producers and keys, or closed windows, before the rest.")
                        .formatted(input.stage(), input.topic(), count),
                () -> propose(stage, List.of(count, input.topicPartitions())));
    }

    private static Assessment notReady(JobTopology.Input input) {
        return new Assessment.Refused(
                "some range of stage " + input.stage() + " is waiting for an owner; try again when it has one");
    }

    private void followIfSafe(int stage, List<GrowthSighting> sightings) {
        List<Integer> next = List.of(
                sightings.stream().mapToInt(GrowthSighting::partitions).min().orElseThrow());
        if (isAutomatic
                && wereAllSeen(stage, sightings, next)
                && doubtAboutOrder(stage, next).isEmpty()
                && isReady(stage)) {
            propose(stage, next);
        }
    }

    /** Whether the topic can have had no number before or between these, but the one that the job reads by. */
    private boolean wereAllSeen(int stage, List<GrowthSighting> sightings, List<Integer> counts) {
        int before = inputOf(stage).topicPartitions();
        for (int count : counts) {
            if (count > before + 1 && !sightings.contains(new GrowthSighting(count, true))) {
                return false;
            }
            before = count;
        }
        return true;
    }

    /** A step to a multiple takes a key to a new partition or leaves it where it is, so it raises no doubt. */
    private Optional<String> doubtAboutOrder(int stage, List<Integer> counts) {
        List<Growth> earlier = inputOf(stage).state().growths();
        int before = inputOf(stage).topicPartitions();
        boolean mayBeSplit = !earlier.isEmpty() && !earlier.getLast().isComplete();
        for (int count : counts) {
            if (count % before != 0 && stageOf(stage).partitioner() == Partitioner.NONE) {
                return Optional.of(
                        "The stage is not partitioned by key, so it cannot keep the order of a key whose records went to one partition and then to another. Each record still counts once.");
            }
            if (count % before != 0 && mayBeSplit) {
                return Optional.of(
                        ("With %d partitions, some keys are back in a partition that they had left with %d or before. Their unread records there are taken to be the later ones."
                                        + " So if a producer that waits for acknowledgements went from an older number to %d after the records that the job has processed,"
                                        + " such a key's events from around that moment may apply out of order. Each still counts once.")
                                .formatted(count, before, before));
            }
            mayBeSplit = true;
            before = count;
        }
        return Optional.empty();
    }

    /** A plan can only renew the ranges of live owners. */
    private boolean isReady(int stage) {
        return !inputOf(stage).state().isGrowing()
                && epochsOf(stage)
                        .filter(EpochState::isCurrent)
                        .allMatch(epoch -> heartbeats.canKeepRanges(epoch.owner()));
    }

    private void propose(int stage, List<Integer> counts) {
        JobTopology.Input input = inputOf(stage);
        List<Growth> growths = new ArrayList<>(input.state().growths());
        counts.forEach(count -> growths.add(Growth.proposed(count, new Epoch(state.nextEpoch()))));
        LOG.info(
                "Stage {} follows topic {} from {} partitions through {}",
                input.stage(),
                input.topic(),
                input.topicPartitions(),
                counts);
        decide(stage, growths);
        planning.renew(
                epochsOf(stage).filter(EpochState::isCurrent).toList(),
                "read " + counts.getLast() + " partitions of " + input.topic());
    }

    /** The last epochs from before the growth are remembered until then, since none of their successors can begin. */
    private void logStartsIfClosed(int stage) {
        List<Growth> growths = inputOf(stage).state().growths();
        Epoch first = growths.getLast().firstEpoch();
        List<EpochState> last = epochsOf(stage)
                .filter(epoch -> epoch.epoch().compareTo(first) < 0
                        && epoch.successors().stream().anyMatch(next -> next.compareTo(first) >= 0))
                .toList();
        if (last.stream().allMatch(EpochState::isClosed)) {
            List<Checkpoint> closings =
                    last.stream().map(epoch -> epoch.closing().orElseThrow()).toList();
            PartitionHistory history = inputOf(stage).history();
            PartitionIds ids = state.layout().ids();
            List<Growth> started = new ArrayList<>(growths);
            for (int i = 0; i < growths.size(); i++) {
                if (growths.get(i).awaitsStarts()) {
                    List<Growth.Start> starts = history.wasMissed(i + 1)
                            ? GrowthStarts.afterStrays(closings, ids, history, growths.get(i - 1))
                            : GrowthStarts.after(closings, ids);
                    started.set(i, growths.get(i).startingAt(starts));
                }
            }
            decide(stage, started);
        }
    }

    private void decide(int stage, List<Growth> growths) {
        context.decisions()
                .decide(new ControlEvent.InputChanged(
                        stage, inputOf(stage).state().withGrowths(growths)));
    }

    /** Those of numbers that the job does not read by yet. */
    private Map<Integer, List<GrowthSighting>> sightingsByStage() {
        Map<Integer, List<GrowthSighting>> found = new TreeMap<>();
        for (Member member : state.members()) {
            for (RangeStatus range :
                    heartbeats.reportOf(member.term()).map(Report::ranges).orElse(List.of())) {
                for (GrowthSighting sighting : range.sightings()) {
                    int stage = state.layout().stageOf(range.range().partition());
                    if (sighting.partitions() > inputOf(stage).topicPartitions() && state.isCurrent(range.epoch())) {
                        found.computeIfAbsent(stage, _ -> new ArrayList<>()).add(sighting);
                    }
                }
            }
        }
        return found;
    }

    private Stream<EpochState> epochsOf(int stage) {
        return state.layout().partitionsOf(stage).mapToObj(Range::whole).flatMap(state::overlapping);
    }

    private JobTopology.Input inputOf(int stage) {
        return state.layout().inputs().get(stage);
    }

    private Stage<?, ?> stageOf(int stage) {
        return context.job().stages().get(stage);
    }
}
