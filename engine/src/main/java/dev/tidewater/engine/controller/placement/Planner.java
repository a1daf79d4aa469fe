package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Plans layouts. The holdings, in any order, must tile every partition. Each function returns the complete new layout,
 * sorted by range. A range whose bounds or owner change costs a hand-over, so each changes as few as it can.
 */
public final class Planner {
    private Planner() {}

    /** For start, grow, shrink, drain and rebalance. Ranges with no owner, or an owner not in {@code workers}, must move. */
    public static List<Placement> balance(List<Holding> holdings, List<Term> workers) {
        return plan(holdings, workers, PlanSearch::plan, PlanSearch::evenOut);
    }

    /** The same for a job that is behind: as even as can be, however much that moves and cuts. */
    public static List<Placement> level(List<Holding> holdings, List<Term> workers) {
        return plan(holdings, workers, PlanSearch::level, PlanSearch::level);
    }

    private static List<Placement> plan(
            List<Holding> holdings,
            List<Term> workers,
            Function<PlanSearch, List<Placement>> fromCurrent,
            Function<PlanSearch, List<Placement>> fromHomes) {
        requireWorkers(workers);
        List<Holding> sorted = sorted(holdings);
        List<Placement> current = placements(sorted);
        List<Placement> joined = Ranges.joinNeighbours(current);
        List<Placement> planned = new Homeward(sorted, workers)
                .plan(start ->
                        (start.equals(joined) ? fromCurrent : fromHomes).apply(new PlanSearch(sorted, workers, start)));
        return keepUntouched(current, planned);
    }

    /** For failover: moves only the ranges that must move, cutting them if they are too few to spread evenly. */
    public static List<Placement> rehome(List<Holding> holdings, List<Term> workers) {
        requireWorkers(workers);
        return rehomed(sorted(holdings), workers).placements();
    }

    /** For workers that are back with their disks: moves only the keys that those have, and the ranges that must move. */
    public static List<Placement> sendHome(List<Holding> holdings, List<Term> workers, Set<Term> returned) {
        requireWorkers(workers);
        List<Holding> sorted = sorted(holdings);
        List<Placement> atHome = new Homeward(sorted, workers).sentTo(_ -> returned);
        return keepUntouched(
                placements(sorted),
                Ranges.joinNeighbours(rehomed(sorted, workers, atHome).placements()));
    }

