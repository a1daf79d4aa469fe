package dev.tidewater.engine.controller.placement;

import static dev.tidewater.engine.controller.placement.Fleet.RATE_PER_WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private static final Term A = new Term(1);
    private static final Term B = new Term(2);
    private static final Term C = new Term(3);
    private static final int END = Keys.HASH_LIMIT;
    private static final int BUCKET = END / LoadBuckets.COUNT;

    /** Four takers of one partition in five would have the input read 1.6 times. */
    @ParameterizedTest
    @CsvSource({"40,5,4", "5,5,3", "1,3,2", "640,320,10"})
    void failoverSpreadsTheDeadWorkersRangesAndTouchesNoOther(int partitions, int workers, int takers) {
        Fleet fleet = new Fleet(partitions, workers * RATE_PER_WORKER, 1).rescale(workers);
        Term dead = fleet.workers.removeFirst();
        fleet.adopt(Planner.rehome(fleet.holdings(), fleet.workers));
        assertThat(fleet.layout)
                .containsAll(fleet.previous.stream()
                        .filter(placement -> !placement.owner().equals(dead))
                        .toList());
        assertThat(fleet.moves().stream().map(Fleet.Move::to).distinct()).hasSizeBetween(takers, 2 * takers);
        assertThat(fleet.busiest()).isLessThan(1.1);
    }

    @Test
    void aSpareTakesTheDeadWorkersPlace() {
        Fleet fleet = new Fleet(40, 5 * RATE_PER_WORKER, 1).rescale(5);
        Term spare = new Term(99);
        fleet.workers.set(2, spare);
        fleet.adopt(Planner.rehome(fleet.holdings(), fleet.workers));
        assertThat(fleet.changed()).hasSize(8).extracting(Placement::owner).containsOnly(spare);
    }

    @Test
    void aWorkerThatIsBackGetsTheKeysOnItsDiskAndNoOthersHoweverUnevenTheLoad() {
        Slice front = new Slice(0, END / 2);
        Holding partlyAtHome = new Holding(
                Range.whole(2), Optional.of(B), List.of(), List.of(), 1000, List.of(new Holding.Copy(front, C)));
        List<Holding> holdings = List.of(evenlyLoaded(0, A, 90_000), evenlyLoaded(1, A, 90_000), partlyAtHome);

        assertThat(Planner.sendHome(holdings, List.of(A, B, C), Set.of(C)))
                .containsExactly(
                        new Placement(Range.whole(0), A),
                        new Placement(Range.whole(1), A),
                        new Placement(new Range(2, front), C),
                        new Placement(new Range(2, new Slice(END / 2, END)), B));
    }

    @Test
    void aSplitHalvesTheLoadAndGivesAPartToTheLeastLoadedWorker() {
        List<Long> load = new ArrayList<>(Collections.nCopies(LoadBuckets.COUNT, 1000L));
        Collections.fill(load.subList(0, 8), 3000L);
        List<Holding> holdings = List.of(
                new Holding(Range.whole(0), Optional.of(A), load, 0), evenlyLoaded(1, B, 900), evenlyLoaded(2, C, 100));
        List<Placement> plan = Planner.split(holdings, List.of(A, B, C), Range.whole(0));
        assertThat(plan).extracting(Placement::owner).containsExactly(C, A, B, C);
        assertThat(plan.getFirst().range().slice().until()).isCloseTo(8 * BUCKET, within(BUCKET / 100));
    }

    @Test
    void aSplitGoesAroundAHotKeyAtEitherEnd() {
        for (int hot : new int[] {0, LoadBuckets.COUNT - 1}) {
            List<Long> load = new ArrayList<>(Collections.nCopies(LoadBuckets.COUNT, 0L));
            load.set(hot, 5000L);
            List<Holding> holdings = List.of(new Holding(Range.whole(0), Optional.of(A), load, 0));
            assertThat(Planner.split(holdings, List.of(A, B), Range.whole(0)))
                    .hasSize(2)
                    .contains(new Placement(range(hot * BUCKET, (hot + 1) * BUCKET), B));
        }
    }

    @Test
    void aLoneWorkerKeepsBothHalvesOfAnIdleRange() {
        List<Placement> plan = Planner.split(List.of(held(0, END, A, 0)), List.of(A), Range.whole(0));
        assertThat(plan).extracting(Placement::owner).containsExactly(A, A);
        assertThat(plan.getFirst().range().slice().until()).isCloseTo(END / 2, within(1));
    }

    @Test
    void impossibleRequestsAreRefusedWithTheReason() {
        List<Holding> holdings = List.of(held(0, 1, A, 0), held(1, END, A, 0));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Planner.split(holdings, List.of(A), range(0, 1)))
                .withMessageContaining("one hash wide");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Planner.split(holdings, List.of(A), Range.whole(0)))
                .withMessageContaining("no range p0");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Planner.merge(holdings, OptionalInt.of(4)))
                .withMessageContaining("no partition 4");
    }

    @Test
    void aPartitionIsMergedWhereMostOfItsBytesAre() {
        List<Holding> holdings = List.of(held(0, 10, A, 4), held(10, 20, B, 6), held(20, END, A, 3));
        assertThat(Planner.merge(holdings, OptionalInt.of(0))).containsExactly(new Placement(Range.whole(0), A));
    }

    @Test
    void neighboursOnOneWorkerAreJoinedByAMergeButNotByABalanceThatMovesNeither() {
        List<Holding> holdings = List.of(held(0, 10, A, 0), held(10, END / 2, A, 0), held(END / 2, END, B, 0));
        assertThat(Planner.merge(holdings, OptionalInt.empty()))
                .containsExactly(new Placement(range(0, END / 2), A), new Placement(range(END / 2, END), B));
        assertThat(Planner.balance(holdings, List.of(A, B))).hasSize(3);
        assertThat(Planner.balance(holdings, List.of(A))).containsExactly(new Placement(Range.whole(0), A));
    }

    private static Holding evenlyLoaded(int partition, Term owner, long rate) {
        return new Holding(Range.whole(partition), Optional.of(owner), Collections.nCopies(LoadBuckets.COUNT, rate), 0);
    }

    private static Holding held(int from, int until, Term owner, long bytes) {
        return new Holding(range(from, until), Optional.of(owner), List.of(), bytes);
    }

    private static Range range(int from, int until) {
        return new Range(0, new Slice(from, until));
    }
}
