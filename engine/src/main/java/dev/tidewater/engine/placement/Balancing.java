package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.Comparator;
import java.util.List;

/**
 * Evens out load, and then size as far as load allows. It starts only when a worker is well outside the band that it
 * aims for, so that noise in the next measurement does not undo or redo its work.
 */
final class Balancing {
    private static final double OVERLOADED = 1.11;
    private static final double STARVED = 0.7;
    private static final double OVERFULL = 1.5;

    /** Ranges for each partition, which bounds how many times over the input is read. */
    private static final double MOST_READS = 1.5;

    /** Even load needs one round. A spike needs more: its taker sheds other ranges to make room for it. */
    private static final int MOST_ROUNDS = 6;

    /** The least gain, in workers' shares, that is worth moving anything for. */
    private static final double WORTHWHILE = 0.02;

    private final Profile load;
    private final Profile size;
    private final List<Term> workers;
    private final boolean frugal;
    private final Comparator<Range> coldestFirst;

    private Balancing(Profile load, Profile size, List<Term> workers, boolean frugal) {
        this.load = load;
        this.size = size;
        this.workers = workers;
        this.frugal = frugal;
        this.coldestFirst = Comparator.comparingLong(this::heat);
    }

    /** Prefers the evenest plan, unless it has the input read too often and a frugal one does better. */
    static List<Placement> plan(List<Holding> holdings, List<Term> workers, List<Placement> current) {
        Profile load = Weights.ofLoad(holdings, workers.size());
        Profile size = Weights.ofSize(holdings);
        List<Placement> even = new Balancing(load, size, workers, false).run(current);
        int partitions = current.getLast().range().partition() + 1;
        if (partitions <= workers.size() || even.size() <= MOST_READS * partitions) {
            return even;
        }
        List<Placement> frugal = new Balancing(load, size, workers, true).run(current);
        return frugal.size() < even.size() ? frugal : even;
    }

    private List<Placement> run(List<Placement> current) {
        List<Placement> best = evenLoad(current);
        double overfull = OVERFULL * workers.size() / freeWorkers(best);
        for (int round = 0; round < MOST_ROUNDS; round++) {
            Layout bySize = new Layout(size, workers, best);
            double overfill = beyond(bySize, 0, overfull);
            if (overfill == 0) {
                break;
            }
            List<Placement> next = evenLoad(level(bySize, Band.ofSize(bySize.share()), coldestFirst));
            if (beyond(new Layout(size, workers, next), 0, overfull) > 0.8 * overfill
                    || strain(new Layout(load, workers, next)) > strain(new Layout(load, workers, best))) {
                break;
            }
            best = next;
        }
        double share = load.total() / workers.size();
        return FewerSources.of(
                current, best, workers, load, new Band(Band.ofLoad(share).floor(), share, OVERLOADED * share));
    }

    /** A worker that is busy with a giant key can hold next to no state, so the others must hold more. */
    private int freeWorkers(List<Placement> placements) {
        double half = load.total() / workers.size() / 2;
        int free = workers.size();
        for (Placement placement : placements) {
            free -= load.spikeOver(half, placement.range()).isPresent() ? 1 : 0;
        }
        return Math.max(1, free);
    }

    private List<Placement> evenLoad(List<Placement> start) {
        List<Placement> best = start;
        Layout layout = new Layout(load, workers, start);
        double least = layout.hasLoose() ? Double.POSITIVE_INFINITY : strain(layout);
        for (int round = 0; round < MOST_ROUNDS && least > 0; round++) {
            List<Placement> next = level(layout, Band.ofLoad(layout.share()), coldestFirst.reversed());
            layout = new Layout(load, workers, next);
            double strain = strain(layout);
            if (strain == 0 || strain < least - WORTHWHILE) {
                least = strain;
                best = next;
            }
        }
        return best;
    }

    private List<Placement> level(Layout layout, Band band, Comparator<Range> preference) {
        new Shedding(layout, band, preference, frugal).run();
        new Dealing(layout, band).run();
        return Ranges.joinNeighbours(layout.placements());
    }

    private static double strain(Layout layout) {
        return beyond(layout, STARVED, OVERLOADED);
    }

    /** How far the workers are outside the limits, in shares, summed. */
    private static double beyond(Layout layout, double low, double high) {
        double sum = 0;
        for (Seat seat : layout.lightestFirst()) {
            double shares = seat.weight / layout.share();
            sum += Math.max(0, Math.max(low - shares, shares - high));
        }
        return sum;
    }

    /** Load for each byte against the job's mean, in steps so coarse that an evenly loaded job has only one. */
    private long heat(Range range) {
        return Math.round(Math.log(load.weight(range) / load.total() / (size.weight(range) / size.total())));
    }
}