    /**
     * Cuts the range at the middle of its measured load and gives the narrower part to the least loaded other worker
     * (the same worker if it is alone).
     *
     * @throws IllegalArgumentException if the range cannot be cut
     */
    public static List<Placement> split(List<Holding> holdings, List<Term> workers, Range range) {
        requireWorkers(workers);
        Holding holding = holdings.stream()
                .filter(candidate -> candidate.range().equals(range))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "there is no range " + range + " to split; the job's status lists its ranges"));
        Term owner = holding.owner().filter(workers::contains).orElseThrow(() -> between(range));
        int middle = middleOfLoad(holding);
        DraftAssignment layout = rehomed(sorted(holdings), workers);
        Term taker = layout.lightestFirst().stream()
                .map(seat -> seat.term)
                .filter(term -> !term.equals(owner))
                .findFirst()
                .orElse(owner);
        boolean frontMoves = middle - range.slice().from() < range.slice().until() - middle;
        List<Placement> placements = layout.placements();
        int index = placements.indexOf(new Placement(range, owner));
        placements.set(index, new Placement(Ranges.before(range, middle), frontMoves ? taker : owner));
        placements.add(index + 1, new Placement(Ranges.from(range, middle), frontMoves ? owner : taker));
        return placements;
    }

    /**
     * With a partition: joins all its ranges on the worker that has most of its bytes. Without: joins all neighbours
     * that share a worker.
     *
     * @throws IllegalArgumentException if there is no such partition, or a range has no owner
     */
    public static List<Placement> merge(List<Holding> holdings, OptionalInt partition) {
        for (Holding holding : holdings) {
            if (holding.owner().isEmpty()) {
                throw between(holding.range());
            }
        }
        List<Placement> placements = placements(sorted(holdings));
        if (partition.isEmpty()) {
            return Ranges.joinNeighbours(placements);
        }
        Range whole = Range.whole(partition.getAsInt());
        placements.removeIf(placement -> placement.range().overlaps(whole));
        placements.add(new Placement(whole, ownerOfMostBytes(holdings, whole)));
        placements.sort(Comparator.comparing(Placement::range));
        return placements;
    }

    private static DraftAssignment rehomed(List<Holding> sorted, List<Term> workers) {
        return rehomed(sorted, workers, placements(sorted));
    }

    private static DraftAssignment rehomed(List<Holding> sorted, List<Term> workers, List<Placement> start) {
        Profile load = Weights.ofLoad(sorted, Weights.ofSize(sorted), workers.size());
        DraftAssignment layout = new DraftAssignment(load, workers, start);
        new RangeAssigner(layout, LoadBounds.ofFailover(layout.share())).run();
        if (PlanSearch.isReadTooOften(Ranges.joinNeighbours(layout.placements()), workers.size())) {
            layout = new DraftAssignment(load, workers, start);
            new RangeAssigner(layout, LoadBounds.wide(layout.share())).run();
        }
        return layout;
    }

    private static int middleOfLoad(Holding holding) {
        Range range = holding.range();
        Slice slice = range.slice();
        if (slice.width() == 1) {
            throw new IllegalArgumentException(
                    "range " + range + " is one hash wide and cannot be split; its keys must stay on one worker");
        }
        Profile profile = Weights.within(holding);
        double half = profile.total() / 2;
        int middle = profile.cutNearest(range, half);
        // A spike at one end makes that end the nearest cut, so take the spike's other side.
        if (middle == slice.from()) {
            middle = profile.cutAtLeast(range, half);
        } else if (middle == slice.until()) {
            middle = profile.cutAtMost(range, half);
        }
        return Math.clamp(middle, slice.from() + 1, slice.until() - 1);
    }

    private static Term ownerOfMostBytes(List<Holding> holdings, Range whole) {
        Map<Term, Long> bytes = new TreeMap<>();
        for (Holding holding : holdings) {
            if (holding.range().overlaps(whole)) {
                bytes.merge(holding.owner().orElseThrow(), holding.bytes(), Long::sum);
            }
        }
        if (bytes.isEmpty()) {
            throw new IllegalArgumentException(
                    "there is no partition " + whole.partition() + " to merge; the job's status lists its ranges");
        }
        return Collections.max(bytes.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** Leaves only those cuts in a layout that part two owners, set a very hot key apart, or are there already. Both lists are sorted. */
    static List<Placement> withFewestChanges(List<Holding> holdings, int workers, List<Placement> layout) {
        return HotKeyRanges.cutOut(
                holdings, workers, keepUntouched(placements(holdings), Ranges.joinNeighbours(layout)));
    }

    /** Undoes the joining of neighbours of which none changes: it alone is not worth a hand-over. */
    private static List<Placement> keepUntouched(List<Placement> current, List<Placement> planned) {
        List<Placement> result = new ArrayList<>();
        int next = 0;
        for (Placement placement : planned) {
            Range range = placement.range();
            while (!current.get(next).range().overlaps(range)) {
                next++;
            }
            int end = next;
            boolean untouched = true;
            for (; end < current.size() && current.get(end).range().overlaps(range); end++) {
                Placement old = current.get(end);
                untouched &= old.owner().compareTo(placement.owner()) == 0
                        && range.slice().covers(old.range().slice());
            }
            result.addAll(untouched ? current.subList(next, end) : List.of(placement));
        }
        return result;
    }

    private static List<Holding> sorted(List<Holding> holdings) {
        List<Holding> sorted = new ArrayList<>(holdings);
        sorted.sort(Comparator.comparing(Holding::range));
        return sorted;
    }

    static List<Placement> placements(List<Holding> holdings) {
        List<Placement> placements = new ArrayList<>();
        for (Holding holding : holdings) {
            placements.add(new Placement(holding.range(), holding.owner().orElse(DraftAssignment.NOBODY)));
        }
        return placements;
    }

    private static void requireWorkers(List<Term> workers) {
        if (workers.isEmpty()) {
            throw new IllegalArgumentException("there is no worker to place ranges on; start one first");
        }
    }

    private static IllegalArgumentException between(Range range) {
        return new IllegalArgumentException("range " + range + " is between owners; try again when it has a new one");
    }
}
