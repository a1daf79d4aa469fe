package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Readiness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Spreads a failover with much state over several heirs, until that has landed.
 *
 * <p>Until then a new owner lives off the store, which takes far more processor time than a move does, and one worker cannot
 * do it at the rate of the events. The survivors together can, and a spare takes its share afterwards, in an ordinary move.
 *
 * <p>Events also wait until an heir has restored the keys that were in use. If the survivors are too few to do that quickly, spares are
 * <em>borrowed</em>, even beyond the job's size. Those that are not needed afterwards become spares again.
 *
 * <p>None of this is logged, so a new leader brings the job to its size at once, and keeps the others as spares.
 */
final class SharedFailover {
    /** The reason of the plan that releases the borrowed spares. */
    static final String LANDED = "the failover has landed";

    /** Less than this many full snapshots' worth, which is 128 MiB unless set otherwise, is soon copied. */
    private static final int MIN_SNAPSHOTS_OF_STATE = 4;

    /** Of the lost workers' caches. That is 256 MiB unless set otherwise, or about 130,000 small keys. */
    private static final int MAX_SNAPSHOTS_OF_CACHE_PER_HEIR = 8;

    /** With fewer, each survivor would get more load than it can be expected to have room for. */
    private static final int MIN_HEIRS_PER_FAILURE = 3;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Holdings holdings;
    private final Candidates candidates;
    private final Proposer proposer;

    /** A term's last report is forgotten when it ends, which can be before its ranges have a plan. */
    private final Map<Term, Long> lostCacheBytes = new HashMap<>();

    private List<Term> sharers = List.of();
    private long untilNanos = Long.MIN_VALUE;

    /** The last plan that left borrowed spares with their parts of a failover. */
    private long borrowingPlan = -1;

