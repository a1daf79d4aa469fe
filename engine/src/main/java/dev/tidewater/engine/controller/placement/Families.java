package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has as few workers as it can share each {@linkplain PartitionHistory#families family} of an input that has grown. A family's ranges all read
 * the same partitions, and a worker fetches a partition once for all its ranges.
 *
 * <p>It improves a finished plan by swaps. A worker gives all that it has of a family to another that has some, and gets as much of another family
 * in return. Each swap leaves a family with one reader fewer, so the search ends. See journal/decisions/cost-after-a-growth.md.
 */
public final class Families {
    /** How far swaps may take a worker's load or size from what was planned, as a part of the mean. */
    private static final double MAX_DRIFT = 0.02;

    /** What they may add to a plan that is to move no more than it must, since no two ranges have quite the same size. */
    private static final double MAX_EXTRA_MOVED = 0.005;

    private record Family(int stage, int number) {}

    /** What one worker is to own. */
    private static final class Share {
        final Term worker;
        final Map<Family, List<Transfer>> parts = new LinkedHashMap<>();
        double addedLoad;
        double addedSize;

        Share(Term worker) {
            this.worker = worker;
        }

        List<Transfer> partOf(Family family) {
            return Objects.requireNonNull(parts.get(family));
        }
    }

    private final List<Holding> holdings;
    private final int workers;
    private final Profile size;
    private final Profile load;
    private final Map<Term, Share> shares = new TreeMap<>();
    private final Map<Family, Set<Share>> readers = new LinkedHashMap<>();

    /** Of stages that have nothing to gain. */
    private final List<Placement> others = new ArrayList<>();

    /** How much more the plan may move. */
    private double spareSize;

    private Families(List<Holding> holdings, int workers) {
        this.holdings = holdings;
        this.workers = workers;
        this.size = Weights.ofSize(holdings);
        this.load = Weights.ofLoad(holdings, size, workers);
    }

    /**
     * The holdings and the plan must be sorted.
     *
     * @param histories by stage
     * @param mayMoveMore if not, it only chooses which ranges make the plan's moves
     */
    public static List<Placement> gather(
            List<Holding> holdings,
            int workers,
            List<Placement> plan,
            PartitionIds ids,
            List<PartitionHistory> histories,
            boolean mayMoveMore) {
        // A swap could keep a range from the worker that has its bytes but does not own it.
        boolean mayWasteCopies = !mayMoveMore && holdings.stream().anyMatch(Families::hasCopyElsewhere);
        if (mayWasteCopies || histories.stream().noneMatch(Families::canGain)) {
            return plan;
        }
        Families search = new Families(holdings, workers);
        List<Placement> current = Planner.placements(holdings);
        search.spareSize =
                mayMoveMore ? Double.POSITIVE_INFINITY : MAX_EXTRA_MOVED * Transfer.moved(current, plan, search.size);
        for (Transfer piece : Transfer.between(current, plan)) {
            int stage = ids.stageOf(piece.range().partition());
            if (canGain(histories.get(stage))) {
                Family family = new Family(
                        stage,
                        ids.indexOf(piece.range().partition())
                                % histories.get(stage).families());
                search.give(search.shares.computeIfAbsent(piece.to(), Share::new), family, List.of(piece));
            } else {
                search.others.add(new Placement(piece.range(), piece.to()));
            }
        }
        boolean hasSwapped = false;
        while (search.swapForEachFamily()) {
            hasSwapped = true;
        }
        return hasSwapped ? search.layout() : plan;
    }

    private static boolean hasCopyElsewhere(Holding holding) {
        return holding.copies().stream().anyMatch(copy -> !holding.owner().equals(Optional.of(copy.holder())));
    }

    private static boolean canGain(PartitionHistory history) {
        return history.families() > 1 && history.families() < history.homes();
    }

    private boolean swapForEachFamily() {
        boolean hasSwapped = false;
        for (Map.Entry<Family, Set<Share>> family : readers.entrySet()) {
            for (Share giver : List.copyOf(family.getValue())) {
                hasSwapped |= giveUp(giver, family.getKey(), family.getValue());
            }
        }
        return hasSwapped;
    }

    private boolean giveUp(Share giver, Family family, Set<Share> takers) {
        for (Share taker : takers) {
            if (taker.equals(giver)) {
                continue;
            }
            for (Family other : taker.parts.keySet()) {
                if (other.stage() == family.stage() && !other.equals(family) && swap(giver, family, taker, other)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns false, and changes nothing, if that would break a limit. */
    private boolean swap(Share giver, Family family, Share taker, Family other) {
        List<Transfer> given = giver.partOf(family);
        List<Transfer> returned = taker.partOf(other);
        double loadToTaker = weigh(load, given) - weigh(load, returned);
        double sizeToTaker = weigh(size, given) - weigh(size, returned);
        if (drifts(load, giver.addedLoad - loadToTaker, taker.addedLoad + loadToTaker)
                || drifts(size, giver.addedSize - sizeToTaker, taker.addedSize + sizeToTaker)) {
            return false;
        }
        double moved = heldBy(giver, given) + heldBy(taker, returned) - heldBy(taker, given) - heldBy(giver, returned);
        if (moved > spareSize) {
            return false;
        }
        spareSize -= moved;
        giver.addedLoad -= loadToTaker;
        taker.addedLoad += loadToTaker;
        giver.addedSize -= sizeToTaker;
        taker.addedSize += sizeToTaker;
        give(taker, family, take(giver, family));
        give(giver, other, take(taker, other));
        return true;
    }

    private boolean drifts(Profile profile, double ofOne, double ofOther) {
        return Math.max(Math.abs(ofOne), Math.abs(ofOther)) > MAX_DRIFT * profile.total() / workers;
    }

    private static double weigh(Profile profile, List<Transfer> part) {
        double weight = 0;
        for (Transfer piece : part) {
            weight += profile.weight(piece.range());
        }
        return weight;
    }

    /** The size that a worker has of a part before the plan. */
    private double heldBy(Share share, List<Transfer> part) {
        return weigh(
                size,
                part.stream().filter(piece -> piece.from().equals(share.worker)).toList());
    }

    private void give(Share share, Family family, List<Transfer> part) {
        share.parts.computeIfAbsent(family, _ -> new ArrayList<>()).addAll(part);
        readers.computeIfAbsent(family, _ -> new LinkedHashSet<>()).add(share);
    }

    private List<Transfer> take(Share share, Family family) {
        Objects.requireNonNull(readers.get(family)).remove(share);
        return Objects.requireNonNull(share.parts.remove(family));
    }

    private List<Placement> layout() {
        List<Placement> layout = new ArrayList<>(others);
        for (Share share : shares.values()) {
            share.parts.values().stream()
                    .flatMap(List::stream)
                    .forEach(piece -> layout.add(new Placement(piece.range(), share.worker)));
        }
        layout.sort(Comparator.comparing(Placement::range));
        return Planner.withFewestChanges(holdings, workers, layout);
    }
}
