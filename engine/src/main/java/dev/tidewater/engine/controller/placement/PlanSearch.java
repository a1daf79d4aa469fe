package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Term;
import java.util.Comparator;
import java.util.List;

/**
 * Holds a plan to its three limits, which pull apart: the busiest worker within 15% of the mean, at most 2% more moved than
 * the minimum, and the input read at most 1.5 times. It tries the evenest plan first, and gives up evenness only for the
 * other two. Where they cannot all be kept they count in that order. A plan that keeps the same workers has no minimum,
 * so it moves what it takes to keep the last.
 */
final class PlanSearch {
    private static final double MAX_MOVED = 1.02;

    /** A little less, because what a cut will move is only estimated. */
    private static final double BUDGET = 1.015;

    /** Ranges for each partition, which bounds how many times over the input is read. */
    private static final double MAX_READS = 1.5;

    private static final double MAX_LOAD_WHEN_LEVEL = 1.03;

    private static final Comparator<Attempt> BEST_FIRST = Comparator.comparingLong(Attempt::strain)
            .thenComparingDouble(Attempt::movedTooMuch)
            .thenComparingInt(attempt -> attempt.layout().size());

    /** @param strain in tenths of a share, so that it decides only where spikes make it differ */
    private record Attempt(List<Placement> layout, long strain, double movedTooMuch) {}

    private final List<Placement> current;
    private final List<Term> workers;
    private final Profile load;
    private final Profile size;

    /** The size that has no worker. */
    private final double orphaned;

    /** That, or a share for each worker that has nothing, whichever is more. */
    private final double minimum;

    /** The holdings and the current layout must be sorted. */
    PlanSearch(List<Holding> holdings, List<Term> workers, List<Placement> current) {
        this.current = current;
        this.workers = workers;
        this.size = Weights.ofSize(holdings);
        this.load = Weights.ofLoad(holdings, size, workers.size());
        Shares shares = Shares.of(current, workers, size);
        double share = size.total() / workers.size();
        orphaned = share * shares.orphaned();
        minimum = Math.max(orphaned, share * (double) shares.newcomers());
    }

    /** With no more partitions than workers there is no limit, since each worker has to read one. */
    static boolean isReadTooOften(List<Placement> layout, int workers) {
        int partitions = Ranges.partitions(layout);
        return partitions > workers && layout.size() > MAX_READS * partitions;
    }

    /** Moves nothing merely to have the input read less often. */
    List<Placement> evenOut() {
        return bestInPlace().layout();
    }

    /** Gives up the other two limits for evenness. */
    List<Placement> level() {
        LoadBounds band = LoadBounds.tight(load.total() / workers.size());
        return new Balancing(load, size, workers, band, MAX_LOAD_WHEN_LEVEL).run(current, 0);
    }

    List<Placement> plan() {
        double share = load.total() / workers.size();
        Attempt best = bestInPlace();
        if (orphaned > 0 && orphaned == minimum) {
            // All that may move has to move anyway.
            return best.layout();
        }
        double spare = minimum > 0 ? BUDGET * minimum - orphaned : size.total();
        for (int part = minimum > 0 ? 2 : 32; part >= 1 && !keepsLimits(best); part /= 2) {
            Attempt gathered = attempt(LoadBounds.wide(share), spare / part);
            // A rebalance that only got nearer would be tried again by every later one.
            best = minimum > 0 || keepsLimits(gathered) ? better(best, gathered) : best;
        }
        return best.layout();
    }

    private Attempt bestInPlace() {
        double share = load.total() / workers.size();
        Attempt narrow = attempt(LoadBounds.narrow(share), 0);
        return keepsLimits(narrow) ? narrow : better(narrow, attempt(LoadBounds.wide(share), 0));
    }

    private Attempt attempt(LoadBounds band, double gathered) {
        List<Placement> start = gathered > 0 ? Defragmenter.of(current, workers.size(), size, gathered) : current;
        Balancing balancing = new Balancing(load, size, workers, band);
        List<Placement> balanced = balancing.run(start, BUDGET * minimum);
        List<Placement> layout = FewerSources.of(current, balanced, workers, load, band);
        double moved = Transfer.moved(current, layout, size);
        return new Attempt(
                layout,
                (long) Math.ceil(10 * balancing.strain(layout)),
                minimum == 0 ? 0 : Math.max(0, moved - MAX_MOVED * minimum));
    }

    private boolean keepsLimits(Attempt attempt) {
        return attempt.movedTooMuch() == 0 && !isReadTooOften(attempt.layout(), workers.size());
    }

    private static Attempt better(Attempt earlier, Attempt later) {
        return BEST_FIRST.compare(later, earlier) < 0 ? later : earlier;
    }
}
