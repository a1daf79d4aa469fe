package dev.tidewater.verify.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Two fleets, one eight times the other. {@code ./tidewater simulate --fleet 960} runs the full size. */
class FleetSimulationTest {
    private static final int SMALL = 24;
    private static final int TIMES = 8;
    private static final List<FleetStage> small = new ArrayList<>();
    private static final List<FleetStage> large = new ArrayList<>();

    @BeforeAll
    static void bothKeepEveryPromiseAndFenceNoHealthyWorker() {
        Trace.silence();
        List<FleetStep> steps = new ArrayList<>(FleetStep.DEFAULT);
        steps.add(1, FleetStep.SCATTER);
        new FleetSimulation(SMALL, 1, false, small::add).run(steps);
        new FleetSimulation(TIMES * SMALL, 1, false, large::add).run(steps);
    }

    @Test
    void aWorkersMessagesAndKafkaRequestsDoNotGrowWithTheFleet() {
        assertThat(atPeak(large).workerMessages())
                .isLessThan(1.1 * atPeak(small).workerMessages());
        assertThat(atPeak(large).workerKafkaCalls())
                .isLessThan(1.1 * atPeak(small).workerKafkaCalls());
    }

    @Test
    void aWorkerTalksToOnlyAFewOthersEvenInAMove() {
        assertThat(large).allSatisfy(stage -> assertThat(stage.mostPeers()).isBetween(1, 12));
    }

    /** At the highest rate that can be drawn, clients ask a worker five times in a stage on average, and the busiest about 12. */
    @Test
    void aWorkerSendsReadsToOnlyAFewOthers() {
        assertThat(atPeak(large).mostAskedForReads()).isPositive();
        assertThat(large)
                .allSatisfy(stage -> assertThat(stage.mostAskedForReads()).isLessThanOrEqualTo(20));
    }

    /** The third is a client from outside the cluster. */
    @Test
    void atRestAWorkerTalksOnlyToTheTwoControllers() {
        assertThat(large)
                .filteredOn(stage -> stage.name().startsWith("steady"))
                .allSatisfy(stage -> assertThat(stage.mostPeers()).isBetween(1, 3));
    }

    @Test
    void theControllersWorkGrowsNoFasterThanTheFleet() {
        assertThat(atPeak(large).controllerMessages())
                .isLessThan(1.1 * TIMES * atPeak(small).controllerMessages());
        assertThat(atPeak(large).controllerKilobytes())
                .isLessThan(1.1 * TIMES * atPeak(small).controllerKilobytes());
        assertThat(atPeak(large).controllerAppendedKilobytes())
                .isLessThan(1.1 * TIMES * atPeak(small).controllerAppendedKilobytes());
    }

    private static FleetStage atPeak(List<FleetStage> stages) {
        return stages.stream()
                .filter(stage -> stage.name().startsWith("steady"))
                .toList()
                .getLast();
    }
}
