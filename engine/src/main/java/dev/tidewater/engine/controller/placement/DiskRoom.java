package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Takes from a plan's workers what their disks have no room for, and gives it to others that have room for both its bytes and its load.
 * Whatever nobody can take stays where it is, and is read from the store.
 */
public final class DiskRoom {
    /** Of a disk. State that grows a little should not undo a plan. */
    private static final double FULLEST = 0.9;

    private final Profile size;
    private final Profile load;
    private final DraftAssignment draft;
    private final LoadBounds band;
    private final ToLongFunction<Term> capacityBytes;
    private final Map<Term, Double> bytes = new HashMap<>();

    private DiskRoom(
            List<Holding> holdings, List<Term> workers, List<Placement> plan, ToLongFunction<Term> capacityBytes) {
        this.size = Weights.ofSize(holdings);
        this.load = Weights.ofLoad(holdings, size, workers.size());
        this.draft = new DraftAssignment(load, workers, plan);
        this.band = LoadBounds.wide(draft.share());
        this.capacityBytes = capacityBytes;
        plan.forEach(placement -> bytes.merge(placement.owner(), size.weight(placement.range()), Double::sum));
    }

    /** The holdings and the plan must be sorted. */
    public static List<Placement> fit(
            List<Holding> holdings, List<Term> workers, List<Placement> plan, ToLongFunction<Term> capacityBytes) {
        DiskRoom room = new DiskRoom(holdings, workers, plan, capacityBytes);
        List<WorkerLoad> overfull = room.draft.lightestFirst().stream()
                .filter(worker -> room.freeBytes(worker, 1) < 0)
                .toList();
        overfull.forEach(room::relieve);
        return room.draft.placements();
    }

    private void relieve(WorkerLoad giver) {
        List<WorkerLoad> takers = draft.lightestFirst().stream()
                .filter(worker -> freeBytes(worker, FULLEST) > 0)
                .toList();
        for (WorkerLoad taker : takers) {
            if (freeBytes(giver, FULLEST) >= 0) {
                return;
            }
            for (Range range : giver.rangesBy(each -> load.weight(each) / size.weight(each))) {
                double wantedBytes = Math.min(-freeBytes(giver, FULLEST), freeBytes(taker, FULLEST));
                if (wantedBytes <= 0 || band.ceiling() - taker.weight < band.sliver()) {
                    break;
                }
                int until = Math.min(
                        size.cutAtLeast(range, wantedBytes), load.cutAtMost(range, band.ceiling() - taker.weight));
                if (until > range.slice().from()) {
                    move(giver, range, Ranges.before(range, until), taker);
                }
            }
        }
    }

    private void move(WorkerLoad giver, Range range, Range part, WorkerLoad taker) {
        draft.loosen(giver, range, part);
        draft.give(taker, part);
        bytes.merge(giver.term, -size.weight(part), Double::sum);
        bytes.merge(taker.term, size.weight(part), Double::sum);
    }

    private double freeBytes(WorkerLoad worker, double shareOfDisk) {
        return shareOfDisk * capacityBytes.applyAsLong(worker.term) - bytes.getOrDefault(worker.term, 0.0);
    }
}
