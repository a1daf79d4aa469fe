package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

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
     */
    public static List<Placement> balance(List<Holding> holdings, List<Term> workers, PartitionIds ids) {
        return HotKeyRanges.cutOut(
                holdings, workers.size(), plan(holdings, workers, ids, some -> Planner.balance(some, workers)));
    }

    /** As {@link Planner#level}. */
    public static List<Placement> level(List<Holding> holdings, List<Term> workers, PartitionIds ids) {
        return HotKeyRanges.cutOut(
                holdings, workers.size(), plan(holdings, workers, ids, some -> Planner.level(some, workers)));
    }

    private static List<Placement> plan(
            List<Holding> holdings,
            List<Term> workers,
            PartitionIds ids,
            Function<List<Holding>, List<Placement>> planner) {
        if (ids.stages().size() > 1 && ids.stages().stream().allMatch(stage -> stage.partitions() >= workers.size())) {
            List<Placement> layout = stageByStage(holdings, ids, planner);
            Profile load = Weights.ofLoad(holdings, Weights.ofSize(holdings), workers.size());
            if (Shares.of(layout, workers, load).beyond(0, MAX_SHARE) == 0) {
                return layout;
            }
        }
        return new Interleaving(ids).plan(holdings, planner);
    }

    private static List<Placement> stageByStage(
            List<Holding> holdings, PartitionIds ids, Function<List<Holding>, List<Placement>> planner) {
        List<Placement> layout = new ArrayList<>();
        for (StageIds stage : ids.stages()) {
            for (Placement placement : planner.apply(stageOf(holdings, stage))) {
                layout.add(new Placement(renumber(placement.range(), stage::idOf), placement.owner()));
            }
        }
        layout.sort(Comparator.comparing(Placement::range));
        return layout;
    }

    /** With its partitions numbered from 0. */
    private static List<Holding> stageOf(List<Holding> holdings, StageIds stage) {
        return holdings.stream()
                .filter(each -> stage.indexOf(each.range().partition()) >= 0)
                .map(each -> each.renumbered(renumber(each.range(), stage::indexOf)))
                .toList();
    }

    private static Range renumber(Range range, IntUnaryOperator numbers) {
        return new Range(numbers.applyAsInt(range.partition()), range.slice());
    }
}
