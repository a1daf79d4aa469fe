package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans from where the bytes are, which in the middle of a move is not who owns them.
 *
 * <p>It tries three starts, and keeps the plan that costs least. In one, all keys are back with the workers that have their bytes. In
 * another, moves go on unless their owner is leaving, or a worker that has a copy would otherwise own nothing. In the third, those keys
 * that cannot stay at home are with {@linkplain WarmOwners workers that have had them}.
 */
final class Homeward {
    /** What it costs to change the owner of some state, against copying all of it. */
    private static final double HANDOVER_COST = 0.25;

    /** What it costs on top of that if the new owner has never had it, so that its first events all miss. */
    private static final double COLD_COST = 1;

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
        if (atHome.equals(goingOn)
                && holdings.stream().allMatch(holding -> holding.copies().size() <= 1)) {
            return planFrom.apply(atHome);
        }
        Profile size = Weights.ofSize(holdings);
        WarmOwners warm = new WarmOwners(holdings, atHome);
        return Stream.of(goingOn, atHome, warm.start(workers, Weights.ofLoad(holdings, size, workers.size())))
                .distinct()
                .map(planFrom)
                .min(Comparator.comparingDouble(plan -> Transfer.moved(atHome, plan, size)
                        + HANDOVER_COST * Transfer.moved(current, plan, size)
                        + COLD_COST * warm.cold(plan, size)))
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
        return HeldPiece.of(range, owner, copies).stream()
                .map(piece -> new Placement(piece.range(), piece.holders().getFirst()))
                .toList();
    }
}
