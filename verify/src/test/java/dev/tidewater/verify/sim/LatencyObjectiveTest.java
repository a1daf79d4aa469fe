package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import org.junit.jupiter.api.Test;

/** Health goes by the age of the oldest unanswered event. */
class LatencyObjectiveTest extends StagedFleet {
    LatencyObjectiveTest() {
        super(8, Settings.DEFAULTS);
    }

    @Test
    void oldTimestampsDoNotMakeAJobUnhealthy() {
        startUnderLoad(2, 0);
        pass(10);

        assertThat(status().problems()).isEmpty();
    }

    @Test
    void oneRangeThatFallsBehindIsNamedThroughAMoveUntilItHasCaughtUp() {
        startUnderLoad(2, 1);
        Machine first = ownerOf(HOT_KEY);
        Runnable calm = overloadOneKey();
        pass(40);
        assertThat(problems(WorkerProblem.WORKER_LAGGING)).singleElement().satisfies(problem -> {
            assertThat(problem.subject()).isEqualTo(first.workerId());
            assertThat(problem.text())
                    .contains("events of p" + scenario.partitionOf(HOT_KEY), "latency-objective is 5 s");
        });

        order(new Command.Drain(first.workerId()));
        for (int second = 0; second < 10; second++) {
            pass(1);
            assertThat(problems(WorkerProblem.WORKER_LAGGING))
                    .as("%d s into the move", second)
                    .hasSize(1);
        }
        assertThat(ownerOf(HOT_KEY)).isNotEqualTo(first);

        calm.run();
        pass(10);
        assertThat(status().problems()).isEmpty();
        assertEveryEventIsAnswered();
    }
}
