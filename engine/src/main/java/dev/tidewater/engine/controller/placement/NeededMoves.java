package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Term;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells the moves that a change of workers needs from those that only even out the load. The first kind follows what the workers in
 * question hold. The second grows with the fleet, so it has to be paid for. A range with no owner counts as being with
 * the worker whose disk has it.
 */
public final class NeededMoves {
    /** A plan may move this many times what it must, since that is how it keeps ranges whole and joins fragments. */
    private static final double TOLERANCE = 1.1;

    private final List<Holding> holdings;
    private final List<Term> workers;
    private final List<Placement> current;
    private final Profile size;

    /** The holdings, and all layouts, must be sorted. */
    public NeededMoves(List<Holding> holdings, List<Term> workers) {
        this.holdings = holdings;
        this.workers = workers;
        Set<Term> all = Set.copyOf(workers);
        this.current =
                new Homeward(holdings, workers).sentTo(owner -> owner.equals(DraftAssignment.NOBODY) ? all : Set.of());
        this.size = Weights.ofSize(holdings);
    }

    /**
     * Gives each leaver's ranges to one newcomer, if there are as many of each. The job is then as even as it was, whatever its load has
     * been lately. A newcomer that has some state is left to the planner, which knows where that is.
     */
    public Optional<List<Placement>> oneForOne() {
        Set<Term> staying = Set.copyOf(workers);
        List<Term> leavers = current.stream()
                .map(Placement::owner)
                .filter(owner -> !staying.contains(owner))
                .distinct()
                .toList();
        List<Term> heirs = List.copyOf(newcomers());
        if (leavers.isEmpty()
                || leavers.size() != heirs.size()
                || holdings.stream().anyMatch(holding -> holding.owner().isEmpty())
                || holdings.stream()
                        .flatMap(holding -> holding.copies().stream())
                        .anyMatch(copy -> heirs.contains(copy.holder()))) {
            return Optional.empty();
        }
        List<Placement> layout = current.stream()
                .map(placement -> staying.contains(placement.owner())
                        ? placement
                        : new Placement(placement.range(), heirs.get(leavers.indexOf(placement.owner()))))
                .toList();
        return Optional.of(Planner.withFewestChanges(holdings, workers.size(), layout));
    }

    private Set<Term> newcomers() {
        Set<Term> newcomers = new LinkedHashSet<>(workers);
        current.forEach(placement -> newcomers.remove(placement.owner()));
        return newcomers;
    }

    /** The plan if the budget pays for it, and else only its moves from workers that are leaving and to workers that have nothing. */
    public List<Placement> within(long budgetBytes, List<Placement> plan) {
        Set<Term> staying = Set.copyOf(workers);
        Set<Term> newcomers = newcomers();
        List<Placement> needed = Transfer.between(current, plan).stream()
                .map(move -> new Placement(
                        move.range(),
                        staying.contains(move.from()) && !newcomers.contains(move.to()) ? move.from() : move.to()))
                .toList();
        return isAffordable(plan, needed, budgetBytes)
                ? plan
                : Planner.withFewestChanges(holdings, workers.size(), needed);
    }

    /** Whether the budget pays for what a plan moves beyond a more modest one. */
    public boolean isAffordable(List<Placement> plan, List<Placement> modest, long budgetBytes) {
        return Transfer.moved(current, plan, size)
                <= TOLERANCE * Transfer.moved(current, modest, size) + (double) budgetBytes;
    }
}
