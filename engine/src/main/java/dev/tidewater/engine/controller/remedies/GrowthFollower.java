package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.ReportWatch;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.GrowthSighting;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a stage read the partitions that its input has gained, and handles {@link Remedy.FollowInput}. A {@link Growth} goes through these
 * steps, each of which is a record of the control log:
 *
 * <pre>
 * cut        see {@link GrowthCuts}. A worker may see the growth first, and the next record then has the cut
 * proposed   with a plan that gives every range of the stage a new epoch. Those cannot begin yet
 * started    every earlier epoch is closed, and the log says where they stopped
 * complete   see {@link GrowthCompletion}
 * </pre>
 *
 * <p>It goes ahead by itself only if nothing puts a key's order in doubt.
 */
public final class GrowthFollower {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthFollower.class);

    /** The reports of a whole fleet come within moments, and share a tick. */
    private static final long GATHER_NANOS = Duration.ofMillis(5).toNanos();

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final ReportWatch withSightings;
    private final Planning planning;
    private final GrowthCompletion completion;
    private final GrowthCuts cuts;
    private final boolean isAutomatic;
    private boolean isTickScheduled;

    public GrowthFollower(LeaderContext context, HeartbeatTracker heartbeats, Planning planning, boolean isAutomatic) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.withSightings = heartbeats.watchRanges(range -> !range.sightings().isEmpty());
        this.planning = planning;
        this.completion = new GrowthCompletion(context, heartbeats);
        this.cuts = new GrowthCuts(context);
        this.isAutomatic = isAutomatic;
    }

    /** The stage stands still meanwhile, so neither step waits for the leader's next tick. */
    void onReport(Report report) {
        boolean isNews =
                report.ranges().stream().anyMatch(range -> !range.sightings().isEmpty())
                        || (!report.released().isEmpty()
                                && state.layout().inputs().stream()
                                        .anyMatch(input -> input.state().isGrowing()));
        if (isNews && !isTickScheduled) {
            isTickScheduled = true;
            context.ports().loop().schedule(GATHER_NANOS, () -> {
                isTickScheduled = false;
                tick();
            });
        }
    }

    void onSeen(Message.GrowthSeen offer) {
        cuts.onOffer(offer);
    }

    void tick() {
        Map<Integer, List<GrowthSighting>> sightings = sightingsByStage();
        for (int stage = 0; stage < state.layout().inputs().size(); stage++) {
            cuts.tick(stage);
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
        if (!state.layout().canFollowGrowth(context.job(), stage)) {
            return new Assessment.Refused(
                    "stage " + input.stage()
                            + " cannot follow its input to more partitions, since it reads a topic between stages, or is still loading the older rows of a table");
        }
        if (request.countUsedByAll().isPresent()) {
            return completion.assessUsedByAll(stage, request);
        }
        List<GrowthSighting> sightings = sightingsByStage().getOrDefault(stage, List.of());
        List<Integer> seen = sightings.stream()
                .map(GrowthSighting::partitions)
                .distinct()
                .sorted()
                .toList();
        List<Integer> given = request.counts().isEmpty() ? seen : request.counts();
        int present = seen.isEmpty() ? input.topicPartitions() : seen.getLast();
        if (seen.isEmpty() && given.size() == 1 && given.getFirst() > present) {
            return assessAnnounced(stage, given.getFirst());
        }
        if (!given.containsAll(seen)
                || !given.equals(given.stream().distinct().sorted().toList())
                || given.stream().anyMatch(count -> count < 1 || count > present)) {
            return new Assessment.Refused(
                    "give each number of partitions that topic %s has had after %d, in order, up to its present %d. Workers have seen %s"
                            .formatted(input.topic(), input.partitions(), present, seen));
        }
        List<Integer> missed = input.history()
                .countsInBetween()
                .filter(given::contains)
                .boxed()
                .toList();
        List<Integer> further =
                given.stream().filter(count -> count > input.topicPartitions()).toList();
        if (seen.isEmpty()
                && missed.isEmpty()
                && input.countsInDoubt().findAny().isEmpty()) {
            return new Assessment.Refused("no worker has seen topic " + input.topic() + " with more than the "
                    + input.topicPartitions() + " partitions that the job reads");
        }
        if (!isReady(stage)) {
            return notReady(input);
        }
        // Whoever only lets a blocked stage go on is asked again if a record then points to another number.
        boolean vouches = seen.isEmpty() || !request.counts().isEmpty();
        StringJoiner text = new StringJoiner(" ");
        text.add("Stage %s reads all %d partitions of %s, and keeps its state."
                .formatted(input.stage(), present, input.topic()));
        if (vouches || !wereAllSeen(stage, sightings, seen)) {
            text.add(
                    ("The job may have missed a number of partitions, and takes it that the topic went from %s. If it has had others, give them all with"
                                    + " --partition-counts, or records that were sent by those %s.")
                            .formatted(
                                    describeSteps(input, given),
                                    vouches
                                            ? "are rejected as misplaced"
                                            : "block the stage again, and may then apply out of order"));
        }
        if (!missed.isEmpty()) {
            text.add(
                    "Records that were sent by a missed number now count, unless they are in the dead letters already."
                            + " The job may have applied later events of the same producers and keys, or closed windows, before them.");
        }
        doubtAboutOrder(stage, further).ifPresent(text::add);
        List<Integer> steps = Stream.concat(
                        missed.stream().flatMap(count -> Stream.of(count, input.topicPartitions())), further.stream())
                .toList();
        return new Assessment.Possible(text.toString(), () -> {
            if (!steps.isEmpty()) {
                propose(stage, steps);
            }
            if (vouches) {
                logCountsKnownUpTo(stage, present);
            }
        });
    }

    /** An operator says what the topic's next number will be, so that the job need not ask. */
    private Assessment assessAnnounced(int stage, int count) {
        JobTopology.Input input = inputOf(stage);
        return new Assessment.Possible(
                ("No worker has seen topic %s with %d partitions yet. Stage %s takes it that the topic goes from %s, with no other number in between."
                                + " It rejects a record that fits none of those without asking.")
                        .formatted(input.topic(), count, input.stage(), describeSteps(input, List.of(count))),
                () -> logCountsKnownUpTo(stage, count));
    }

    private static String describeSteps(JobTopology.Input input, List<Integer> others) {
        SortedSet<Integer> counts = new TreeSet<>(others);
        counts.add(input.partitions());
        input.state().growths().forEach(growth -> counts.add(growth.partitions()));
        return counts.tailSet(input.partitions()).stream().map(String::valueOf).collect(Collectors.joining(" to "));
    }

    private void logCountsKnownUpTo(int stage, int count) {
        context.decisions()
                .decide(new ControlEvent.InputChanged(
                        stage, inputOf(stage).state().withCountsKnownUpTo(count)));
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
        int highest = input.topicPartitions();
        for (int count : counts) {
            growths.add(Growth.proposed(count, new Epoch(state.nextEpoch()))
                    .withCut(count > highest ? cuts.before(stage, highest) : Optional.empty()));
            highest = Math.max(highest, count);
        }
        LOG.info(
                "Stage {} follows topic {} from {} partitions through {}",
                input.stage(),
                input.topic(),
                input.topicPartitions(),
                counts);
        decide(stage, growths);
        if (input.state().countsKnownUpTo() > counts.getLast()) {
            // The topic has not done what was announced.
            logCountsKnownUpTo(stage, input.topicPartitions());
        }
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
                            ? GrowthStarts.afterStrays(
                                    closings,
                                    ids,
                                    history,
                                    firstBeyond(growths, growths.get(i).partitions()))
                            : growths.get(i).cut().isPresent()
                                    ? GrowthStarts.withWatermarksAfter(closings, ids)
                                    : GrowthStarts.after(closings, ids);
                    started.set(i, growths.get(i).startingAt(starts));
                }
            }
            decide(stage, started);
        }
    }

    private static Growth firstBeyond(List<Growth> growths, int count) {
        return growths.stream()
                .filter(growth -> growth.partitions() > count)
                .findFirst()
                .orElseThrow();
    }

    private void decide(int stage, List<Growth> growths) {
        context.decisions()
                .decide(new ControlEvent.InputChanged(
                        stage, inputOf(stage).state().withGrowths(growths)));
    }

    /** Those of numbers that the job does not read by yet. */
    private Map<Integer, List<GrowthSighting>> sightingsByStage() {
        Map<Integer, List<GrowthSighting>> found = new TreeMap<>();
        for (Report report : withSightings.reports()) {
            for (RangeStatus range : report.ranges()) {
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
