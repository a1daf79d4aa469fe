package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.ArrivalTimes;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Follows each range's committed offset, from one owner to the next, and finds those that have input waiting and do not move.
 * It needs no cause and no word from the owner, so it also catches the stalls that nobody foresaw.
 *
 * <p>An owner's figures are believed while its range moves, or it says that it has nothing left to do. Otherwise the lag is from
 * the last committed offset to an end that the controller has asked for itself.
 */
final class RangeProgress {
    private static final long TRUST_NANOS = Duration.ofSeconds(2).toNanos();
    private static final Duration MIN_PATIENCE = Duration.ofSeconds(5);

    /** Producers may keep a transaction open for minutes. This is the brokers' default limit. */
    private static final long TRANSACTION_PATIENCE_NANOS =
            Duration.ofMinutes(15).toNanos();

    /** What is known of one current range. A new epoch takes it over from its predecessors. */
    private static final class Track {
        long offset = -1;

        /** The partition goes on at least this far. */
        long end = -1;

        /** When it last moved, or its owner said that it was idle. */
        long wellNanos;

        /** When it last moved, or was known to have no input waiting. */
        long clearNanos;

        int ownersLost;

        /** It outlasts an owner, so that a move does not make a backlog young again. */
        ArrivalTimes arrivals = new ArrivalTimes();

        /** The age of its oldest unanswered event, as of the last sample. */
        long oldestEventNanos;

        /** Its offset at that sample. */
        long sampledOffset = -1;

        /** Where the partition ended when this leader first heard of the range. */
        long firstEnd = -1;

        /** Whether this leader has seen it get that far, or found it with nothing to do. Until then its input may be hours old. */
        boolean seenWell;

        Track(long now) {
            wellNanos = now;
            clearNanos = now;
        }
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StuckWorkers stuck;
    private final InputEnds ends;
    private final PassedOnAges passedOn;
    private final long patienceNanos;
    private final Map<Epoch, Track> tracks = new HashMap<>();

    RangeProgress(LeaderContext context, HeartbeatTracker heartbeats, StuckWorkers stuck) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.stuck = stuck;
        this.ends = new InputEnds(context);
        this.passedOn = new PassedOnAges(context.job());
        // An ordinary failover takes less, and so does the wait for the next commit.
        this.patienceNanos = Math.max(MIN_PATIENCE.toNanos(), 4 * context.failureTimeoutNanos())
                + 2 * context.settings().commitInterval().toNanos();
    }

    /** The whole job's lag, or -1 if that is not known, and the age of its oldest unanswered event. */
    record Backlog(long lag, long waitedMillis) {}

    /** Must be called about once a second. */
    Backlog sample() {
        long now = context.nanos();
        List<RangeStatus> ranges = new ArrayList<>();
        Set<Integer> doubted = new TreeSet<>();
        long waitedNanos = 0;
        tracks.keySet().removeIf(epoch -> !state.isCurrent(epoch));
        passedOn.beginRound();
        for (EpochState epochState : state.epochStates()) {
            if (epochState.isCurrent()) {
                notePassedOn(epochState);
            }
        }
        for (EpochState epochState : state.epochStates()) {
            if (epochState.isCurrent()) {
                RangeStatus range = statusOf(epochState);
                Track track = trackOf(epochState);
                ranges.add(range);
                measureAge(range, track, now);
                waitedNanos = Math.max(waitedNanos, track.oldestEventNanos);
                if (now - track.wellNanos >= TRUST_NANOS) {
                    doubted.add(epochState.range().partition());
                    boolean readable = !range.waitsFor().equals(Optional.of(Wait.TRANSACTION));
                    waitedNanos = Math.max(waitedNanos, range.lag() > 0 && readable ? now - track.clearNanos : 0);
                }
            }
        }
        ends.beginRound(doubted);
        return new Backlog(
                RangeStatus.lagOf(ranges, state.layout()::firstInLogOf),
                Duration.ofNanos(waitedNanos).toMillis());
    }

