package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.List;

/**
 * Balances each stage by itself, so that every worker has its share of each, whatever one stage's events cost beside another's.
 * Planned together, new workers get only the stages that are cheapest to move, which are those without state.
 *
 * <p>Stages are still planned together if one has fewer partitions than there are workers, since its input would be read many
 * times over; and if one has a key so busy that its worker should be spared the others.
 */
public final class StageBalancer {
    /** Above what the planner leaves behind unless a key is too busy. */
    private static final double MAX_SHARE = 1.25;

    private StageBalancer() {}

    /**
     * As {@link Planner#balance}.
     *
     * @param holdings sorted by range
     * @param partitionCounts of each stage
     */
    public static List<Placement> balance(List<Holding> holdings, List<Term> workers, List<Integer> partitionCounts) {
        if (partitionCounts.size() > 1 && partitionCounts.stream().allMatch(count -> count >= workers.size())) {
            List<Placement> layout = stageByStage(holdings, workers, partitionCounts);
            Profile load = Weights.ofLoad(holdings, Weights.ofSize(holdings), workers.size());
            if (Shares.of(layout, workers, load).beyond(0, MAX_SHARE) == 0) {
                return layout;
            }
        }
        return new Interleaving(partitionCounts).plan(holdings, all -> Planner.balance(all, workers));
    }

    private static List<Placement> stageByStage(List<Holding> holdings, List<Term> workers, List<Integer> counts) {
        List<Placement> layout = new ArrayList<>();
        int first = 0;
        for (int count : counts) {
            for (Placement placement : Planner.balance(stageOf(holdings, first, count), workers)) {
                layout.add(new Placement(shifted(placement.range(), first), placement.owner()));
            }
            first += count;
        }
        return layout;
    }

    /** With its partitions numbered from 0. */
    private static List<Holding> stageOf(List<Holding> holdings, int first, int count) {
        return holdings.stream()
                .filter(each ->
                        each.range().partition() >= first && each.range().partition() < first + count)
                .map(each -> new Holding(shifted(each.range(), -first), each.owner(), each.load(), each.bytes()))
                .toList();
    }

    private static Range shifted(Range range, int partitions) {
        return new Range(range.partition() + partitions, range.slice());
    }
}
