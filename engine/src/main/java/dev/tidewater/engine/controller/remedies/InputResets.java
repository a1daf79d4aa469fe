package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.ReportWatch;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.SourceStatus;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves the offsets of a stage's partitions. A reset is logged together with a plan that gives every range of those
 * partitions a new epoch, and takes effect as that epoch starts, so moves, joins and failovers need know nothing of it.
 */
final class InputResets {
    private interface OffsetChange<T> {
        T apply(T holder, int partition, LongUnaryOperator change);
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final ReportWatch truncated;
    private final Planning planning;

    InputResets(LeaderContext context, HeartbeatTracker heartbeats, Planning planning) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.truncated = heartbeats.watchRanges(range ->
                range.bySource().stream().anyMatch(source -> source.reading() == RangeStatus.Reading.TRUNCATED));
        this.planning = planning;
    }

    /** What the owners of all the ranges that read a partition say of that; or nothing, unless each has a live owner that has begun. */
    List<SourceStatus> rangesOf(int stage, int partition) {
        List<EpochState> epochStates = epochStatesOf(stage, partition).toList();
        List<RangeStatus> begun = epochStates.stream()
                .filter(epochState -> heartbeats.canKeepRanges(epochState.owner()))
                .flatMap(epochState -> heartbeats.statusOf(epochState).stream())
                .filter(status -> status.phase() != RangeStatus.Phase.WAITING)
                .toList();
        JobTopology layout = state.layout();
        int id = layout.firstInLog(stage, partition);
        return begun.size() == epochStates.size()
                ? begun.stream()
                        .flatMap(status -> status.bySource().stream())
                        .filter(source -> layout.firstInLogOf(source.partition()) == id)
                        .toList()
                : List.of();
    }

    /** The partitions, as the job numbers them, that some owner finds truncated. */
    Set<Integer> reportedTruncated() {
        Set<Integer> partitions = new TreeSet<>();
        for (Report report : truncated.reports()) {
            for (RangeStatus range : report.ranges()) {
                for (SourceStatus source : range.bySource()) {
                    if (source.reading() == RangeStatus.Reading.TRUNCATED && state.isCurrent(range.epoch())) {
                        partitions.add(source.partition());
                    }
                }
            }
        }
        return partitions;
    }

    /** A savepoint would pair offsets from before a reset with the topic id from after it. */
    boolean mustWait() {
        return state.savingUnderWay().isPresent();
    }

    /** Is good only until the next decision. */
    InputState.Reset of(int partition, long from, long until, long to) {
        return new InputState.Reset(
                partition,
                new Epoch(state.nextEpoch()),
                from,
                until,
                to,
                context.ports().loop().wallMillis());
    }

    /**
     * Every range of these partitions must have a live owner.
     *
     * @param stillUnread whether the job has yet to consume anything from them
     */
    void decide(int stage, TopicId topicId, List<InputState.Reset> resets, boolean stillUnread, String reason) {
        InputState before = state.layout().inputs().get(stage).state();
        Set<Integer> partitions =
                resets.stream().map(InputState.Reset::partition).collect(Collectors.toSet());
        InputState after = new InputState(
                topicId,
                Stream.concat(
                                before.unread().stream().filter(position -> !partitions.contains(position.partition())),
                                resets.stream()
                                        .filter(_ -> stillUnread)
                                        .map(reset -> new InputState.Position(reset.partition(), reset.to())))
                        .toList(),
                before.truncated().stream()
                        .filter(partition -> !partitions.contains(partition))
                        .toList(),
                Stream.concat(
                                before.resets().stream()
                                        .filter(reset -> !partitions.contains(reset.partition())
                                                || isNeeded(stage, reset)
                                                || namesTheReading(reset, resets)),
                                resets.stream())
                        .toList(),
                // After a lost tail, or in another topic, new records may have those offsets.
                before.backlogEnds().stream()
                        .filter(end -> resets.stream()
                                .noneMatch(reset -> reset.partition() == end.partition() && reset.rewinds()))
                        .toList(),
                before.awaits(),
                List.of(),
                before.tableLoad().map(load -> load.after(resets)),
                before.verdicts().stream()
                        .map(verdict -> rewound(verdict, resets))
                        .toList(),
                before.loadsVersions(),
                before.growths().stream()
                        .map(growth -> rewound(growth, resets, Growth::withOffsetsIn))
                        .toList(),
                before.countsKnownUpTo(),
                before.countUsedByAll(),
                before.takesTurns(),
                rewound(before.past(), resets).ifAny(),
                before.pendingCuts().stream()
                        .map(cut -> rewound(cut, resets, GrowthCut::withEndOf))
                        .toList());
        context.decisions().decide(new ControlEvent.InputChanged(stage, after));
        planning.renew(
                resets.stream()
                        .flatMap(reset -> epochStatesOf(stage, reset.partition()))
                        .distinct()
                        .toList(),
                reason);
    }

    private boolean isNeeded(int stage, InputState.Reset reset) {
        return readersOf(stage, reset.partition())
                .flatMap(state::overlapping)
                .anyMatch(epochState -> epochState.epoch().compareTo(reset.firstEpoch()) < 0);
    }

    /** The last rewind names the present reading of a topic, so a reset that only skips must not displace it. */
    private static boolean namesTheReading(InputState.Reset earlier, List<InputState.Reset> later) {
        return earlier.rewinds() && later.stream().noneMatch(InputState.Reset::rewinds);
    }

    private Stream<EpochState> epochStatesOf(int stage, int partition) {
        return readersOf(stage, partition).flatMap(state::currentIn);
    }

    private Stream<Range> readersOf(int stage, int partition) {
        return state.layout().readersOf(stage, partition).mapToObj(Range::whole);
    }

    /** Records that take the place of lost ones were sent after every growth. */
    private static <T> T rewound(T before, List<InputState.Reset> resets, OffsetChange<T> change) {
        T after = before;
        for (InputState.Reset reset : resets) {
            if (reset.rewinds()) {
                after = change.apply(after, reset.partition(), offset -> Math.min(offset, reset.to()));
            }
        }
        return after;
    }

    private static InputPast rewound(InputPast past, List<InputState.Reset> resets) {
        boolean reusesOffsets = resets.stream().anyMatch(InputState.Reset::rewinds);
        return reusesOffsets ? past.withAcceptedGaps(Optional.empty()) : past;
    }

    private static SchemaVerdict rewound(SchemaVerdict verdict, List<InputState.Reset> resets) {
        SchemaVerdict after = verdict;
        for (InputState.Reset reset : resets) {
            after = reset.rewinds() ? after.rewound(reset.partition(), reset.to()) : after;
        }
        return after;
    }
}