    private void notePassedOn(EpochState epochState) {
        Track track = trackOf(epochState);
        long offset = heartbeats.statusOf(epochState).map(RangeStatus::offset).orElse(-1L);
        if (offset > track.sampledOffset) {
            passedOn.note(state.layout().stageOf(epochState.range().partition()), track.oldestEventNanos);
        }
    }

    /** Records behind an open transaction have not arrived yet, and a preload file's offsets say nothing of Kafka's. */
    private void measureAge(RangeStatus range, Track track, long now) {
        if (range.offset() < 0 || range.waitsFor().equals(Optional.of(Wait.TRANSACTION))) {
            track.arrivals = new ArrivalTimes();
        } else if (range.lag() != RangeStatus.UNKNOWN) {
            int stage = state.layout().stageOf(range.range().partition());
            track.arrivals.forgetBefore(range.offset());
            track.arrivals.onEnd(range.offset() + range.lag(), now - passedOn.ageOnArrivalAt(stage));
        }
        track.sampledOffset = range.offset();
        track.oldestEventNanos = track.arrivals.ageNanos(range.offset(), now);
    }

    /** It is known to within a second or so. */
    Duration oldestEventOf(RangeStatus range) {
        return Duration.ofNanos(trackOf(state.epochState(range.epoch())).oldestEventNanos);
    }

    /** Sees an event before it is applied. */
    void onEvent(ControlEvent event) {
        if (event instanceof ControlEvent.Planned planned) {
            planned.moves().forEach(this::inherit);
        } else if (event instanceof ControlEvent.TermEnded ended) {
            state.epochStatesOf(ended.term())
                    .filter(EpochState::isCurrent)
                    .forEach(epochState -> trackOf(epochState).ownersLost++);
        }
    }

    /** Whether it is too soon after a takeover to tell a stalled range from one that is well. */
    boolean isUnproven(RangeStatus range) {
        return state.plan().number() > 0 && !range.isStalled() && !trackOf(state.epochState(range.epoch())).seenWell;
    }

    /** How many of its owners have failed since it last moved or was idle. */
    int ownersLost(RangeStatus range) {
        return trackOf(state.epochState(range.epoch())).ownersLost;
    }

    /** A current range as its owner last reported it, corrected by what the controller knows. */
    RangeStatus statusOf(EpochState epochState) {
        long now = context.nanos();
        Track track = trackOf(epochState);
        RangeStatus told = heartbeats
                .statusOf(epochState)
                .orElseGet(() -> RangeStatus.waiting(epochState.range(), epochState.epoch()));
        boolean begun = told.phase() != RangeStatus.Phase.WAITING;
        boolean atWork = heartbeats.isResponsive(epochState.owner());
        if (begun) {
            boolean idle = atWork && told.waitsFor().isEmpty();
            if (idle || told.offset() != track.offset) {
                track.wellNanos = now;
                track.clearNanos = now;
                track.ownersLost = 0;
            }
            boolean heldByProducer = atWork && told.waitsFor().equals(Optional.of(Wait.TRANSACTION));
            boolean hasMoved = track.offset != -1 && told.offset() != track.offset;
            track.seenWell |= idle || heldByProducer || (hasMoved && told.offset() >= track.firstEnd);
            track.offset = told.offset();
            track.end = told.offset() + Math.max(0, told.lag());
            track.firstEnd = track.firstEnd == -1 ? track.end : track.firstEnd;
            if (atWork && now - track.wellNanos < TRUST_NANOS) {
                return told;
            }
        } else {
            closingOffset(epochState).ifPresent(offset -> track.offset = offset);
        }
        long lag = isTruncated(epochState) ? RangeStatus.UNKNOWN : lagOf(epochState, track);
        if (lag == 0) {
            track.clearNanos = now;
            track.seenWell |= begun && atWork;
        }
        Wait wait = atWork ? told.waitsFor().orElse(Wait.PREDECESSOR) : waitOfOrphan(epochState);
        // A range with no owner at work answers no reads, so it is stalled even if no input waits.
        long stillNanos = now - (begun && atWork ? track.clearNanos : track.wellNanos);
        boolean stalled = state.plan().number() > 0
                && stillNanos > (wait == Wait.TRANSACTION ? TRANSACTION_PATIENCE_NANOS : patienceNanos);
        // What a dead or silent owner last complained of may have been mended long ago.
        return (atWork ? told : told.withoutProblem())
                .atRest(
                        track.offset,
                        lag,
                        wait,
                        stalled ? Duration.ofNanos(stillNanos).toMillis() : 0);
    }

