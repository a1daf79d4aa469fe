package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.autoscale.LoadPolicy.Limits;
import dev.tidewater.engine.controller.autoscale.LoadPolicy.Tuning;
import dev.tidewater.engine.controller.autoscale.Workload.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LoadPolicyTest {
    private LoadPolicy policy = policyOf(new Limits(2, 100));
    private final List<Integer> sizes = new ArrayList<>(List.of(10));
    private long seconds;
    private int floor;
    private int machines = Integer.MAX_VALUE;

    @Test
    void followsAnEveningAnOutageAndASlowReleaseWithinAMinuteAndCheaply() {
        for (long seed = 1; seed <= 3; seed++) {
            LoadTrace.Day day = LoadTrace.BAD_DAY.follow(Tuning.DEFAULT, seed);

            assertThat(day.longestShortfall()).as("%s", day).isLessThan(60);
            assertThat(day.cost()).as("%s", day).isLessThan(1.3);
            assertThat(day.harmfulShrinks()).as("%s", day).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "NOISE,              0, 40, 40",
        "QUARTER_HOURS,      6, 40, 64",
        "DRIFT,             12, 42, 54",
        "EVENING,            8, 58, 66",
        "STEP,               4, 62, 74",
        "HALF_HOURLY_SURGE, 12, 58, 70",
        "BATCHES,           16, 64, 105",
        "HELD_BACK,          4, 40, 200"
    })
    void followsADayWithFewRescales(LoadTrace trace, int mostRescales, int leastPeak, int mostPeak) {
        for (long seed = 1; seed <= 3; seed++) {
            LoadTrace.Day day = trace.follow(Tuning.DEFAULT, seed);

            assertThat(day.rescales()).as("%s", day).isLessThanOrEqualTo(mostRescales);
            assertThat(day.mostWorkers()).as("%s", day).isBetween(leastPeak, mostPeak);
            assertThat(day.longestShortfall()).as("%s", day).isLessThan(60);
            assertThat(day.harmfulShrinks()).as("%s", day).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"QUARTER_HOURS, 0", "HALF_HOURLY_SURGE, 5", "BATCHES, 4"})
    void andWithAsFewAsBeforeIfTheLoadComesInBursts(LoadTrace trace, int mostRescales) {
        int rescales = LongStream.rangeClosed(1, 3)
                .mapToInt(seed -> trace.follow(Tuning.DEFAULT, seed).rescales())
                .max()
                .orElseThrow();

        KnownBug.expectFailure(
                "AF1",
                "rescales a day",
                () -> assertThat(rescales).as("rescales a day").isLessThanOrEqualTo(mostRescales));
    }

    @Test
    void givesTheEveningsWorkersBackAndIsNeverFarBehind() {
        LoadTrace.Day day = LoadTrace.EVENING.follow(Tuning.DEFAULT, 1);

        assertThat(day.lastWorkers()).isBetween(40, 44);
        assertThat(day.secondsBehind()).isZero();
    }

    @Test
    void wouldFlapWithoutItsMarginsOrItsRegret() {
        assertThat(LoadTrace.NOISE.follow(new Tuning(1, 1, 1, 1), 1).reversals())
                .isGreaterThan(250);
        assertThat(LoadTrace.HALF_HOURLY_SURGE
                        .follow(new Tuning(1.1, 0.85, 5, 5), 1)
                        .reversals())
                .isGreaterThan(80);
    }

    @Test
    void keepsWithinItsBoundsAndAboveAFloor() {
        assertThat(run(61, _ -> keepingUp(500))).isEqualTo(100);
        floor = 7;
        assertThat(run(3600, _ -> keepingUp(0))).isEqualTo(7);
        floor = 0;
        assertThat(run(1200, _ -> keepingUp(0))).isEqualTo(2);
    }

    @Test
    void leavesASizeThatSomebodyElseChoseForAWindow() {
        assertThat(run(600, _ -> keepingUp(6.9))).isEqualTo(10);
        sizes.add(3);
        assertThat(run(59, _ -> keepingUp(6.9))).isEqualTo(3);
        assertThat(run(2, _ -> keepingUp(6.9))).isEqualTo(10);
    }

    @Test
    void growsToWorkOffABacklogInFiveWindows() {
        assertThat(run(61, _ -> new Workload(7, 3000, 0, 10, 1, Condition.BEHIND)))
                .isEqualTo(17);
    }

    @Test
    void aStatedRateOnlyAddsWorkers() {
        policy = policyOf(new Limits(2, 100, 100));

        assertThat(run(61, _ -> new Workload(1, 0, 2000, 1, 0, Condition.KEEPING_UP)))
                .isEqualTo(20);
        assertThat(run(61, _ -> new Workload(20.9, 0, 2000, 20, 0, Condition.KEEPING_UP)))
                .isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource(names = "KEEPING_UP", mode = EnumSource.Mode.EXCLUDE)
    void shrinksOnlyAJobThatIsSeenToKeepUp(Condition condition) {
        assertThat(run(7200, _ -> new Workload(0, 0, 0, 0, 0, condition))).isEqualTo(10);
    }

    @Test
    void aBlockedJobKeepsItsWorkersButStopsAskingForThoseThatHaveNotCome() {
        machines = 12;
        assertThat(run(61, _ -> new Workload(7, 3000, 0, 10, 1, Condition.BEHIND)))
                .isEqualTo(17);
        assertThat(run(600, _ -> new Workload(10, 0, 0, 10, 0, Condition.BEHIND)))
                .as("while the other ranges need more")
                .isEqualTo(17);
        assertThat(run(600, _ -> new Workload(0, 0, 0, 0, 0, Condition.BLIND))).isEqualTo(17);

        assertThat(run(66, _ -> new Workload(0, 0, 0, 0, 0, Condition.BEHIND))).isEqualTo(12);

        machines = 8;
        assertThat(run(600, _ -> new Workload(0, 0, 0, 0, 0, Condition.BEHIND)))
                .as("since those that have failed are still wanted")
                .isEqualTo(12);
    }

    @Test
    void aNewLeaderStillWantsTheWorkersOfABlockedJobThatFailedBeforeItsTime() {
        machines = 3;

        assertThat(run(600, _ -> new Workload(0, 0, 0, 0, 0, Condition.BEHIND))).isEqualTo(10);
    }

    @Test
    void afterAnOutageTheCalmBeginsWhenSendersHaveHadTimeToComeBack() {
        run(1800, _ -> new Workload(0, 0, 0, 0, 0, Condition.BLIND));

        assertThat(run(45 + 298, _ -> keepingUp(0))).isEqualTo(10);
        assertThat(run(3, _ -> keepingUp(0))).isEqualTo(5);
    }

    /** Each worker can make only so many calls to a service, and is 5% busy when it does. */
    @Test
    void growsForWorkersThatAreFullOfWaitingAndComesDownInSmallSteps() {
        IntFunction<Workload> waiting =
                size -> size < 25 ? new Workload(1.25, 10, 0, 0.05 * size, 0.05, Condition.BEHIND) : keepingUp(1.25);

        assertThat(run(240, waiting)).isBetween(25, 40);
        sizes.subList(0, sizes.size() - 1).clear();
        run(LoadTrace.DAY, waiting);

        assertThat(sizes).allMatch(size -> size >= 20 && size <= 42);
        assertThat(sizes.stream().filter(size -> size < 25)).hasSizeLessThan(8);
    }

    @Test
    void stopsGrowingWhenThatGainsNothingAndGivesTheWorkersBackAfterwards() {
        assertThat(run(3600, size -> new Workload(7, 5, 0, 0.5, 0.5 / size, Condition.BEHIND)))
                .isEqualTo(20);

        assertThat(run(3600, _ -> keepingUp(7))).isBetween(10, 11);
    }

    private static LoadPolicy policyOf(Limits limits) {
        return new LoadPolicy(limits, Duration.ofMinutes(1), Duration.ofSeconds(45));
    }

    private static Workload keepingUp(double work) {
        return new Workload(work, 0, 0, work, 0, Condition.KEEPING_UP);
    }

    /** Follows the policy's advice, and returns the last. */
    private int run(int duration, IntFunction<Workload> bySize) {
        for (long end = seconds + duration; seconds < end; seconds++) {
            long nanos = Duration.ofSeconds(seconds).toNanos();
            policy.observe(nanos, bySize.apply(sizes.getLast()));
            int advice = policy.advise(nanos, sizes.getLast(), Math.min(sizes.getLast(), machines), floor);
            if (advice != sizes.getLast()) {
                sizes.add(advice);
            }
        }
        return sizes.getLast();
    }
}
