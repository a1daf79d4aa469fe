package dev.tidewater.engine.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A job of two stages: a busy one without state, and then a quieter one with all of it. */
class StageBalancerTest {
    private static final int PARTITIONS = 40;
    private static final PartitionIds IDS = PartitionIds.consecutive(List.of(PARTITIONS, PARTITIONS));

    @Test
    void twoWorkersBothStartWithSomeOfEachStage() {
        List<Holding> unowned = IntStream.range(0, 2 * PARTITIONS)
                .mapToObj(partition -> new Holding(Range.whole(partition), Optional.empty(), List.of(), 0))
                .toList();

        assertEven(StageBalancer.balance(unowned, workers(2), IDS), 2);
    }

    @Test
    void aStageWhoseIdsAreNotConsecutiveIsSharedEvenly() {
        PartitionIds ids = new PartitionIds(List.of(6, 4), List.of(List.of(6, 7, 8, 9), List.of()));
        List<Holding> unowned = IntStream.range(0, ids.count())
                .mapToObj(partition -> new Holding(Range.whole(partition), Optional.empty(), List.of(), 0))
                .toList();

        List<Placement> placements = StageBalancer.balance(unowned, workers(2), ids);

        assertThat(placements)
                .map(Placement::range)
                .isEqualTo(unowned.stream().map(Holding::range).toList());
        assertThat(placements)
                .filteredOn(each -> each.owner().equals(workers(2).getFirst()))
                .map(each -> ids.stageOf(each.range().partition()))
                .containsExactlyInAnyOrder(0, 0, 0, 1, 1);
    }

    @Test
    void newWorkersGetTheirShareOfTheState() {
        assertEven(StageBalancer.balance(onFiveWorkers(), workers(8), IDS), 8);
    }

    @Test
    void aWorkerWithAGiantKeyIsSparedTheOtherStage() {
        List<Holding> holdings = new ArrayList<>(onFiveWorkers());
        List<Long> spike = new ArrayList<>(Collections.nCopies(LoadBuckets.COUNT, 10L));
        spike.set(0, 100_000L);
        holdings.set(PARTITIONS, new Holding(Range.whole(PARTITIONS), Optional.of(new Term(1)), spike, 1 << 20));

        List<Placement> layout = StageBalancer.balance(holdings, workers(5), IDS);

        Term busy = layout.stream()
                .filter(each -> each.range().partition() == PARTITIONS)
                .findFirst()
                .orElseThrow()
                .owner();
        assertThat(partitionsOf(layout, busy, 0)).isLessThan(PARTITIONS / 5.0 / 2);
    }

    @Test
    void aKeyGetsARangeOfItsOwnOnlyIfItIsHotForAWholeWorker() {
        assertThat(withHotKeyOf(30_000)).anyMatch(each -> each.range().slice().width() == 1);
        assertThat(withHotKeyOf(2000)).noneMatch(each -> each.range().slice().width() == 1);
    }

    @Test
    void stagesWithFewPartitionsAreNotCutForEveryWorker() {
        assertThat(StageBalancer.balance(onFiveWorkers(), workers(80), IDS)).hasSizeLessThan(2 * 80);
    }

    private static List<Placement> withHotKeyOf(long load) {
        List<Holding> holdings = new ArrayList<>(onFiveWorkers());
        Holding plain = holdings.get(PARTITIONS);
        List<Holding.HotKey> hot = List.of(new Holding.HotKey(new Slice(1000, 1001), load));
        holdings.set(
                PARTITIONS, new Holding(plain.range(), plain.owner(), plain.load(), hot, plain.bytes(), List.of()));
        return StageBalancer.balance(holdings, workers(5), IDS);
    }

    private static List<Holding> onFiveWorkers() {
        return IntStream.range(0, 2 * PARTITIONS)
                .mapToObj(partition -> new Holding(
                        Range.whole(partition),
                        Optional.of(new Term(1 + partition % 5)),
                        Collections.nCopies(LoadBuckets.COUNT, partition < PARTITIONS ? 40L : 10L),
                        partition < PARTITIONS ? 0 : 1 << 20))
                .toList();
    }

    private static List<Term> workers(int count) {
        return LongStream.rangeClosed(1, count).mapToObj(Term::new).toList();
    }

    private static void assertEven(List<Placement> layout, int workers) {
        double share = (double) PARTITIONS / workers;
        for (Term worker : workers(workers)) {
            assertThat(partitionsOf(layout, worker, 0)).isBetween(0.7 * share, 1.2 * share);
            assertThat(partitionsOf(layout, worker, 1)).isBetween(0.7 * share, 1.2 * share);
        }
    }

    private static double partitionsOf(List<Placement> layout, Term worker, int stage) {
        return layout.stream()
                .filter(each -> each.owner().equals(worker) && each.range().partition() / PARTITIONS == stage)
                .mapToDouble(each -> (double) each.range().slice().width() / Keys.HASH_LIMIT)
                .sum();
    }
}
