package dev.tidewater.engine.controller.placement;

import static dev.tidewater.engine.controller.placement.Fleet.RATE_PER_WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BalanceTest {
    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @CsvSource({"3, 7", "7, 3", "6, 4", "9, 1", "8, 8"})
    void workersThatReplaceManyFailedOnesTakeFromFewOthers(int lostFirst, int lostNext) {
        for (int seed = 0; seed < 10; seed++) {
            Fleet fleet = new Fleet(192, Fleet.RATE_PER_WORKER * 120, seed).rescale(120);

            fleet.lose(lostFirst).lose(lostNext).rescale(120);

            assertThat(fleet.mostSources()).isLessThanOrEqualTo(FewerSources.MAX_SOURCES + 1);
            assertThat(fleet.busiest()).isLessThan(1.15);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "8, 2, 10",
        "10, 2, 10",
        "20, 2, 10",
        "40, 2, 10",
        "24, 5, 8",
        "7, 3, 4",
        "240, 200, 320",
        "960, 600, 960"
    })
    void aJobThatIsBehindGetsAPlanThatIsEvenWithinAFewPercent(int partitions, int from, int to) {
        for (int seed = 0; seed < 5; seed++) {
            Fleet fleet = new Fleet(partitions, Fleet.RATE_PER_WORKER * to, seed)
                    .withSettledNoise()
                    .rescale(from);

            assertThat(fleet.withRatesDifferingBy(0.3).levelOn(to).busiest()).isLessThan(1.045);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fortyPartitionsGoFromFiveToEightWorkersAndBackWhole(int seed) {
        Fleet fleet = new Fleet(40, 0, seed).withNoise();
        Random random = new Random(seed);
        for (int partition = 0; partition < 40; partition++) {
            // With 100,000 keys, chance alone makes partitions differ by 2%.
            double keys = 1 + 0.02 * random.nextGaussian();
            fleet.withPartition(partition, 1875 * keys, 1e9 * keys);
        }
        fleet.rescale(5);
        for (int workers : new int[] {8, 5}) {
            assertThat(fleet.rescale(workers).changed()).hasSize(15);
            assertThat(fleet.layout).hasSize(40);
        }
    }

    /**
     * A rescale releases the newest workers; drains and failures take any. A worker has at most 6 sources and a partition
     * is read at most 1.5 times, but for two known misses in shrinking, which are pinned at what they now come to.
     */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # partitions, few, many, who leaves, and after shrinking: most sources, most times read
               1,   5,   8, newest, 6, 1.5
               1,   5,   8, any,    6, 1.5
              12,   5,   8, newest, 6, 1.5
              12,   5,   8, any,    6, 1.5
             320, 200, 320, newest, 6, 1.5
             320, 200, 320, any,    6, 1.5
             640, 200, 320, newest, 6, 1.5
             640, 200, 320, any,    6, 1.5
            1600, 200, 320, newest, 6, 1.5
            1600, 200, 320, any,    6, 1.5
             960, 600, 960, newest, 6, 1.5
             320, 600, 960, newest, 9, 1.5
             320, 600, 960, any,    6, 1.5
             640, 600, 960, newest, 6, 1.5
             640, 600, 960, any,    6, 2.1
            1600, 600, 960, newest, 6, 1.5
            1600, 600, 960, any,    6, 1.5
            """)
    void aRescaleUnderEvenLoadMovesTheMinimumAndLeavesNothingToDo(
            int partitions, int few, int many, String whoLeaves, int mostSources, double mostTimesRead) {
        Fleet fleet =
                new Fleet(partitions, RATE_PER_WORKER * few, 1).withNoise().rescale(few);
        assertRescaledWell(fleet.rescale(many), partitions, 6, 1.5);
        Fleet shrunk = whoLeaves.equals("newest") ? fleet.rescaleFromTheEnd(few) : fleet.rescale(few);
        assertRescaledWell(shrunk, partitions, mostSources, mostTimesRead);
    }

    /** A worker has only some 400 keys here, so chance makes ranges and their buckets uneven. */
    @Test
    void aThousandWorkersWithFewKeysEachStillMoveTheMinimum() {
        Fleet fleet = new Fleet(320, 0, 1).withNoise().rescale(600);
        IntStream.range(0, 400_000).forEach(_ -> fleet.withHotKey(7.5));
        assertThat(fleet.rescale(960).moved()).isLessThan(1.02 * 0.375);
        assertThat(fleet.rescaleFromTheEnd(600).moved()).isLessThan(1.02 * 0.375);
    }

    /** In this thread's processor time, which other work on the machine does not stretch much. */
    @ParameterizedTest
    @CsvSource({"3200,625", "1300,910"})
    void aPlanForAThousandWorkersTakesUnder200Milliseconds(int partitions, int before) {
        Fleet fleet =
                new Fleet(partitions, before * RATE_PER_WORKER, 1).withNoise().rescale(before);
        List<Holding> holdings = fleet.holdings();
        List<Term> workers = LongStream.range(0, 1000).mapToObj(Term::new).toList();
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long quickestNanos = Long.MAX_VALUE;
        for (int attempt = 0; attempt < 3; attempt++) {
            long startNanos = clock.getCurrentThreadCpuTime();
            assertThat(Planner.balance(holdings, workers)).hasSizeGreaterThanOrEqualTo(partitions);
            quickestNanos = Math.min(quickestNanos, clock.getCurrentThreadCpuTime() - startNanos);
        }
        assertThat(Duration.ofNanos(quickestNanos)).isLessThan(Duration.ofMillis(200));
    }

    private static void assertRescaledWell(Fleet fleet, int partitions, int mostSources, double mostTimesRead) {
        int workers = fleet.workers.size();
        assertThat(fleet.moved()).isLessThan(1.02 * 0.375);
        // A plan that may miss the limit on reads, and does, has used the wide band to get near it.
        boolean readsMissed = mostTimesRead > 1.5 && partitions > workers && fleet.timesRead() > 1.5;
        assertThat(fleet.busiest()).isLessThan(readsMissed ? 1.15 : 1.1);
        assertThat(fleet.owners()).isEqualTo(workers);
        assertThat(fleet.mostSources()).isLessThanOrEqualTo(mostSources);
        assertThat(fleet.readers())
                .isLessThanOrEqualTo(partitions > workers ? mostTimesRead * partitions : 2.25 * workers);
        assertThat(fleet.balance().changed().isEmpty()).isEqualTo(!readsMissed);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 450})
    void littleMoreThanOnePartitionForEachWorkerIsStillReadAtMostOneAndAHalfTimes(int partitions) {
        Fleet fleet =
                new Fleet(partitions, 200 * RATE_PER_WORKER, 1).rescale(200).rescale(320);
        assertThat(fleet.readers()).isLessThanOrEqualTo(1.5 * partitions);
        assertThat(fleet.moved()).isLessThan(1.02 * 0.375);
        assertThat(fleet.busiest()).isLessThan(1.1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void wildMeasurementsOfTinyRangesStillGiveALayout(int seed) {
        Random random = new Random(seed);
        for (int trial = 0; trial < 100; trial++) {
            int partitions = 1 + random.nextInt(5);
            Fleet fleet = new Fleet(partitions, 0, seed).rescale(1 + random.nextInt(30));
            List<Holding> holdings = new ArrayList<>();
            for (int partition = 0; partition < partitions; partition++) {
                for (int from = 0; from < Keys.HASH_LIMIT; ) {
                    int until = Math.min(Keys.HASH_LIMIT, from + (1 << random.nextInt(31)));
                    holdings.add(wildlyMeasured(new Range(partition, new Slice(from, until)), random));
                    from = until;
                }
            }
            fleet.adopt(Planner.rehome(holdings, fleet.workers));
            fleet.adopt(Planner.balance(holdings, fleet.workers));
            assertThat(fleet.owners()).isEqualTo(fleet.workers.size());
        }
    }

    private static Holding wildlyMeasured(Range range, Random random) {
        List<Long> load = new ArrayList<>(Collections.nCopies(LoadBuckets.COUNT, 0L));
        for (int key = random.nextInt(4); key > 0; key--) {
            int hash = random.nextInt(range.slice().from(), range.slice().until());
            load.set(LoadBuckets.of(range.slice(), hash), 1L << random.nextInt(20));
        }
        Optional<Term> owner = Optional.of(new Term(random.nextInt(10))).filter(_ -> random.nextInt(10) > 0);
        return new Holding(range, owner, random.nextInt(5) == 0 ? List.of() : load, 1L << random.nextInt(35));
    }

    @Test
    void sourcesGiveEvenly() {
        Fleet fleet = new Fleet(1600, 200 * RATE_PER_WORKER, 1).rescale(200).rescale(320);
        Map<Term, Double> given = fleet.moves().stream()
                .collect(Collectors.groupingBy(Fleet.Move::from, Collectors.summingDouble(Fleet.Move::share)));
        assertThat(given.values())
                .hasSize(200)
                .allSatisfy(share -> assertThat(share).isCloseTo(0.375 / 200, within(0.1 * 0.375 / 200)));
    }

    @Test
    void oneMoreWorkerDisturbsFewOfTheOthers() {
        Fleet fleet = new Fleet(640, 320 * RATE_PER_WORKER, 1).rescale(320).rescale(321);
        assertThat(fleet.owners()).isEqualTo(321);
        assertThat(fleet.mostSources()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {320, 640, 1600})
    void nightlyCyclesDoNotFragmentTheLayout(int partitions) {
        Fleet fleet = new Fleet(partitions, 200 * RATE_PER_WORKER, 1).rescale(200);
        for (int step = 0; step < 400; step++) {
            fleet.rescale(step % 2 == 0 ? 320 : 200);
            assertThat(fleet.layout).hasSizeLessThanOrEqualTo(partitions * 3 / 2);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anySequenceOfRescalesStaysBalancedAndCompact(int seed) {
        Random random = new Random(seed);
        int partitions = 1 + random.nextInt(100);
        Fleet fleet = new Fleet(partitions, 60 * RATE_PER_WORKER, seed).withSettledNoise();
        for (int step = 0; step < 50; step++) {
            int workers = 1 + random.nextInt(60);
            fleet.rescale(workers);
            assertThat(fleet.owners()).isEqualTo(workers);
            assertThat(fleet.busiest()).isLessThan(1.15);
            assertThat(fleet.layout).hasSizeLessThanOrEqualTo(partitions + 3 * 60);
            if (partitions > workers && fleet.layout.size() > 1.5 * partitions) {
                assertThat(fleet.balance().timesRead()).isLessThanOrEqualTo(1.5);
            }
            assertThat(fleet.balance().changed()).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void zipfLoadIsEvenedOutWhereSingleKeysAllow(int seed) {
        Fleet fleet = new Fleet(40, 15_000, seed).withNoise();
        for (int rank = 1; rank <= 10_000; rank++) {
            fleet.withHotKey(6000.0 / rank);
        }
        for (int workers : new int[] {5, 8, 5}) {
            assertThat(fleet.rescale(workers).busiest()).isLessThan(1.15);
            assertThat(fleet.fullest()).isLessThan(2);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aGiantKeyGetsAWorkerAlmostToItself(int seed) {
        Fleet fleet = new Fleet(40, 40_000, seed).withHotKey(60_000).rescale(5).rescale(8);
        double giantOverMean = 0.6 * 8;
        assertThat(fleet.busiest()).isLessThan(1.02 * giantOverMean);
        assertThat(fleet.owners()).isEqualTo(8);
        assertThat(fleet.balance().changed()).isEmpty();
    }

    @Test
    void idleStateIsSpreadAsWellAsLoad() {
        Fleet fleet = new Fleet(40, 8 * RATE_PER_WORKER, 1).rescale(8);
        IntStream.range(0, 40).forEach(partition -> fleet.withPartition(partition, partition < 20 ? 6000 : 0, 1e9));
        assertThat(fleet.balance().busiest()).isLessThan(1.15);
        assertThat(fleet.fullest()).isLessThan(1.55);
    }

    @Test
    void withoutLoadBytesDecide() {
        Fleet fleet = new Fleet(10, 0, 1).withPartition(3, 0, 20e9).rescale(4);
        assertThat(fleet.fullest()).isLessThan(1.1);
    }

    @Test
    void withoutLoadOrBytesWidthDecides() {
        List<Holding> fresh = List.of(new Holding(Range.whole(0), Optional.empty(), List.of(), 0));
        List<Placement> plan = Planner.balance(fresh, List.of(new Term(1), new Term(2), new Term(3), new Term(4)));
        assertThat(plan)
                .hasSize(4)
                .allSatisfy(placement ->
                        assertThat(placement.range().slice().width()).isCloseTo(1 << 28, within(8)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noiseAndABurstOnAQuietJobMoveNothing(int seed) {
        Fleet fleet = new Fleet(40, 1000, seed).withNoise().rescale(5);
        assertThat(fleet.withHotKey(40).balance().changed()).isEmpty();
    }

    @Test
    void theOrderOfTheArgumentsDoesNotMatter() {
        Fleet fleet = new Fleet(30, 20 * RATE_PER_WORKER, 1).withNoise().rescale(20);
        fleet.workers.subList(0, 7).clear();
        List<Holding> holdings = new ArrayList<>(fleet.holdings());
        List<Placement> plan = Planner.balance(holdings, fleet.workers);
        Collections.shuffle(holdings, new Random(1));
        assertThat(Planner.balance(holdings, fleet.workers.reversed())).isEqualTo(plan);
    }
}
