package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import java.util.List;

/**
 * Keeps the spares out of a failover with much state, until that has landed.
 *
 * <p>Until then the new owner lives off the store, which takes far more processor time than a move does, and one worker cannot
 * do it at the rate of the events. The survivors together can. A spare takes its share afterwards, in an ordinary move. This
 * is not logged, so a new leader brings the spare in at once.
 */
final class SharedFailover {
    /** Less than this many full snapshots' worth, which is 128 MiB unless set otherwise, is soon copied. */
    private static final int MIN_SNAPSHOTS_OF_STATE = 4;

    /** With fewer, each would get more load than it can be expected to have room for. */
    private static final int MIN_SURVIVORS_PER_FAILURE = 3;

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final Holdings holdings;
    private List<Term> sharers = List.of();
    private long untilNanos = Long.MIN_VALUE;

    SharedFailover(LeaderContext context, HeartbeatTracker heartbeats, Holdings holdings) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.holdings = holdings;
    }

    /** In bytes, for one worker. */
    static long muchState(LeaderContext context) {
        return MIN_SNAPSHOTS_OF_STATE * context.settings().snapshotJournalBytes();
    }

    /** Decides for the ranges that have no owner now, and returns whether the survivors are to share them. */
    boolean beginIfWorthIt(List<Term> survivors) {
        List<EpochState> orphans = context.state().epochStates().stream()
                .filter(epochState -> epochState.isCurrent() && !heartbeats.isAlive(epochState.owner()))
                .toList();
        long failed = orphans.stream().map(EpochState::owner).distinct().count();
        long bytes = orphans.stream()
                .mapToLong(epochState ->
                        holdings.bytesOf(epochState, epochState.range().slice()))
                .sum();
        // One that fails meanwhile counts with those that have not been replaced.
        long missing = Math.max(failed, context.state().plan().wantedWorkers() - survivors.size());
        boolean isWorthIt =
                bytes > failed * muchState(context) && survivors.size() >= missing * MIN_SURVIVORS_PER_FAILURE;
        untilNanos =
                isWorthIt ? context.nanos() + context.settings().moveDeadline().toNanos() : Long.MIN_VALUE;
        sharers = survivors;
        if (isWorthIt) {
            context.ports().witness().saw(CoverageMark.FAILOVER_SHARED);
        }
        return isWorthIt;
    }

    /** It ends early if one of the survivors can no longer do its part, since then a spare is needed in its place. */
    boolean isUnderWay(List<Term> staying) {
        if (context.nanos() < untilNanos
                && (!staying.containsAll(sharers)
                        || context.state().epochStates().stream()
                                .filter(EpochState::isCurrent)
                                .allMatch(heartbeats::hasLanded))) {
            untilNanos = Long.MIN_VALUE;
        }
        return context.nanos() < untilNanos;
    }
}
