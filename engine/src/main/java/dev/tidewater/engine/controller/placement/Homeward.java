package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans from where the bytes are, which in the middle of a move is not who owns them.
 *
 * <p>It tries two starts, and keeps the plan that costs less. In one, all keys are back with the workers that have their bytes. In the
 * other, moves go on unless their owner is leaving, or a worker that has a copy would otherwise own nothing.
 */
final class Homeward {
    /** What it costs to change the owner of some state, against copying all of it. */
    private static final double HANDOVER_COST = 0.25;

    private final List<Holding> holdings;
    private final List<Term> workers;
    private final Set<Term> all;
    private final List<Placement> current;

    /** The holdings must be sorted. */
    Homeward(List<Holding> holdings, List<Term> workers) {
        this.holdings = holdings;
        this.workers = workers;
        this.all = new HashSet<>(workers);
        this.current = sentTo(_ -> Set.of());
    }

    /** @param planFrom makes a plan that starts from a layout */
    List<Placement> plan(UnaryOperator<List<Placement>> planFrom) {
        Set<Term> idle = new HashSet<>(workers);
        current.forEach(placement -> idle.remove(placement.owner()));
        List<Placement> goingOn = sentTo(owner -> all.contains(owner) ? idle : all);
        List<Placement> atHome = sentTo(_ -> all);
        if (atHome.equals(goingOn)) {
            return planFrom.apply(atHome);
        }
        Profile size = Weights.ofSize(holdings);
        return Stream.of(goingOn, atHome)
                .map(planFrom)
                .min(Comparator.comparingDouble(plan ->
                        Transfer.moved(atHome, plan, size) + HANDOVER_COST * Transfer.moved(current, plan, size)))
                .orElseThrow();
    }

    /** @param homes gives, for an owner, the workers to which its keys go if they have a copy */
    List<Placement> sentTo(Function<Term, Set<Term>> homes) {
        List<Placement> layout = new ArrayList<>();
        for (Holding holding : holdings) {
            Term owner = holding.owner().orElse(DraftAssignment.NOBODY);
            List<Holding.Copy> copies = holding.copies().stream()
                    .filter(copy -> homes.apply(owner).contains(copy.holder()))
                    .toList();
            layout.addAll(
                    copies.isEmpty()
                            ? List.of(new Placement(holding.range(), owner))
                            : pieces(holding.range(), owner, copies));
        }
        return Ranges.joinNeighbours(layout);
    }

    private static List<Placement> pieces(Range range, Term owner, List<Holding.Copy> copies) {
        int[] bounds = IntStream.concat(
                        IntStream.of(range.slice().from(), range.slice().until()),
                        copies.stream()
                                .flatMapToInt(copy -> IntStream.of(
                                        copy.slice().from(), copy.slice().until())))
                .distinct()
                .sorted()
                .toArray();
        List<Placement> pieces = new ArrayList<>();
        for (int i = 1; i < bounds.length; i++) {
            Slice piece = new Slice(bounds[i - 1], bounds[i]);
            Term home = copies.stream()
                    .filter(copy -> copy.slice().covers(piece))
                    .map(Holding.Copy::holder)
                    .findFirst()
                    .orElse(owner);
            pieces.add(new Placement(new Range(range.partition(), piece), home));
        }
        return pieces;
    }
}
