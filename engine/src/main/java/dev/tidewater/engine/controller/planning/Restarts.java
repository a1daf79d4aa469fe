package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Debouncer;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.Admissions;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the workers for a plan after a restart, of the whole job or of one worker, so that each gets back what its disk holds. */
final class Restarts {
    /** A whole restart waits this many failure timeouts for the next worker, and eight times as many in all. */
    private static final int QUIET_TIMEOUTS = 5;

    /** A worker that fails again within this time may be failing because of its ranges, and does not get them back early. */
    private static final long BETWEEN_RETURNS_NANOS = Duration.ofMinutes(10).toNanos();

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Admissions admissions;
    private final Candidates candidates;
    private final Holdings holdings;
    private final Debouncer<Term> arrivals;
    private final Set<Term> examined = new HashSet<>();
    private final Map<String, Long> returnedNanos = new HashMap<>();

    /** The workers' ids by their terms, which the control log forgets when a term ends. */
    private final Map<Term, String> ids = new HashMap<>();

    private long idsNotedAt = -1;
    private long heldAfterPlan = -1;
    private long heldUntilNanos;

    Restarts(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Admissions admissions,
            Candidates candidates,
            Holdings holdings) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.admissions = admissions;
        this.candidates = candidates;
        this.holdings = holdings;
        Duration quiet = context.settings().failureTimeout().multipliedBy(QUIET_TIMEOUTS);
        this.arrivals = new Debouncer<>(quiet, quiet.multipliedBy(8));
        noteIds();
    }

    /**
     * Whether a failover to these active workers would be in vain, because they are about to be fenced too. That is so if none has reported to this leader, or if workers are
     * restarting and none of these is heard. And workers that fall silent together are fenced up to a heartbeat apart, so it waits that long.
     */
    boolean areMoreFailing(List<Term> active) {
        long beatNanos = context.settings().heartbeatInterval().toNanos();
        if (heldAfterPlan != state.plan().number()) {
            heldAfterPlan = state.plan().number();
            heldUntilNanos = context.nanos() + beatNanos;
        }
        long leftNanos = heldUntilNanos - context.nanos();
        return active.stream().anyMatch(worker -> heartbeats.isAboutToBeSilent(worker, leftNanos))
                || active.stream()
                        .allMatch(worker -> heartbeats.reportOf(worker).isEmpty())
                || (!admissions.waitingIds().isEmpty() && active.stream().noneMatch(heartbeats::isResponsive));
    }

    /** The workers to start a job on that has no active one. There are none while it is better to wait for more. */
    List<Term> toStartOn(int room) {
        List<Term> here = candidates.fill(List.of(), Integer.MAX_VALUE, List.of(Role.SPARE, Role.LEAVING));
        boolean areMostHeldUp = admissions.waitingIds().size() > here.size();
        boolean isOverdue = arrivals.isComplete(Set.copyOf(here), areMostHeldUp, context.nanos());
        if (here.isEmpty() || (here.size() < room && !admissions.isQuiet())) {
            return List.of();
        }
        if (!isOverdue && areMoreComing()) {
            return List.of();
        }
        Map<Term, Long> held = bytesOnDisks(currentEpochStates());
        boolean mayMoreCome = !isOverdue && !admissions.isQuietFor(QUIET_TIMEOUTS * context.failureTimeoutNanos());
        if (mayMoreCome
                && !areAllOwnersBack(here)
                && isWorthWaiting(
                        here.size(),
                        held.values().stream().mapToLong(Long::longValue).sum())) {
            return List.of();
        }
        // Those that are passed over have been weighed, and must not count as having just come back.
        examined.addAll(here);
        return here.stream()
                .sorted(Comparator.comparingLong(worker -> -held.getOrDefault(worker, 0L)))
                .limit(room)
                .toList();
    }

    /**
     * The spares that have just come back with much of the state that other workers are still fetching from the store.
     *
     * @param mustMoveAnyway whether the lost state has yet to get lasting owners, so that what has landed counts too
     */
    List<Term> returned(boolean mustMoveAnyway) {
        noteIds();
        if (candidates.termsOf(Role.SPARE).allMatch(examined::contains)) {
            return List.of();
        }
        List<Term> spares = candidates.fill(List.of(), Integer.MAX_VALUE, List.of(Role.SPARE));
        examined.removeIf(term -> !heartbeats.isAlive(term));
        List<Term> fresh =
                spares.stream().filter(term -> !examined.contains(term)).toList();
        examined.addAll(fresh);
        List<EpochState> recovering = fresh.isEmpty()
                ? List.of()
                : currentEpochStates()
                        .filter(epochState -> mustMoveAnyway || isRecovering(epochState))
                        .toList();
        if (recovering.isEmpty()) {
            return List.of();
        }
        Map<Term, Long> held = bytesOnDisks(recovering.stream());
        returnedNanos.values().removeIf(nanos -> context.nanos() - nanos > BETWEEN_RETURNS_NANOS);
        List<Term> returned = fresh.stream()
                .filter(term -> held.getOrDefault(term, 0L) > SharedFailover.muchState(context))
                .filter(term -> !returnedNanos.containsKey(state.member(term).id()))
                .toList();
        returned.forEach(term -> returnedNanos.put(state.member(term).id(), context.nanos()));
        return returned;
    }

    private void noteIds() {
        if (idsNotedAt == state.rosterChanges()) {
            return;
        }
        idsNotedAt = state.rosterChanges();
        state.members().forEach(member -> ids.put(member.term(), member.id()));
        if (ids.size() > state.members().size() && !candidates.hasOrphans()) {
            ids.keySet().retainAll(state.members().stream().map(Member::term).collect(Collectors.toSet()));
        }
    }

    /** No disk with more of the state is then still to come, however little these have. */
    private boolean areAllOwnersBack(List<Term> here) {
        Set<String> back = here.stream().map(term -> state.member(term).id()).collect(Collectors.toSet());
        return here.size() >= candidates.wanted()
                && candidates.owners().stream().map(ids::get).allMatch(id -> id != null && back.contains(id));
    }

    /** A restarted worker can join only when its last term has been closed, and can be given ranges only when it has committed. */
    private boolean areMoreComing() {
        return !admissions.waitingIds().isEmpty()
                || admissions.isAnyUnderWay()
                || state.members().stream()
                        .anyMatch(member -> member.role() == Role.SPARE
                                && heartbeats.isAlive(member.term())
                                && heartbeats.isUntried(member.term()));
    }

    /** Whether much state would otherwise move twice, or be fetched from the store. The failover of a lone worker never waits for its disk. */
    private boolean isWorthWaiting(int workers, long bytesOnDisks) {
        // Owners that are still here belong to a former graph. They serve their state, and no other worker has it on a
        // disk.
        if (workers >= candidates.wanted()
                && candidates.owners().stream()
                        .anyMatch(owner -> heartbeats.isAlive(owner) && state.isOfFormerGraph(owner))) {
            return false;
        }
        long bytes = bytesOf(currentEpochStates());
        long atStake =
                workers < candidates.wanted() ? bytes : candidates.owners().size() > 1 ? bytes - bytesOnDisks : 0;
        return atStake > SharedFailover.muchState(context);
    }

    private boolean isRecovering(EpochState epochState) {
        return !heartbeats.hasLanded(epochState)
                && state.overlapping(epochState.range())
                        .noneMatch(earlier -> !earlier.isCurrent() && heartbeats.isAlive(earlier.owner()));
    }

    private Map<Term, Long> bytesOnDisks(Stream<EpochState> epochStates) {
        Leftovers leftovers = new Leftovers(state, heartbeats);
        Map<Term, Long> bytes = new HashMap<>();
        epochStates.forEach(epochState -> {
            List<Slice> counted = new ArrayList<>();
            for (Holding.Copy copy : leftovers.copiesOf(epochState)) {
                if (counted.stream().noneMatch(copy.slice()::overlaps)) {
                    counted.add(copy.slice());
                    bytes.merge(copy.holder(), holdings.bytesOf(epochState, copy.slice()), Long::sum);
                }
            }
        });
        return bytes;
    }

    private long bytesOf(Stream<EpochState> epochStates) {
        return epochStates
                .mapToLong(epochState ->
                        holdings.bytesOf(epochState, epochState.range().slice()))
                .sum();
    }

    private Stream<EpochState> currentEpochStates() {
        return state.epochStates().stream().filter(EpochState::isCurrent);
    }
}
