package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.world.Trace;
import org.junit.jupiter.api.Test;

class LateSeedTest {
    @Test
    void aRangeWithTwoKilobytesOfCacheCatchesUpWithinAMinute() {
        Trace.silence();
        Outcome outcome = new LedgerSimulation(10_611_728).run();

        assertThat(outcome.failure()).isNull();
    }
}
