package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Calls off the smallest gifts to a worker that would otherwise take from many others. After a failover the survivors each
 * hold a fragment or two, and handing every one back costs a connection and a hand-over for next to no weight.
 */
final class FewerSources {
    private static final int MOST_SOURCES = 7;

    private record Gift(Term from, Term to) {}

    private record Piece(Range range, Gift gift) {}

    private FewerSources() {}

    /**
     * Both layouts must be sorted.
     *
     * @param band no taker is left below its floor, and no giver above its ceiling
     */
    static List<Placement> of(
            List<Placement> current, List<Placement> planned, List<Term> workers, Profile load, Band band) {
        List<Piece> pieces = piecesOf(current, planned);
        Map<Term, Double> weights = new TreeMap<>();
        workers.forEach(worker -> weights.put(worker, 0.0));
        Map<Term, Map<Term, Double>> giftsTo = new TreeMap<>();
        for (Piece piece : pieces) {
            double weight = load.weight(piece.range);
            weights.merge(piece.gift.to, weight, Double::sum);
            if (!piece.gift.from.equals(piece.gift.to)) {
                giftsTo.computeIfAbsent(piece.gift.to, _ -> new TreeMap<>())
                        .merge(piece.gift.from, weight, Double::sum);
            }
        }
        Set<Gift> calledOff = new HashSet<>();
        giftsTo.forEach((taker, gifts) -> {
            int sources = gifts.size();
            for (Map.Entry<Term, Double> gift : gifts.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                double weight = gift.getValue();
                boolean bearable =
                        weights.getOrDefault(gift.getKey(), Double.POSITIVE_INFINITY) + weight <= band.ceiling()
                                && weights.getOrDefault(taker, 0.0) - weight >= band.floor();
                if (sources > MOST_SOURCES && bearable) {
                    sources--;
                    weights.merge(gift.getKey(), weight, Double::sum);
                    weights.merge(taker, -weight, Double::sum);
                    calledOff.add(new Gift(gift.getKey(), taker));
                }
            }
        });
        return Ranges.joinNeighbours(pieces.stream()
                .map(piece ->
                        new Placement(piece.range, calledOff.contains(piece.gift) ? piece.gift.from : piece.gift.to))
                .toList());
    }

    /** Cuts at the bounds of both layouts. */
    private static List<Piece> piecesOf(List<Placement> current, List<Placement> planned) {
        List<Piece> pieces = new ArrayList<>();
        for (int old = 0, next = 0; old < current.size(); ) {
            Placement from = current.get(old);
            Placement to = planned.get(next);
            Slice both = from.range().slice().intersect(to.range().slice());
            pieces.add(new Piece(new Range(to.range().partition(), both), new Gift(from.owner(), to.owner())));
            old += both.until() == from.range().slice().until() ? 1 : 0;
            next += both.until() == to.range().slice().until() ? 1 : 0;
        }
        return pieces;
    }
}
