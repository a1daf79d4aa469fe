package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Term;
import java.util.Arrays;
import java.util.List;

/** What each worker has in a finished layout, as a multiple of the mean. Far cheaper to make than a {@link DraftAssignment}. */
final class Shares {
    private final double[] shares;
    private final double orphaned;

    private Shares(double[] shares, double orphaned) {
        this.shares = shares;
        this.orphaned = orphaned;
    }

    static Shares of(List<Placement> layout, List<Term> workers, Profile profile) {
        long[] terms = workers.stream().mapToLong(Term::number).sorted().toArray();
        double mean = profile.total() / terms.length;
        double[] shares = new double[terms.length];
        double orphaned = 0;
        for (Placement placement : layout) {
            int index = Arrays.binarySearch(terms, placement.owner().number());
            double share = profile.weight(placement.range()) / mean;
            if (index >= 0) {
                shares[index] += share;
            } else {
                orphaned += share;
            }
        }
        return new Shares(shares, orphaned);
    }

    /** What is with none of the workers. */
    double orphaned() {
        return orphaned;
    }

    /** How many workers have nothing. */
    long newcomers() {
        return Arrays.stream(shares).filter(share -> share == 0).count();
    }

    /** How far the workers are outside the limits, summed. */
    double beyond(double low, double high) {
        double sum = 0;
        for (double share : shares) {
            sum += Math.max(0, Math.max(low - share, share - high));
        }
        return sum;
    }
}
