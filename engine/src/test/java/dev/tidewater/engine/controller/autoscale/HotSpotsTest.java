package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.controller.placement.Planner;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The policy and the real planner in a loop, on 8 workers with 16 partitions and 4,000 keys of 20 events a second. */
class HotSpotsTest {
    private static final int PARTITIONS = 16;
    private static final int KEYS = 4000;
    private static final long USUAL = 20;
    private static final List<Term> WORKERS =
            LongStream.rangeClosed(1, 8).mapToObj(Term::new).toList();

    private final int[] hashes = new Random(1).ints(KEYS, 0, Slice.ALL.until()).toArray();
    private final HotSpots policy = new HotSpots(Duration.ofMinutes(1));
    private List<Placement> layout = IntStream.range(0, PARTITIONS)
            .mapToObj(partition -> new Placement(Range.whole(partition), WORKERS.get(partition % WORKERS.size())))
            .toList();
    private long seconds;

    @Test
    void splitsAHotPartitionOnceAndThenRests() {
        IntToLongFunction rates = key -> key % PARTITIONS == 3 ? 10 * USUAL : USUAL;

        assertThat(run(50, rates)).isZero();
        assertThat(run(86_400, rates)).isOne();
        assertThat(layout).filteredOn(it -> it.range().partition() == 3).hasSizeGreaterThan(2);
        assertThat(busiestShare(rates)).isLessThan(1.15);
    }

    @Test
    void soonGivesUpOnOneHotKey() {
        IntToLongFunction rates = key -> key == 7 ? 40_000 : USUAL;

        assertThat(run(86_400, rates)).isBetween(1, 12);
        assertThat(layout).hasSizeLessThan(40);
    }

    @Test
    void aPlanThatIsNotYetWorthItsBytesKeepsItsEvidence() {
        Map<Term, Long> rates = byWorker(key -> key % PARTITIONS == 3 ? 10 * USUAL : USUAL);
        List<Long> evidenceSeconds = new ArrayList<>();
        for (int second = 0; second <= 100; second++) {
            long nanos = Duration.ofSeconds(second).toNanos();
            if (policy.isDue(nanos, rates)) {
                policy.evidence().values().forEach(time -> evidenceSeconds.add(time.toSeconds()));
                policy.postpone(nanos);
            }
        }

        assertThat(evidenceSeconds).containsExactly(15L, 17L, 20L, 22L, 25L);
    }

    @Test
    void letsAWanderingHotSpotBe() {
        int plans = 0;
        for (int turn = 0; turn < 100; turn++) {
            int hot = turn % PARTITIONS;
            plans += run(40, key -> key % PARTITIONS == hot ? 10 * USUAL : USUAL);
        }
        assertThat(plans).isZero();
    }

    @Test
    void letsANearlyIdleJobBe() {
        assertThat(run(3600, key -> key % PARTITIONS == 3 ? 3 : 0)).isZero();
    }

    /** Returns how many plans were made. */
    private int run(int duration, IntToLongFunction rates) {
        int plans = 0;
        Map<Term, Long> byWorker = byWorker(rates);
        for (long end = seconds + duration; seconds < end; seconds++) {
            if (policy.isDue(Duration.ofSeconds(seconds).toNanos(), byWorker)) {
                layout = Planner.balance(holdings(rates), WORKERS);
                byWorker = byWorker(rates);
                plans++;
            }
        }
        return plans;
    }

    private double busiestShare(IntToLongFunction rates) {
        var figures =
                byWorker(rates).values().stream().mapToLong(Long::longValue).summaryStatistics();
        return figures.getMax() / figures.getAverage();
    }

    private Map<Term, Long> byWorker(IntToLongFunction rates) {
        Map<Term, Long> sums = new TreeMap<>();
        WORKERS.forEach(worker -> sums.put(worker, 0L));
        holdings(rates)
                .forEach(holding -> holding.load()
                        .forEach(rate -> sums.merge(holding.owner().orElseThrow(), rate, Long::sum)));
        return sums;
    }

    private List<Holding> holdings(IntToLongFunction rates) {
        List<Holding> holdings = new ArrayList<>();
        for (Placement placement : layout) {
            Slice slice = placement.range().slice();
            long[] load = new long[LoadBuckets.COUNT];
            long bytes = 0;
            for (int key = placement.range().partition(); key < KEYS; key += PARTITIONS) {
                if (slice.contains(hashes[key])) {
                    load[LoadBuckets.of(slice, hashes[key])] += rates.applyAsLong(key);
                    bytes += 50_000;
                }
            }
            holdings.add(new Holding(
                    placement.range(),
                    Optional.of(placement.owner()),
                    LongStream.of(load).boxed().toList(),
                    bytes));
        }
        return holdings;
    }
}