    /** Only Kafka's own word, since the owner stopped speaking for the range, can show that nothing is waiting. */
    private long lagOf(EpochState epochState, Track track) {
        Optional<InputEnds.End> asked =
                ends.of(epochState.range().partition()).filter(end -> end.askedNanos() > track.wellNanos);
        long lag = Math.max(track.end, asked.map(InputEnds.End::offset).orElse(-1L)) - track.offset;
        boolean incomparable =
                asked.filter(end -> end.offset() == RangeStatus.UNKNOWN).isPresent();
        if (incomparable || track.offset < 0 || (lag <= 0 && asked.isEmpty())) {
            return RangeStatus.UNKNOWN;
        }
        return Math.max(0, lag);
    }

    /** If so, its offset is in a part of the log that is gone. */
    private boolean isTruncated(EpochState epochState) {
        JobTopology layout = state.layout();
        int partition = epochState.range().partition();
        List<Integer> truncated =
                layout.inputs().get(layout.stageOf(partition)).state().truncated();
        return truncated.contains(layout.locate(partition).index());
    }

    private Wait waitOfOrphan(EpochState epochState) {
        return state.findMember(epochState.owner())
                        .filter(member -> stuck.isStuck(member.id()))
                        .isPresent()
                ? Wait.CALL
                : Wait.OWNER;
    }

    /** Where a range that has not begun will begin, once the control log says so. */
    private Optional<Long> closingOffset(EpochState epochState) {
        if (epochState.standsAlone()) {
            return epochState.closing().map(Checkpoint::totalOffset);
        }
        List<Long> offsets = epochState.predecessors().stream()
                .flatMap(epoch -> state.findEpochState(epoch).flatMap(EpochState::closing).stream())
                .map(Checkpoint::totalOffset)
                .toList();
        return offsets.stream()
                .min(Long::compare)
                .filter(_ -> offsets.size() == epochState.predecessors().size());
    }

    private void inherit(ControlEvent.Move move) {
        Track next = new Track(context.nanos());
        next.offset = Long.MAX_VALUE;
        next.seenWell = true;
        state.currentIn(move.range()).forEach(epochState -> {
            statusOf(epochState);
            Track before = trackOf(epochState);
            if (before.offset < next.offset) {
                next.offset = before.offset;
                next.arrivals = before.arrivals.copy();
                next.oldestEventNanos = before.oldestEventNanos;
                next.sampledOffset = before.sampledOffset;
            }
            next.end = Math.max(next.end, before.end);
            next.firstEnd = Math.max(next.firstEnd, before.firstEnd);
            next.ownersLost = Math.max(next.ownersLost, before.ownersLost);
            // The wait for the job's first plan is no stall.
            if (state.plan().number() > 0) {
                next.wellNanos = Math.min(next.wellNanos, before.wellNanos);
                next.clearNanos = Math.min(next.clearNanos, before.clearNanos);
                next.seenWell &= before.seenWell;
            }
        });
        tracks.put(move.epoch(), next);
    }

    private Track trackOf(EpochState epochState) {
        return tracks.computeIfAbsent(epochState.epoch(), _ -> new Track(context.nanos()));
    }
}
