package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Term;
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
    static final int MOST_SOURCES = 7;

    /** What a giver may keep, in shares, even above a narrow band: one that is hardly over gives the smallest gift of all. */
    private static final double BEARABLE = 1.09;

    private record Gift(Term from, Term to) {}

    private FewerSources() {}

    /**
     * Both layouts must be sorted.
     *
     * @param band no taker is left below its floor, and no giver much above its ceiling
     */
    static List<Placement> of(
            List<Placement> current, List<Placement> planned, List<Term> workers, Profile load, Band band) {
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
        Set<Gift> calledOff = new HashSet<>();
        giftsTo.forEach((taker, gifts) -> {
            int sources = gifts.size();
            for (Map.Entry<Term, Double> gift : gifts.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                double weight = gift.getValue();
                boolean bearable = weights.getOrDefault(gift.getKey(), Double.POSITIVE_INFINITY) + weight
                                <= Math.max(band.ceiling(), BEARABLE * band.aim())
                        && weights.getOrDefault(taker, 0.0) - weight >= band.floor();
                if (sources > MOST_SOURCES && bearable) {
                    sources--;
                    weights.merge(gift.getKey(), weight, Double::sum);
                    weights.merge(taker, -weight, Double::sum);
                    calledOff.add(new Gift(gift.getKey(), taker));
                }
            }
        });
        return Ranges.joinNeighbours(transfers.stream()
                .map(each -> new Placement(
                        each.range(), calledOff.contains(new Gift(each.from(), each.to())) ? each.from() : each.to()))
                .toList());
    }
}
