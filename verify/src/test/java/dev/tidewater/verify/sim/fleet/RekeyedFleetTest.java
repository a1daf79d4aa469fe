package dev.tidewater.verify.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputLog;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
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

    /** Unpaced, each of the 40 commits a second would have a batch for two thirds of the 48 partitions, which makes 60,000. */
    @Test
    void aWideJobKeepsToItsBudgetOfBatchesAndStillAnswersPromptly() {
        assertKeepsToItsBudget(new Rekeyed(Rekeyed.Shape.WINDOWS, 100_000, 100_000));
    }

    @Test
    void soItDoesAtThreeTimesThatRate() {
        assertKeepsToItsBudget(new Rekeyed(Rekeyed.Shape.WINDOWS, 300_000, 600_000));
    }

    private void assertKeepsToItsBudget(Rekeyed load) {
        FleetStage steady = run(48, load, FleetStep.PEAK, FleetStep.STEADY).getLast();

        assertThat(steady.outputBatches()).isLessThan(OutputLog.KAFKA_BATCHES_PER_SECOND + 5_000);
        assertThat(steady.longestWaitSeconds()).isLessThan(0.2);
    }

    /** A worker commits once in an interval. Only an event may add to that: once where it is read, and once where it is answered. */
    @Test
    void watermarksAloneTakeAnEighthOfThatBudgetAndBringNoCommitForward() {
        Rekeyed load = new Rekeyed(Rekeyed.Shape.WINDOWS, 200);
        FleetStage steady = run(32, load, FleetStep.PEAK, FleetStep.STEADY).getLast();
        long intervals = Duration.ofSeconds(1).dividedBy(Settings.DEFAULTS.commitInterval());

        assertThat(steady.outputBatches()).isLessThan(OutputLog.KAFKA_BATCHES_PER_SECOND / 8.0 + 1_000);
        assertThat(steady.journalAppends()).isLessThan(32.0 * intervals + 2 * load.eventsPerSecond());
    }

    private static List<FleetStage> run(int peak, Rekeyed job, FleetStep... steps) {
        Trace.silence();
        List<FleetStage> stages = new ArrayList<>();
        new FleetSimulation(peak, 1, false, Settings.DEFAULTS, Optional.of(job), stages::add).run(List.of(steps));
        return stages;
    }
}
