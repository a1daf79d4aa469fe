package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.verify.sim.twins.Disturbance;
import dev.tidewater.verify.sim.twins.Recipe;
import dev.tidewater.verify.sim.twins.Step;
import dev.tidewater.verify.sim.twins.Trait;
import dev.tidewater.verify.sim.twins.TwinSituation;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Trace;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class TwinsSimulationTest {
    private static final int SEEDS_TO_SHOW_A_BUG = 96;

    @BeforeAll
    static void silenceTheEngine() {
        Trace.silence();
    }

    @Test
    void aDisturbedJobGivesTheAnswersOfItsTwinAndOfABatch() {
        Campaign campaign = Campaign.run(
                SimulatedJob.TWINS, 1, Recipe.ROUND, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(Stream.<Enum<?>[]>of(Step.values(), Trait.values(), Disturbance.values(), TwinSituation.values())
                        .flatMap(Stream::of)
                        .filter(mark -> campaign.coverage().count(mark) == 0))
                .as("what no seed has reached")
                .allMatch(TwinsSimulationTest::isKeptOutByAnOpenBug);
        assertThat(campaign.coverage().count(Situation.FEATURE_LEVEL_RAISED_MIDWAY))
                .isPositive();
    }

    /** A timer can go wrong in more ways than one seed of a round shows. */
    @Test
    void aTimersLookupSeesTheRowsOfCalm() {
        Campaign campaign = Campaign.run(
                seed -> new TwinsSimulation(seed, Trait.LOOKUP_BY_A_TIMER),
                113,
                16,
                Runtime.getRuntime().availableProcessors(),
                _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void deadlinesKeepTheirPlaceAmongTheRecordsThroughLongHolds() {
        Campaign campaign = Campaign.run(
                SimulatedJob.TIMER_TWINS, 1, 16, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @TestFactory
    Stream<DynamicTest> eachExemptTraitStillMeetsItsBug() {
        Map<Trait, Optional<Throwable>> failures = Stream.of(Trait.values())
                .parallel()
                .filter(Trait::isExempt)
                .collect(Collectors.toMap(trait -> trait, TwinsSimulationTest::firstFailureOf));

        return failures.entrySet().stream()
                .map(entry -> DynamicTest.dynamicTest(
                        entry.getKey().name(),
                        () -> KnownBug.expectFailure(
                                entry.getKey().openBug().orElseThrow(),
                                "P9: ",
                                () -> assertThat(entry.getValue().map(Throwable::toString))
                                        .isEmpty())));
    }

    private static Optional<Throwable> firstFailureOf(Trait trait) {
        return LongStream.rangeClosed(1, SEEDS_TO_SHOW_A_BUG)
                .mapToObj(seed -> new TwinsSimulation(seed, trait).run().failure())
                .filter(Objects::nonNull)
                .findFirst();
    }

    private static boolean isKeptOutByAnOpenBug(Enum<?> mark) {
        Enum<?> needed = mark == Step.WATCHDOG ? Trait.TIMERS_IN_PROCESSING_TIME : mark;
        return needed instanceof Trait trait && trait.isExempt();
    }
}
