package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Memo;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.ReportWatch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who is there to take ranges. */
final class Candidates {
    private static final Comparator<Member> W2_BEFORE_W10 =
            Comparator.comparingInt((Member member) -> member.id().length()).thenComparing(Member::id);

    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final FrozenCopies copies;
    private final ReportWatch stopping;
    private final ReportWatch withWrongStore;
    private final ReportWatch withStoreBacklog;
    private final Memo<Map<Role, List<Term>>> byRole;
    private final Memo<List<Term>> active;
    private final Memo<List<WorkerInfo>> failed;
    private final Memo<Boolean> hasOrphans;

    Candidates(ControlState state, HeartbeatTracker heartbeats) {
        this.state = state;
        this.heartbeats = heartbeats;
        this.copies = new FrozenCopies(state, heartbeats);
        this.stopping = heartbeats.watch(report -> report.stance() == Readiness.STOPPING);
        this.withWrongStore = heartbeats.watch(report -> report.store().wrong());
        this.withStoreBacklog = heartbeats.watch(
                report -> HeartbeatTracker.showsStoreBacklog(report) && !report.isStoreBacklogEndless());
        this.byRole = heartbeats.whileRosterStands(() -> state.members().stream()
                .collect(Collectors.groupingBy(Member::role, Collectors.mapping(Member::term, Collectors.toList()))));
        this.active = heartbeats.whileRosterStands(
                () -> termsOf(Role.ACTIVE).filter(heartbeats::isAlive).toList());
        this.failed = heartbeats.whileRosterStands(() -> termsOf(Role.ACTIVE)
                .filter(term -> !heartbeats.isAlive(term))
                .map(this::infoOf)
                .toList());
        this.hasOrphans = heartbeats.whileRosterStands(() -> state.epochStates().stream()
                .anyMatch(epochState -> epochState.isCurrent() && !heartbeats.canKeepRanges(epochState.owner())));
    }

    /** Those that have state come first, among the workers that stay and among those that are called back from leaving. */
    List<Term> forRescale(int wanted) {
        List<List<Term>> tiers = new ArrayList<>(copies.emptiestLast(staying()));
        tiers.addAll(copies.emptiestLast(undrained(fill(List.of(), Integer.MAX_VALUE, List.of(Role.LEAVING)))));
        List<Term> workers = fill(choose(tiers, wanted), wanted, List.of(Role.SPARE));
        return workers.isEmpty() ? active() : workers;
    }

    /** A rescale may overtake another, but not a drain. Only ranges that have nowhere else to go bring a drained worker back. */
    List<Term> undrained(List<Term> leaving) {
        return leaving.stream().filter(term -> !state.member(term).drained()).toList();
    }

    /**
     * The workers that stay, with others in the places of those that have failed or are stopping. Spares come first. A worker that a
     * shrink has released is called back rather than leave the job short.
     */
    List<Term> fillingVacancies(List<Term> staying, int wanted) {
        List<Term> workers = fill(staying, wanted, List.of(Role.SPARE));
        if (workers.size() >= wanted || !state.layout().has(Feature.RECORDED_DRAINS)) {
            return workers;
        }
        List<Term> released = undrained(fill(List.of(), Integer.MAX_VALUE, List.of(Role.LEAVING))).stream()
                .filter(term -> !heartbeats.isBeingReplaced(term))
                .toList();
        return choose(List.of(workers, released), wanted);
    }

    /** New owners would stand still until they had saved what the store lacks, so a move that can wait must. It cannot for a backlog that only a move would end. */
    boolean hasStoreBacklog() {
        return withStoreBacklog.terms().stream()
                .anyMatch(term -> heartbeats.isAlive(term) && state.member(term).role() == Role.ACTIVE);
    }

    /**
     * These spares and the workers that stay, without as many of the emptiest of those as would be too many.
     *
     * @param keysKept how many keys a worker would keep once the spares had theirs
     */
    List<Term> makingRoomFor(List<Term> spares, int room, ToLongFunction<Term> keysKept) {
        List<List<Term>> tiers = new ArrayList<>(List.of(spares));
        for (List<Term> tier : copies.emptiestLast(staying())) {
            tiers.addAll(tier.stream()
                    .collect(Collectors.groupingBy(
                            worker -> -keysKept.applyAsLong(worker), TreeMap::new, Collectors.toList()))
                    .values());
        }
        return choose(tiers, room);
    }

    /** Some workers, oldest first, cut down to a number or made up to it from other roles. The warm come before the cold, and machines with a clean record first among each. */
    List<Term> fill(List<Term> workers, int wanted, List<Role> roles) {
        List<List<Term>> tiers = new ArrayList<>(List.of(workers));
        if (workers.size() < wanted) {
            for (Role role : roles) {
                tiers.addAll(cleanFirst(idle(role, Readiness.WARM)));
                tiers.addAll(cleanFirst(idle(role, Readiness.WARMING)));
            }
        }
        return choose(tiers, wanted);
    }

    private List<List<Term>> cleanFirst(List<Term> workers) {
        return List.of(
                workers.stream().filter(worker -> !heartbeats.hasRecord(worker)).toList(),
                workers.stream().filter(heartbeats::hasRecord).toList());
    }

    /** See {@link Locations#choose}. */
    List<Term> choose(List<List<Term>> tiers, int wanted) {

        return Locations.choose(tiers, wanted, this::infoOf, failed.get());
    }

    private WorkerInfo infoOf(Term term) {
        return state.member(term).admission().info();
    }

