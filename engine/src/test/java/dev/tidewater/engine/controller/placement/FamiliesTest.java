package dev.tidewater.engine.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FamiliesTest {
    private PartitionHistory history;
    private PartitionIds ids;
    private List<Holding> holdings;

    @ParameterizedTest
    @CsvSource({
        "40,60,3,1.15",
        "40,60,5,1",
        "40,60,8,1.2",
        "40,60,20,1",
        "40,60,32,2.5",
        "40,60,40,2",
        "40,50,5,1",
        "960,1440,200,1.25",
        "960,1440,320,1.4"
    })
    void aRebalanceHasEachPartitionFetchedByFewWorkers(int homes, int partitions, int workers, double mostReaders) {
        grow(homes, partitions);
        adopt(balanced(workers - 1));
        adopt(balanced(workers));
        List<Placement> plain = balanced(workers);

        List<Placement> gathered = gathered(plain, workers, true);

        assertThat(readersOfAPartition(gathered)).isLessThanOrEqualTo(mostReaders);
    }

    @ParameterizedTest
    @CsvSource({"40,60,5,8", "40,60,8,5", "40,60,5,10", "960,1440,200,320", "960,1440,320,200"})
    void aRescaleKeepsFamiliesTogetherAndMovesNoMoreForThat(int homes, int partitions, int before, int after) {
        grow(homes, partitions);
        adopt(gathered(balanced(before), before, true));
        List<Placement> plain = balanced(after);

        List<Placement> gathered = gathered(plain, after, false);

        assertThat(readersOfAPartition(gathered)).isLessThan(readersOfAPartition(plain));
        assertThat(moved(gathered)).isLessThanOrEqualTo(1.005 * moved(plain));
    }

    @Test
    void aGrowthToAMultipleChangesNoPlan() {
        grow(40, 80);
        adopt(balanced(3));
        List<Placement> plain = balanced(8);

        assertThat(gathered(plain, 8, true)).isSameAs(plain);
    }

    @Test
    void aSecondRebalanceMovesNothing() {
        grow(40, 60);
        adopt(balanced(8));
        adopt(gathered(balanced(8), 8, true));

        assertThat(moved(gathered(balanced(8), 8, true))).isZero();
    }

    private void grow(int homes, int partitions) {
        history = new PartitionHistory(homes, List.of(Growth.proposed(partitions, new Epoch(1))));
        ids = PartitionIds.consecutive(List.of(homes));
        adopt(ids.all()
                .mapToObj(home -> new Placement(Range.whole(home), new Term(1)))
                .toList());
    }

    /** Homes differ in size by up to 4%. */
    private void adopt(List<Placement> layout) {
        double[] bytesPerHash =
                new SplittableRandom(1).doubles(ids.count(), 9.8, 10.2).toArray();
        holdings = layout.stream()
                .map(each -> new Holding(
                        each.range(),
                        Optional.of(each.owner()),
                        List.of(),
                        List.of(),
                        (long) (bytesPerHash[each.range().partition()]
                                * each.range().slice().width()),
                        List.of(new Holding.Copy(each.range().slice(), each.owner()))))
                .toList();
    }

    private List<Placement> balanced(int workers) {
        return StageBalancer.balance(holdings, terms(workers), ids);
    }

    /** It also checks that no key is left out, and that the workers stay as even as they were planned. */
    private List<Placement> gathered(List<Placement> plan, int workers, boolean mayMoveMore) {
        List<Placement> layout = Families.gather(holdings, workers, plan, ids, List.of(history), mayMoveMore);
        assertThat(layout.stream()
                        .mapToLong(each -> each.range().slice().width())
                        .sum())
                .isEqualTo((long) ids.count() * Keys.HASH_LIMIT);
        Profile size = Weights.ofSize(holdings);
        assertThat(Shares.of(layout, terms(workers), size).beyond(0.9, 1.1))
                .isLessThanOrEqualTo(Shares.of(plan, terms(workers), size).beyond(0.92, 1.08));
        return layout;
    }

    private double moved(List<Placement> plan) {
        return Transfer.moved(Planner.placements(holdings), plan, Weights.ofSize(holdings));
    }

    private double readersOfAPartition(List<Placement> layout) {
        return IntStream.range(0, history.partitions())
                .mapToLong(partition -> history.homesReading(partition)
                        .boxed()
                        .flatMap(home ->
                                layout.stream().filter(each -> each.range().partition() == home))
                        .map(Placement::owner)
                        .distinct()
                        .count())
                .average()
                .orElseThrow();
    }

    private static List<Term> terms(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(Term::new).toList();
    }
}
