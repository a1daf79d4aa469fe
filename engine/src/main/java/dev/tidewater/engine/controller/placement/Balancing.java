package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Evens out load within one band, and then size as far as load allows. It starts only when a worker is outside any band,
 * so that noise in the next measurement does not undo or redo its work.
 */
final class Balancing {
    private static final double OVERLOADED = 1.145;
    private static final double STARVED = 0.55;
    private static final double OVERFULL = 1.5;

    /** Even load needs one round. A spike needs more: its taker sheds other ranges to make room for it. */
    private static final int MAX_ROUNDS = 6;

    /** The least gain, in workers' shares, that is worth moving anything for. */
    private static final double WORTHWHILE = 0.02;

    private final Profile load;
    private final Profile size;
    private final List<Term> workers;
    private final LoadBounds band;
    private final double overloaded;

    Balancing(Profile load, Profile size, List<Term> workers, LoadBounds band) {
        this(load, size, workers, band, OVERLOADED);
    }

    /** @param overloaded the load, in shares, above which it starts */
    Balancing(Profile load, Profile size, List<Term> workers, LoadBounds band, double overloaded) {
        this.overloaded = overloaded;
        this.load = load;
        this.size = size;
        this.workers = workers;
        this.band = band;
    }

    /** @param budget how much size may move, counting what has no worker; less than the band needs is overruled */
    List<Placement> run(List<Placement> start, double budget) {
        List<Placement> best = evenLoad(start, budget);
        double overfull = OVERFULL * workers.size() / freeWorkers(best);
        for (int round = 0; round < MAX_ROUNDS; round++) {
            double overfill = Shares.of(best, workers, size).beyond(0, overfull);
            if (overfill == 0) {
                break;
            }
            DraftAssignment bySize = new DraftAssignment(size, workers, best);
            List<Placement> next = evenLoad(level(bySize, LoadBounds.ofSize(bySize.share()), this::heat, 0), 0);
            if (Shares.of(next, workers, size).beyond(0, overfull) > 0.8 * overfill || strain(next) > strain(best)) {
                break;
            }
            best = next;
        }
        return best;
    }

    /** A worker that is busy with a giant key can hold next to no state, so the others must hold more. */
    private int freeWorkers(List<Placement> placements) {
        int free = workers.size();
        for (Placement placement : placements) {
            free -= load.spikeOver(band.aim() / 2, placement.range()).isPresent() ? 1 : 0;
        }
        return Math.max(1, free);
    }

    private List<Placement> evenLoad(List<Placement> start, double budget) {
        List<Placement> best = start;
        List<Placement> next = start;
        double least = Shares.of(start, workers, load).orphaned() > 0 ? Double.POSITIVE_INFINITY : strain(start);
        for (int round = 0; round < MAX_ROUNDS && least > 0; round++) {
            next = level(
                    new DraftAssignment(load, workers, next), band, range -> -heat(range), round == 0 ? budget : 0);
            double strain = strain(next);
            if (strain == 0 || strain < least - WORTHWHILE) {
                least = strain;
                best = next;
            }
        }
        return best;
    }

    private List<Placement> level(
            DraftAssignment layout, LoadBounds within, ToLongFunction<Range> preference, double budget) {
        new LoadShedder(layout, within, preference, size).run(budget);
        new RangeAssigner(layout, within).run();
        return Ranges.joinNeighbours(layout.placements());
    }

    /** How far the workers' loads are from needing no plan. */
    double strain(List<Placement> layout) {
        return Shares.of(layout, workers, load).beyond(STARVED, overloaded);
    }

    private long heat(Range range) {
        return Weights.heat(range, load, size);
    }
}
