package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Calls off or diverts the smallest gifts to a worker that would otherwise take from many others. After a failover the survivors each
 * hold a fragment or two, and handing every one back costs a connection and a hand-over for next to no weight.
 */
final class FewerSources {
    static final int MAX_SOURCES = 7;

    /** What a giver may keep, in shares, even above a narrow band: one that is hardly over gives the smallest gift of all. */
    private static final double BEARABLE = 1.09;

    /** With more sources than this, a taker had better stay light, and a gift had better add a reader elsewhere. */
    private static final int TOO_MANY_SOURCES = MAX_SOURCES + 1;

    private record Gift(Term from, Term to) {}

    private FewerSources() {}

    /**
     * Both layouts must be sorted.
     *
     * @param band no taker is left below its floor unless it has far too many sources, and no giver much above its ceiling
     */
    static List<Placement> of(
            List<Placement> current, List<Placement> planned, List<Term> workers, Profile load, LoadBounds band) {
        List<Transfer> transfers = Transfer.between(current, planned);
        Map<Term, Double> weights = new TreeMap<>();
        workers.forEach(worker -> weights.put(worker, 0.0));
        Map<Term, Map<Term, Double>> giftsTo = new TreeMap<>();
        for (Transfer transfer : transfers) {
            double weight = load.weight(transfer.range());
            weights.merge(transfer.to(), weight, Double::sum);
            if (transfer.moves()) {
                giftsTo.computeIfAbsent(transfer.to(), _ -> new TreeMap<>())
                        .merge(transfer.from(), weight, Double::sum);
            }
        }
        Map<Term, Integer> sources = new TreeMap<>();
        giftsTo.forEach((taker, gifts) -> sources.put(taker, gifts.size()));
        Set<Gift> joining = joining(transfers);
        Map<Gift, Term> diverted = new HashMap<>();
        giftsTo.forEach((taker, gifts) -> {
            for (Map.Entry<Term, Double> gift : gifts.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                double weight = gift.getValue();
                boolean isCrowded = sources.getOrDefault(taker, 0) > TOO_MANY_SOURCES;
                if (sources.getOrDefault(taker, 0) <= MAX_SOURCES
                        || (!isCrowded && weights.getOrDefault(taker, 0.0) - weight < band.floor())) {
                    break;
                }
                Optional<Term> other = canBear(gift.getKey(), weight, weights, band)
                        ? Optional.of(gift.getKey())
                        : otherTaker(weight, weights, sources, band)
                                .filter(_ -> isCrowded || !joining.contains(new Gift(gift.getKey(), taker)));
                other.ifPresent(home -> {
                    sources.merge(taker, -1, Integer::sum);
                    sources.merge(home, home.equals(gift.getKey()) ? 0 : 1, Integer::sum);
                    weights.merge(home, weight, Double::sum);
                    weights.merge(taker, -weight, Double::sum);
                    diverted.put(new Gift(gift.getKey(), taker), home);
                });
            }
        });
        return Ranges.joinNeighbours(transfers.stream()
                .map(each ->
                        new Placement(each.range(), diverted.getOrDefault(new Gift(each.from(), each.to()), each.to())))
                .toList());
    }

    /** The gifts that join another of their taker's ranges. Anywhere else they would add a reader. */
    private static Set<Gift> joining(List<Transfer> transfers) {
        Set<Gift> joining = new HashSet<>();
        for (int i = 1; i < transfers.size(); i++) {
            Transfer before = transfers.get(i - 1);
            Transfer after = transfers.get(i);
            if (before.to().equals(after.to()) && Ranges.adjoin(before.range(), after.range())) {
                joining.add(new Gift(before.from(), before.to()));
                joining.add(new Gift(after.from(), after.to()));
            }
        }
        return joining;
    }

    private static boolean canBear(Term giver, double weight, Map<Term, Double> weights, LoadBounds band) {
        return weights.getOrDefault(giver, Double.POSITIVE_INFINITY) + weight
                <= Math.max(band.ceiling(), BEARABLE * band.aim());
    }

    /** The lightest worker that has room for a gift, and for another source. */
    private static Optional<Term> otherTaker(
            double weight, Map<Term, Double> weights, Map<Term, Integer> sources, LoadBounds band) {
        return weights.entrySet().stream()
                .filter(worker -> sources.getOrDefault(worker.getKey(), 0) < MAX_SOURCES
                        && worker.getValue() + weight <= band.ceiling())
                .min(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }
}
