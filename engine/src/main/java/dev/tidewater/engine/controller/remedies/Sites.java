package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.tables.Preloads;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the ranges that a record or a timer may belong to, and how far they have come. */
final class Sites {
    private final ControlState state;
    private final HeartbeatTracker heartbeats;

    Sites(ControlState state, HeartbeatTracker heartbeats) {
        this.state = state;
        this.heartbeats = heartbeats;
    }

    /** Offsets in reports are those of commits that count, so no later owner can come to the record again. */
    boolean isPassed(CallSite site) {
        return epochStatesAt(site).allMatch(epochState -> hasPassed(epochState, site));
    }

    /**
     * Whether some range has read a record and gone by it. After a growth, other homes' ranges may have begun beyond it.
     *
     * @param home one whose ranges are known to read it
     */
    boolean isPassedByAReader(int home, CallSite site) {
        boolean isReadByAll = state.layout().inputs().stream()
                .filter(input -> input.stage().equals(site.stage()))
                .flatMap(input -> input.state().growths().stream())
                .flatMap(growth -> growth.startsIn(site.partition().index()).values().stream())
                .allMatch(start -> start <= site.offset());
        return epochStatesAt(site)
                .filter(epochState -> hasPassed(epochState, site))
                .mapToInt(epochState -> epochState.range().partition())
                .anyMatch(itsHome ->
                        isReadByAll || itsHome == home || partitionOf(site).equals(OptionalInt.of(itsHome)));
    }

    private boolean hasPassed(EpochState epochState, CallSite site) {
        return heartbeats
                .statusOf(epochState)
                .filter(status -> offsetsAt(site, status).allMatch(offset -> offset > site.offset()))
                .isPresent();
    }

    /** The record whose leap in event time a range asks about. */
    static Optional<CallSite> questionedLeapOf(RangeStatus range) {
        return range.problem()
                .filter(problem -> problem.is(TimeProblem.TIME_LEAP))
                .flatMap(_ -> range.blockedOn());
    }

    boolean isLeapQuestionedAt(CallSite site) {
        return askersAbout(site).findAny().isPresent();
    }

    /** Whether a reader has gone by a leap that a range asks about, or has no owner at work that says where it is. */
    boolean mayLeapHaveBeenPassed(CallSite site) {
        return askersAbout(site)
                        .anyMatch(asker -> isPassedByAReader(asker.range().partition(), site))
                || epochStatesAt(site)
                        .anyMatch(epochState -> !heartbeats.isResponsive(epochState.owner())
                                || heartbeats
                                        .statusOf(epochState)
                                        .filter(status -> status.phase() != RangeStatus.Phase.WAITING)
                                        .isEmpty());
    }

    private Stream<RangeStatus> askersAbout(CallSite site) {
        return epochStatesAt(site)
                .flatMap(epochState -> heartbeats.statusOf(epochState).stream())
                .filter(range -> questionedLeapOf(range).equals(Optional.of(site)));
    }

    Stream<EpochState> epochStatesPast(CallSite site) {
        return epochStatesAt(site)
                .filter(epochState -> heartbeats.statusOf(epochState).stream()
                        .flatMapToLong(status -> offsetsAt(site, status))
                        .anyMatch(offset -> offset > site.offset()));
    }

    /** A range with several sources can have some in the site's partition, at different offsets. */
    private LongStream offsetsAt(CallSite site, RangeStatus range) {
        return range.sources().isEmpty()
                ? LongStream.of(range.offset())
                : range.sourcesIn(partitionOf(site).orElseThrow()).mapToLong(SourceStatus::offset);
    }

    Stream<EpochState> epochStatesAt(CallSite site) {
        return partitionOf(site).stream()
                .boxed()
                .flatMap(partition -> Stream.concat(readers(partition, site), preloading(partition, site)));
    }

    private Stream<EpochState> readers(int partition, CallSite site) {
        JobTopology topology = state.layout();
        IntStream homes = site.isTimer()
                ? IntStream.of(partition)
                : topology.readersOf(
                        topology.stageOf(partition), site.partition().index());
        return homes.boxed().flatMap(home -> state.currentIn(Range.whole(home)));
    }

    /** A record in the older part of a grown table may be in the preload file of any other partition. */
    private Stream<EpochState> preloading(int partition, CallSite site) {
        JobTopology topology = state.layout();
        if (site.isTimer()
                || topology.preloadOf(partition)
                        .filter(preload -> site.offset() < preload.resumeOffset())
                        .isEmpty()) {
            return Stream.empty();
        }
        return Preloads.readersOf(topology.stageOf(partition), state, heartbeats)
                .filter(epochState -> epochState.range().partition() != partition);
    }

    /** As the job numbers them. For a record in a shared log, it is the first of those that read it. */
    OptionalInt partitionOf(CallSite site) {
        JobTopology layout = state.layout();
        int index = site.partition().index();
        return IntStream.range(0, layout.inputs().size())
                .filter(stage -> {
                    JobTopology.Input input = layout.inputs().get(stage);
                    return input.stage().equals(site.stage())
                            && input.topic().equals(site.partition().topic())
                            && index >= 0
                            && index < (site.isTimer() ? input.partitions() : input.usedPartitions());
                })
                .map(stage -> site.isTimer() ? layout.partitionOf(stage, index) : layout.firstInLog(stage, index))
                .findFirst();
    }
}
