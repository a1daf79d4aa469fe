package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.world.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The quick tests' sample of what {@link SimulationTest} searches. */
class FewSeedsTest {
    static final String JOBS = "LEDGER|ALARMS";

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ANY, names = JOBS)
    void theFirstSeedsKeepEveryPromise(SimulatedJob job) {
        assertFirstSeedsPass(job);
    }

    static void assertFirstSeedsPass(SimulatedJob job) {
        Trace.silence();

        assertThat(Campaign.run(job, 1, 2, 2, _ -> {}).failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }
}