    SharedFailover(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Holdings holdings,
            Candidates candidates,
            Proposer proposer) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.holdings = holdings;
        this.candidates = candidates;
        this.proposer = proposer;
        if (state.plan().reason().equals(LANDED)) {
            keepAsSpares(candidates.termsOf(Role.LEAVING).toList());
        }
    }

    /** Nobody has asked for a smaller job, so these must not exit once they are released. */
    void keepAsSpares(List<Term> workers) {
        workers.forEach(worker -> heartbeats.setBorrowed(worker, true));
    }

    /** In bytes, for one worker. */
    static long muchState(LeaderContext context) {
        return MIN_SNAPSHOTS_OF_STATE * context.settings().snapshotJournalBytes();
    }

    /** @param fence ends a term, whose worker then joins again as a spare */
    void tick(BiConsumer<Member, String> fence) {
        if (candidates.hasOrphans()) {
            orphans()
                    .map(EpochState::owner)
                    .forEach(owner -> heartbeats
                            .reportOf(owner)
                            .ifPresent(report ->
                                    lostCacheBytes.put(owner, report.counters().cacheBytes())));
        } else {
            lostCacheBytes.clear();
        }
        for (Term term : heartbeats.borrowed()) {
            Member member = state.member(term);
            if (state.isDismissed(member)) {
                fence.accept(member, "it has helped in a failover, and is a spare again");
            } else if (member.drained() || heartbeats.stanceOf(term) == Readiness.STOPPING || hasAPlace(member)) {
                heartbeats.setBorrowed(term, false);
            }
        }
    }

    /** Plans for the ranges that have no owner now, unless one spare can take each failed worker's place at once. */
    Optional<Proposal.Change> begin(List<Term> survivors) {
        List<Term> failed = orphans().map(EpochState::owner).distinct().toList();
        long bytes = orphans()
                .mapToLong(epochState ->
                        holdings.bytesOf(epochState, epochState.range().slice()))
                .sum();
        List<Term> heirs = bytes > failed.size() * muchState(context) ? heirsOf(failed, survivors) : List.of();
        if (heirs.isEmpty()) {
            untilNanos = Long.MIN_VALUE;
            return Optional.empty();
        }
        context.ports().witness().saw(CoverageMark.FAILOVER_SHARED);
        untilNanos = context.nanos() + context.settings().moveDeadline().toNanos();
        if (heirs.equals(survivors) && heartbeats.borrowed().isEmpty()) {
            sharers = survivors;
            return Optional.of(proposer.failover(survivors, survivors));
        }
        Proposal.Change change = proposer.failoverInEqualShares(survivors, heirs);
        sharers = change.workers();
        sharers.stream()
                .filter(term -> !survivors.contains(term))
                .forEach(spare -> heartbeats.setBorrowed(spare, true));
        borrowingPlan = state.plan().number() + 1;
        return Optional.of(change);
    }

    /** It ends early if one of the sharers can no longer do its part, since then a spare is needed in its place. */
    boolean isUnderWay(List<Term> staying) {
        if (context.nanos() < untilNanos
                && (!staying.containsAll(sharers)
                        || state.epochStates().stream()
                                .filter(EpochState::isCurrent)
                                .allMatch(heartbeats::hasLanded))) {
            untilNanos = Long.MIN_VALUE;
        }
        return context.nanos() < untilNanos;
    }

    /** Whether borrowed spares still have the shares that a failover gave them. */
    boolean needsEvening() {
        return state.plan().number() == borrowingPlan;
    }

    /** Hears of the next plan, which gives workers that are back their keys. Borrowed spares that it leaves at work have no full share yet. */
    void goOnWith(List<Term> workers) {
        if (needsEvening() && heartbeats.borrowed().stream().anyMatch(workers::contains)) {
            sharers = workers;
            borrowingPlan++;
        }
    }

    /** The workers to go on with: those that were at work before, unless a borrowed spare has made them outdated. */
    List<Term> toKeep(int room) {
        List<Term> borrowed = heartbeats.borrowed();
        return candidates.staying().stream()
                .sorted(Comparator.comparing(candidates::isOutdated).thenComparing(borrowed::contains))
                .limit(room)
                .toList();
    }

    private List<Term> heirsOf(List<Term> failed, List<Term> survivors) {
        long cacheBytes = failed.stream()
                .mapToLong(term -> lostCacheBytes.getOrDefault(term, 0L))
                .sum();
        long needed = Math.ceilDiv(
                cacheBytes, MAX_SNAPSHOTS_OF_CACHE_PER_HEIR * context.settings().snapshotJournalBytes());
        // One that fails meanwhile counts with those that have not been replaced.
        long missing = Math.max(failed.size(), candidates.wanted() - survivors.size());
        long leastWithSurvivors = missing * MIN_HEIRS_PER_FAILURE;
        List<Term> spares = candidates.idle(Role.SPARE, Readiness.WARM);
        if (survivors.size() >= leastWithSurvivors) {
            return madeUp(survivors, spares, needed);
        } else if (needed <= Math.min(missing, spares.size()) || spares.isEmpty()) {
            return List.of();
        } else if (spares.size() < needed && survivors.size() + spares.size() >= leastWithSurvivors) {
            return madeUp(survivors, spares, Math.max(needed, leastWithSurvivors));
        }
        return spares.size() > missing ? madeUp(List.of(), spares, needed) : List.of();
    }

    private List<Term> madeUp(List<Term> workers, List<Term> spares, long count) {
        List<Term> heirs = new ArrayList<>(workers);
        heirs.addAll(candidates.choose(List.of(spares), Math.clamp(count - workers.size(), 0, spares.size())));
        return heirs;
    }

    private boolean hasAPlace(Member borrowed) {
        return borrowed.role() == Role.ACTIVE
                && !needsEvening()
                && candidates.active().size() <= candidates.wanted();
    }

    private Stream<EpochState> orphans() {
        return state.epochStates().stream()
                .filter(epochState -> epochState.isCurrent() && !heartbeats.isAlive(epochState.owner()));
    }
}
