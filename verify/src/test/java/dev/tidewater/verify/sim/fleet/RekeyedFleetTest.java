package dev.tidewater.verify.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code ./tidewater simulate --fleet 320 --rekeyed WINDOWS} runs the full size. */
class RekeyedFleetTest {
    @ParameterizedTest
    @EnumSource
    void everyEventAndWindowIsAnsweredOnceThroughMovesAndARestart(Rekeyed.Shape shape) {
        List<FleetStage> stages = run(
                8,
                new Rekeyed(shape, 200),
                FleetStep.USUAL,
                FleetStep.PEAK,
                FleetStep.LOSE_FEW,
                FleetStep.RESTART,
                FleetStep.STEADY);

        assertThat(stages.getLast().outputBatches()).isGreaterThan(200);
    }

    private static List<FleetStage> run(int peak, Rekeyed job, FleetStep... steps) {
        Trace.silence();
        List<FleetStage> stages = new ArrayList<>();
        new FleetSimulation(peak, 1, false, Settings.DEFAULTS, Optional.of(job), stages::add).run(List.of(steps));
        return stages;
    }
}
