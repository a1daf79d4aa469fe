package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.LoadPolicy.Tuning;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.RangeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPolicyTest {
    private final LoadPolicy policy = new LoadPolicy(new LoadPolicy.Limits(2, 10, 100), Duration.ofMinutes(1));
    private long seconds;
    private long arrived;

    @ParameterizedTest
    @CsvSource({
        "NOISE,              1, 200, 230",
        "QUARTER_HOURS,      0, 200, 200",
        "DRIFT,             12, 210, 270",
        "EVENING,            8, 290, 330",
        "STEP,               4, 310, 340",
        "HALF_HOURLY_SURGE,  5, 290, 320",
        "BATCHES,            4, 320, 450",
        "OUTAGE,             4, 200, 500"
    })
    void followsADayWithFewRescales(LoadTrace trace, int mostRescales, int leastPeak, int mostPeak) {
        for (long seed = 1; seed <= 3; seed++) {
            LoadTrace.Day day = trace.follow(Tuning.DEFAULT, seed);

            assertThat(day.rescales()).as("%s", day).isLessThanOrEqualTo(mostRescales);
            assertThat(day.mostWorkers()).as("%s", day).isBetween(leastPeak, mostPeak);
        }
    }

    @Test
    void givesTheEveningsWorkersBackAndIsNeverFarBehind() {
        LoadTrace.Day day = LoadTrace.EVENING.follow(Tuning.DEFAULT, 1);

        assertThat(day.lastWorkers()).isBetween(200, 220);
        assertThat(day.secondsBehind()).isZero();
    }

    @Test
    void wouldFlapWithoutItsMarginsOrItsRegret() {
        assertThat(LoadTrace.NOISE.follow(new Tuning(1, 1, 1, 1), 1).reversals())
                .isGreaterThan(500);
        assertThat(LoadTrace.HALF_HOURLY_SURGE
                        .follow(new Tuning(1.1, 0.85, 20, 20), 1)
                        .reversals())
                .isGreaterThan(80);
    }

    @Test
    void keepsWithinItsBoundsAndAboveAFloor() {
        assertThat(run(61, 5000, 0, 4, 0)).isEqualTo(10);
        assertThat(run(1400, 0, 0, 10, 7)).isEqualTo(7);
        assertThat(run(1, 0, 0, 10, 0)).isEqualTo(2);
    }

    @Test
    void leavesASizeThatSomebodyElseChoseForAWindow() {
        assertThat(run(600, 800, 0, 8, 0)).isEqualTo(8);
        assertThat(run(59, 800, 0, 3, 0)).isEqualTo(3);
        assertThat(run(2, 800, 0, 3, 0)).isEqualTo(8);
    }

    @Test
    void growsToWorkOffABacklogInFiveWindows() {
        assertThat(run(61, 200, 120_000, 2, 0)).isEqualTo(6);
    }

    @Test
    void takesNeitherAMoveNorOneHeldPartitionForLoad() {
        Arrivals arrivals = new Arrivals();
        arrivals.observe(List.of(range(0, 9000, 0), range(1, 500, 0)));
        arrivals.observe(List.of(RangeStatus.waiting(Range.whole(0), new Epoch(9)), range(1, 400, 0)));
        arrivals.observe(List.of(range(0, 9010, 0), range(1, 500, 70), range(2, 7777, 0)));

        assertThat(arrivals.arrived()).isEqualTo(80);
        assertThat(arrivals.backlog()).isZero();
    }

    @Test
    void countsArrivalsAgainAfterTheInputWasCreatedAgain() {
        Arrivals arrivals = new Arrivals();
        arrivals.follow(List.of(InputState.of(new TopicId(1, 1))));
        arrivals.observe(List.of(range(0, 9_000_000, 0)));
        arrivals.follow(List.of(InputState.of(new TopicId(2, 2))));
        arrivals.observe(List.of(range(0, 0, 0)));
        arrivals.observe(List.of(range(0, 50_000, 0)));

        assertThat(arrivals.arrived()).isEqualTo(50_000);
    }

    private int run(int duration, long rate, long backlog, int present, int floor) {
        int advice = present;
        for (long end = seconds + duration; seconds < end; seconds++) {
            long nanos = Duration.ofSeconds(seconds).toNanos();
            arrived += rate;
            policy.observe(nanos, arrived, backlog);
            advice = policy.advise(nanos, present, floor);
        }
        return advice;
    }

    private static RangeStatus range(int partition, long offset, long lag) {
        return new RangeStatus(
                Range.whole(partition),
                new Epoch(1),
                RangeStatus.Phase.SETTLED,
                offset,
                lag,
                Optional.empty(),
                List.of(),
                0,
                0,
                Optional.empty());
    }
}
