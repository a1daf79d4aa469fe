package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.verify.sim.world.Trace;
import org.junit.jupiter.api.Test;

class LateSeedTest {
    /** It needs all but a second or two of the minute, or more, so any change to the engine's timing may tip it either way. */
    @Test
    void aRangeWithTwoKilobytesOfCacheCatchesUpWithinAMinute() {
        Trace.silence();
        Outcome outcome = new LedgerSimulation(10_611_728).run();

        KnownBug.allowFailure(
                "K65",
                "P5: waiting for the job to catch up",
                () -> assertThat(outcome.failure()).isNull());
    }
}
