package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows each plan's moves as their bytes land, and logs how the plan ended. It decides nothing about ranges. A new leader
 * does not know how much had landed before it, so it counts from what is left.
 */
final class PlanProgress {
    private static final Logger LOG = LoggerFactory.getLogger(PlanProgress.class);

    /** A larger plan would bury the rest of the log, so its other moves are for the debug level and the workers' logs. */
    private static final int MAX_MOVES_LOGGED = 64;

    private static final class Moving {
        final String from;
        long bytes;
        long bytesLeft;
        boolean landed;

        Moving(String from, long bytes) {
            this.from = from;
            this.bytes = bytes;
            this.bytesLeft = bytes;
        }
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Map<Epoch, Moving> moves = new TreeMap<>();

    /** The ids of terms that have ended, until their ranges have new owners. */
    private final Map<Epoch, String> lastOwners = new TreeMap<>();

    private final List<PastPlan> overtaken = new ArrayList<>();

    PlanProgress(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
    }

    void start() {
        state.epochStates().stream()
                .filter(epochState -> epochState.isCurrent() && isUnderWay())
                .forEach(epochState -> moves.put(epochState.epoch(), new Moving("", 0)));
        follow();
    }

    /** Sees an event before it is applied. */
    void onEvent(ControlEvent event) {
        if (event instanceof ControlEvent.Planned planned) {
            onPlanned(planned);
        } else if (event instanceof ControlEvent.TermEnded ended) {
            String id = state.member(ended.term()).id();
            state.epochStatesOf(ended.term())
                    .filter(EpochState::isCurrent)
                    .forEach(it -> lastOwners.put(it.epoch(), id));
        }
    }

    /** Those of the latest plan, and those that it took over, until the next plan. */
    List<Observation.Move> moves() {
        refresh();
        return moves.entrySet().stream()
                .map(move -> new Observation.Move(
                        move.getKey(),
                        move.getValue().from,
                        move.getValue().bytes,
                        move.getValue().bytes - move.getValue().bytesLeft))
                .toList();
    }

    private void onPlanned(ControlEvent.Planned planned) {
        refresh();
        if (isUnderWay()) {
            overtaken.add(outcome());
            // Deciding here would put the conclusion inside the decision that is being taken.
            context.ports().loop().schedule(0, this::concludeOvertaken);
        }
        moves.values().removeIf(moving -> moving.landed);
        int logged = 0;
        for (ControlEvent.Move move : planned.moves()) {
            Moving moving = estimate(move);
            moves.put(move.epoch(), moving);
            if (logged++ < MAX_MOVES_LOGGED || LOG.isDebugEnabled()) {
                LOG.info(
                        "Plan {}: {} {} {}",
                        planned.plan().number(),
                        move.range(),
                        move.epoch(),
                        describe(move, moving));
            }
        }
        lastOwners.keySet().removeIf(epoch -> !state.isCurrent(epoch));
    }

    private String describe(ControlEvent.Move move, Moving moving) {
        String to = state.member(move.owner()).id();
        if (moving.from.isEmpty()) {
            return "goes to " + to;
        }
        return moving.from.equals(to) && moving.bytes == 0
                ? "stays on " + to + " with new bounds"
                : "goes from " + moving.from + " to " + to + " with " + Amounts.bytes(moving.bytes);
    }

    private Moving estimate(ControlEvent.Move move) {
        List<EpochState> earlier = state.currentIn(move.range()).toList();
        long bytes = earlier.stream()
                .filter(epochState -> !epochState.owner().equals(move.owner()))
                .mapToLong(epochState -> bytesWithin(epochState, move.range()))
                .sum();
        String from = earlier.stream()
                .max(Comparator.comparingInt(
                        epochState -> common(epochState, move.range()).width()))
                .map(epochState -> state.findMember(epochState.owner())
                        .map(Member::id)
                        .orElseGet(() -> lastOwners.getOrDefault(epochState.epoch(), "")))
                .orElse("");
        return new Moving(from, bytes);
    }

    private long bytesWithin(EpochState epochState, Range range) {
        long reported =
                heartbeats.lastKnownStatusOf(epochState).map(RangeStatus::bytes).orElse(0L);

        Moving moving = moves.get(epochState.epoch());
        long bytes = Math.max(Math.max(reported, epochState.closingBytes()), moving == null ? 0 : moving.bytes);
        return (long) ((double) bytes
                * common(epochState, range).width()
                / epochState.range().slice().width());
    }

    private static Slice common(EpochState epochState, Range range) {
        return epochState.range().slice().intersect(range.slice());
    }

    private void follow() {
        refresh();
        if (isUnderWay() && overtaken.isEmpty() && allHaveLanded()) {
            conclude(outcome());
        }
        context.ports().loop().schedule(context.settings().tickInterval().multipliedBy(2), this::follow);
    }

    /** Looks only at moves that have not landed, so it costs nothing between plans. */
    private void refresh() {
        moves.entrySet().removeIf(move -> !move.getValue().landed && !state.isCurrent(move.getKey()));
        moves.forEach((epoch, moving) -> {
            if (!moving.landed) {
                EpochState epochState = state.epochState(epoch);
                heartbeats
                        .statusOf(epochState)
                        .filter(status -> status.phase() != RangeStatus.Phase.WAITING)
                        .ifPresent(status -> moving.bytesLeft = status.bytesLeft());
                moving.bytes = Math.max(moving.bytes, moving.bytesLeft);
                moving.landed = heartbeats.hasLanded(epochState);
                moving.bytesLeft = moving.landed ? 0 : moving.bytesLeft;
            }
        });
    }

    private PastPlan outcome() {
        ControlEvent.Plan plan = state.plan();
        return new PastPlan(
                plan.number(),
                plan.reason(),
                plan.startedMillis(),
                (int) state.members().stream()
                        .filter(member -> member.role() == Role.ACTIVE)
                        .count(),
                moves.size(),
                moves.values().stream().mapToLong(moving -> moving.bytes).sum(),
                Math.max(0, context.ports().loop().wallMillis() - plan.startedMillis()),
                !allHaveLanded());
    }

    private void concludeOvertaken() {
        overtaken.forEach(this::conclude);
        overtaken.clear();
    }

    private void conclude(PastPlan plan) {
        LOG.info(
                "Plan {} ({}) {} after {}",
                plan.number(),
                plan.reason(),
                plan.overtaken() ? "was overtaken by the next" : "has landed",
                Amounts.millis(plan.millis()));
        context.decisions().decide(new ControlEvent.Concluded(plan));
    }

    private boolean allHaveLanded() {
        return moves.values().stream().allMatch(moving -> moving.landed);
    }

    private boolean isUnderWay() {
        List<PastPlan> history = state.history();
        return state.plan().number()
                > (history.isEmpty() ? 0 : history.getLast().number());
    }
}
