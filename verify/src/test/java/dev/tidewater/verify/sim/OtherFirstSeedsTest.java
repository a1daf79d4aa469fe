package dev.tidewater.verify.sim;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The workloads that the quick tests have no time for, so that each is run even if no search names it. */
class OtherFirstSeedsTest {
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = FewSeedsTest.JOBS)
    void theFirstSeedsKeepEveryPromise(SimulatedJob job) {
        FewSeedsTest.assertFirstSeedsPass(job);
    }
}
