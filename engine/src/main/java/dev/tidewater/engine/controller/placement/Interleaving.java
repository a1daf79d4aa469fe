package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.StageIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Has the planner see the stages' partitions in turns. It weighs all events alike and keeps partitions with neighbouring
 * numbers together, so it would give a whole stage to one worker. But one stage's events may cost many times another's,
 * and that worker would then hold up the job while the rest stood idle.
 */
public final class Interleaving {
    /** @param progress how far through its stage's partitions it is, from 0 to 1 */
    private record Turn(int partition, double progress) {}

    private final int[] partitionsByTurn;
    private final int[] turnsByPartition;

    public Interleaving(PartitionIds ids) {
        List<Turn> turns = new ArrayList<>();
        for (StageIds stage : ids.stages()) {
            for (int index = 0; index < stage.partitions(); index++) {
                turns.add(new Turn(stage.idOf(index), (index + 0.5) / stage.partitions()));
            }
        }
        turns.sort(Comparator.comparingDouble(Turn::progress));
        partitionsByTurn = turns.stream().mapToInt(Turn::partition).toArray();
        turnsByPartition = new int[ids.count()];
        for (int turn = 0; turn < turns.size(); turn++) {
            turnsByPartition[partitionsByTurn[turn]] = turn;
        }
    }

    /** Returns what the planner makes of the holdings, sorted by range. For a job of one stage this changes nothing. */
    public List<Placement> plan(List<Holding> holdings, Function<List<Holding>, List<Placement>> planner) {
        List<Holding> inTurns = holdings.stream()
                .map(each -> each.renumbered(renumber(each.range(), turnsByPartition)))
                .toList();
        return planner.apply(inTurns).stream()
                .map(each -> new Placement(renumber(each.range(), partitionsByTurn), each.owner()))
                .sorted(Comparator.comparing(Placement::range))
                .toList();
    }

    private static Range renumber(Range range, int[] numbers) {
        return new Range(numbers[range.partition()], range.slice());
    }
}
