package dev.tidewater.engine.worker;

import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps a term at work while the store is away. Its ranges spill their commits to the disk and park them, so that the wait costs disk and journal
 * and no memory. That ends at {@code store-outage-bytes}, after which processing waits. See journal/decisions/store-outages.md.
 */
final class StoreBacklog {
    private final TermContext context;
    private final BooleanSupplier storeIsTroubled;

    private long parkedBytes;

    /** It shrinks with the backlog once the store is back, so that a worker which outruns its uploads does not stay behind for good. */
    private long limitBytes;

    /** The backlog when the store began to take it, and what that has taken since. */
    private long firstBytes;

    private long uploadedBytes;
    private boolean isEndless;

    StoreBacklog(TermContext context, BooleanSupplier storeIsTroubled) {
        this.context = context;
        this.storeIsTroubled = storeIsTroubled;
    }

    /** Parks what has been spilled, if there is cause and room. */
    void park(List<RangeState> open) {
        long before = parkedBytes;
        parkedBytes = parkedIn(open);
        firstBytes = uploadedBytes == 0 ? before : firstBytes;
        uploadedBytes = parkedBytes == 0 ? 0 : uploadedBytes + Math.max(0, before - parkedBytes);
        // Only an upload says anything of the link, so an outage that comes back changes no verdict.
        if (parkedBytes < before) {
            isEndless = uploadedBytes > firstBytes / 2 && firstBytes - parkedBytes < uploadedBytes / 4;
        }
        boolean isAway = storeIsTroubled.getAsBoolean()
                || open.stream().anyMatch(state -> state.upkeep().areFlushesFailing());
        limitBytes = isAway ? context.settings().storeOutageBytes() : Math.min(limitBytes, 2 * parkedBytes);
        if (takesMore()) {
            open.forEach(state -> state.upkeep().parkSpilled());
            parkedBytes = parkedIn(open);
        }
    }

    /** Whether new changes take the place of over three quarters of what is uploaded, so that the worker needs help. */
    boolean isEndless() {
        return isEndless;
    }

    private static long parkedIn(List<RangeState> open) {
        return open.stream().mapToLong(state -> state.lineage().parkedBytes()).sum();
    }

    boolean takesMore() {
        return parkedBytes < limitBytes;
    }

    /** Spills one range at a time, and the one with most in memory, so that spills are few and large. */
    void spillOne(List<RangeState> open, long countedCommit) {
        if (!takesMore() || open.stream().anyMatch(state -> state.upkeep().runningSpills() > 0)) {
            return;
        }
        List<RangeState> largestFirst = open.stream()
                .sorted(Comparator.comparingLong(state -> -state.lineage().recentBytes()))
                .toList();
        for (RangeState state : largestFirst) {
            state.upkeep().spill(countedCommit, true);
            if (state.upkeep().runningSpills() > 0) {
                return;
            }
        }
    }

    /** The share is given in tenths, so that a command which follows the status prints few lines. */
    List<Problem> problems() {
        if (parkedBytes == 0) {
            return List.of();
        }
        long tenths = Math.min(10, 10 * parkedBytes / context.settings().storeOutageBytes());
        return List.of(StoreProblem.STORE_BACKLOG.of(
                context.admission().info().id(),
                "keeps changes on its disk and in the journal until the store has them, and has used "
                        + (tenths == 10 ? "all" : "under " + (tenths + 1) + "0%") + " of store-outage-bytes"));
    }
}
