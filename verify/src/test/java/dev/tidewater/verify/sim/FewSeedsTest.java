package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.world.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The quick tests' sample of what {@link SimulationTest} searches. */
class FewSeedsTest {
    @ParameterizedTest
    @EnumSource
    void theFirstSeedsKeepEveryPromise(SimulatedJob job) {
        Trace.silence();

        assertThat(Campaign.run(job, 1, 2, 2, _ -> {}).failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }
}
