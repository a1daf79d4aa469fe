package dev.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.oracle.History;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final int METERS = 1000;
    private static final int RATE = 100_000;
    private static final int LANES = 3;

    @Test
    void lanesAddUpToTheRateWhateverTheTraffic() {
        for (String traffic : List.of("uniform", "zipf", "zipf:1.2", "hot")) {
            assertThat(IntStream.of(countsOfOneSecond(traffic, 0)).sum())
                    .as(traffic)
                    .isCloseTo(RATE, withinPercentage(0.1));
        }
    }

    @Test
    void zipfFallsOffWithRankAcrossLanes() {
        int[] counts = countsOfOneSecond("zipf:1", 0);
        assertThat(counts[0])
                .isCloseTo(2 * counts[1], withinPercentage(5))
                .isCloseTo(5 * counts[4], withinPercentage(10));
    }

    @Test
    void hotMetersAreFewAndKeepChanging() {
        assertThat(hotMeters(0)).hasSize(4).isEqualTo(hotMeters(1)).doesNotContainAnyElementsOf(hotMeters(2));
    }

    @Test
    void aLateSenderKeepsTheTimesOfItsSchedule() {
        Feed.Pace pace = Feed.Pace.scheduled(0, _ -> 1000);
        assertThat(LongStream.generate(() -> pace.takeDue(2500)).limit(4))
                .containsExactly(0L, 1000L, 2000L, Feed.Pace.NOT_YET);
    }

    @Test
    void aQuarterHourBeginsWhenAskedAndTheClockNeverGoesBack() {
        MeterClock clock = new MeterClock();
        clock.startAt(5_000_000);
        long before = clock.millisAt(5_000_000);
        clock.beginQuarterHourAt(65_000_000);
        assertThat(clock.millisAt(65_000_000)).isEqualTo(before + History.SLOT_MILLIS);
        clock.beginQuarterHourAt(65_000_000);
        assertThat(clock.millisAt(65_000_000)).isEqualTo(before + History.SLOT_MILLIS);
    }

    private static List<Integer> hotMeters(long second) {
        int[] counts = countsOfOneSecond("hot", second);
        return IntStream.range(0, METERS)
                .filter(meter -> counts[meter] > RATE / 25)
                .boxed()
                .toList();
    }

    private static int[] countsOfOneSecond(String traffic, long second) {
        LoadSpec spec = new LoadSpec(
                1, 1, METERS, 0, false, false, 0, Traffic.parse(traffic), new Shard(0, 1), LANES, Duration.ZERO, false);
        int[] counts = new int[METERS];
        Random random = new Random(1);
        long start = second * 1_000_000;
        for (int lane = 0; lane < LANES; lane++) {
            Shard part = new Shard(lane, LANES);
            int[] meters = IntStream.range(0, METERS)
                    .filter(meter -> part.has(MeterKeys.partition(meter, 8)))
                    .toArray();
            Ledger ledger = new Ledger(meters, 8, spec.history(), new Findings());
            Draw draw = Draw.of(spec, ledger);
            Feed.Pace pace = Feed.Pace.scheduled(start, at -> RATE * draw.share(at));
            LongStream.generate(() -> pace.takeDue(start + 999_999))
                    .takeWhile(at -> at != Feed.Pace.NOT_YET)
                    .forEach(at -> counts[ledger.meter(draw.next(at, random))]++);
        }
        return counts;
    }
}
