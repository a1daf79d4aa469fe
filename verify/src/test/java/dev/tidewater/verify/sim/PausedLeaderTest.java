package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Heartbeats queue up while the only controller stands still, and say that nobody has answered them. */
class PausedLeaderTest extends StagedFleet {
    private final List<JobStatus> statuses = new ArrayList<>();

    PausedLeaderTest() {
        super(6, Settings.DEFAULTS);
    }

    @Test
    void itDoesNotBlameTheNetworkForItsOwnPause() {
        startUnderLoad(3, 0);
        Machine leader = leader();
        cluster.controllers().stream().filter(other -> !other.equals(leader)).forEach(Machine::kill);

        for (int pause = 0; pause < 5; pause++) {
            Runnable wake = leader.loop().pause();
            world.timeline().runFor(10 * SECONDS + pause * 100 * MILLIS);
            wake.run();
            watchTheStatusForFourSeconds();
        }

        assertThat(statuses)
                .hasSizeGreaterThan(500)
                .flatExtracting(JobStatus::problems)
                .noneMatch(problem -> problem.is(WorkerProblem.WORKERS_UNREACHABLE));
        assertEveryEventIsAnswered();
    }

    private void watchTheStatusForFourSeconds() {
        for (int look = 0; look < 200; look++) {
            operator.client().status(result -> {
                if (result instanceof Result.Ok<JobStatus>(JobStatus status)) {
                    statuses.add(status);
                }
            });
            world.timeline().runFor(20 * MILLIS);
        }
    }
}