    /** Those of a role other than active that could be given ranges. One that is not fit is among them only if nobody is. */
    List<Term> idle(Role role, Readiness stance) {
        boolean canChoose = heartbeats.isAnyFit();
        return withRole(role)
                .filter(member -> !state.isDismissed(member) && !state.isOutdated(member) && !needsASecond(member))
                .map(Member::term)
                .filter(term -> heartbeats.isResponsive(term) && heartbeats.stanceOf(term) == stance)
                .filter(term -> !heartbeats.hasWrongStore(term) && (!canChoose || heartbeats.isFit(term)))
                .sorted(Comparator.comparing(heartbeats::hasRecord))
                .toList();
    }

    /** Says so if a spare is kept idle because it {@linkplain #needsASecond needs a second}. */
    Optional<Problem> heldBack() {
        return withRole(Role.SPARE)
                .filter(member ->
                        heartbeats.isAlive(member.term()) && !state.isOutdated(member) && needsASecond(member))
                .findFirst()
                .map(member -> UpgradeProblem.NEW_CODE_NEEDED.of(
                        member.id(),
                        member.id() + " is given no ranges, since no other worker could read what it would write,"
                                + " and take over if it died; start a second with the new code"));
    }

    /**
     * Whether it would begin a one-way upgrade with nobody to take over if it died. That is allowed only in a job of one worker, if
     * the job is short of workers, or if no old worker could do the work instead.
     */
    private boolean needsASecond(Member newcomer) {
        JobSchema schema = newcomer.code().schema();
        if (wanted() <= 1
                || state.oneOfEachSchema().count() == 1
                || state.provenance().writers().contains(schema)) {
            return false;
        }
        List<JobSchema> writers = state.provenance().with(newcomer.code()).writers();
        List<Term> staying = staying();
        return staying.size() >= wanted()
                && staying.stream().anyMatch(term -> !isOutdated(term) && heartbeats.isFit(term))
                && state.members().stream()
                        .filter(other -> !other.term().equals(newcomer.term()) && heartbeats.isAlive(other.term()))
                        .filter(other ->
                                !state.isDismissed(other) && heartbeats.stanceOf(other.term()) != Readiness.STOPPING)
                        .map(other -> other.code().schema())
                        .distinct()
                        .allMatch(other -> Compatibility.ofState(other, writers).isPresent());
    }

    List<Term> active() {
        return active.get();
    }

    /**
     * The active workers that are not stopping. One whose store has become the wrong one, or that is too slow, is left out, so that the next plan takes its
     * ranges rather than give it more, unless none is better off.
     */
    List<Term> staying() {
        if (stopping.terms().isEmpty() && withWrongStore.terms().isEmpty() && !heartbeats.isAnyBeingReplaced()) {
            return active();
        }
        List<Term> willing = active().stream()
                .filter(term -> heartbeats.stanceOf(term) != Readiness.STOPPING)
                .toList();
        List<Term> able = willing.stream()
                .filter(term -> !hasLostTheStore(term) && !heartbeats.isBeingReplaced(term))
                .toList();
        return able.isEmpty() ? willing : able;
    }

    /**
     * The leader must have replaced the marker twice since the worker last found it. If the store itself has been emptied, nodes
     * notice one after another, and moving ranges among them would gain nothing.
     */
    private boolean hasLostTheStore(Term term) {
        long latest = state.storeMarker().map(StoreMarker::number).orElse(0L);
        return heartbeats.hasWrongStore(term)
                && heartbeats
                        .reportOf(term)
                        .flatMap(report -> report.store().found())
                        .filter(found -> found.number() + 2 <= latest)
                        .isPresent();
    }

    /**
     * The workers of an operator's order: the active ones, with a spare, if there is one, in the place of each that leaves. Those that
     * have had SIGTERM leave too, so that the same plan takes their ranges rather than give them more.
     */
    List<Term> goingOnWithout(Set<Term> drained) {
        List<Term> active = active();
        Set<Term> leaving = new HashSet<>(stopping());
        leaving.addAll(drained);
        leaving.retainAll(active);
        return fill(active, active.size() + leaving.size(), List.of(Role.SPARE)).stream()
                .filter(term -> !leaving.contains(term))
                .toList();
    }

    /** In any role. */
    Set<Term> stopping() {
        return stopping.terms().stream().filter(heartbeats::isAlive).collect(Collectors.toSet());
    }

    /** Whether every term that is not being fenced has reported to this leader. */
    boolean hasHeardFromAll() {
        return state.members().stream()
                .map(Member::term)
                .allMatch(term ->
                        !heartbeats.isAlive(term) || heartbeats.reportOf(term).isPresent());
    }

    boolean isOutdated(Term term) {
        return state.isOutdated(state.member(term));
    }

    /** Of the current ranges, alive or not. */
    Set<Term> owners() {
        return state.epochStates().stream()
                .filter(EpochState::isCurrent)
                .map(EpochState::owner)
                .collect(Collectors.toSet());
    }

    boolean hasOrphans() {
        return hasOrphans.get();
    }

    int wanted() {
        return state.plan().wantedWorkers();
    }

    /** So that a policy's shrink releases the same workers that a StatefulSet then removes. */
    List<Term> byId(List<Term> terms) {
        return terms.stream()
                .map(state::member)
                .sorted(W2_BEFORE_W10)
                .map(Member::term)
                .toList();
    }

    private Stream<Member> withRole(Role role) {
        return termsOf(role).map(state::member);
    }

    /** Alive or not, oldest first. */
    Stream<Term> termsOf(Role role) {
        return byRole.get().getOrDefault(role, List.of()).stream();
    }
}
