package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.cluster.Machine;
import org.junit.jupiter.api.Test;

/** A worker whose host takes a good part of its processor, in slices too short for its checkups, still works and is left by a move. */
class SlowProcessorTest extends StagedFleet {
    SlowProcessorTest() {
        super(12, Settings.DEFAULTS);
        eventNanos = 2 * MILLIS;
    }

    @Test
    void itsRangesMoveToASpareWithNoFailoverAndItStaysOnProbation() {
        OwnershipChecker ownership = new OwnershipChecker(world.coverage(), _ -> {});
        cluster.kafka().observe(new FenceChecker(world.coverage(), ownership));
        startUnderLoad(3, 1);
        Machine slow = ownerOf(HOT_KEY);

        slow.loop().withhold(0.45);
        pass(20);

        assertThat(activeWorkers()).hasSize(3).doesNotContain(slow);
        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        ownership.requireNoFailover("the worker still worked");
        assertThat(status().workers())
                .filteredOn(worker -> worker.role() == JobStatus.Role.SPARE)
                .hasSize(1);
        awaitProblem(WorkerProblem.WORKER_ON_PROBATION, "its host withholds");
        assertEveryEventIsAnswered();
    }

    @Test
    void withNoSpareItIsNamed() {
        startUnderLoad(3, 0);
        ownerOf(HOT_KEY).loop().withhold(0.7);
        pass(3);

        awaitProblem(WorkerProblem.WORKER_SLOW, "its host withholds");
    }

    @Test
    void whatEveryHostWithholdsIsNoMachinesFault() {
        startUnderLoad(3, 1);
        activeWorkers().forEach(machine -> machine.loop().withhold(0.45));
        pass(20);

        assertThat(takeLongestWaitMillis()).isGreaterThan(1_000);
        assertThat(problems(WorkerProblem.WORKER_ON_PROBATION)).isEmpty();
        assertThat(problems(WorkerProblem.WORKER_SLOW)).isEmpty();
    }
}
