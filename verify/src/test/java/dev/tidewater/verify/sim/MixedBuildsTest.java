package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Scenario;
import org.junit.jupiter.api.Test;

/** Workers with other parameters look like an upgrade, which is a mistake if it never ends. */
class MixedBuildsTest extends StagedUpgrade {
    MixedBuildsTest() {
        super(Scenario.ofFleet(8));
    }

    @Test
    void aJobThatStaysMixedForTenMinutesSaysSoUntilItIsNot() {
        startAndServeEveryKey();
        deploy("other parameters", cluster.job());
        upgradeOneWorker();

        world.timeline().runFor(9 * 60 * SECONDS);
        assertThat(status().problems()).map(Problem::text).noneMatch(problem -> problem.contains("different code"));
        world.timeline().runFor(2 * 60 * SECONDS);
        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.contains("first") && problem.contains("different code or parameters"));

        carryOut(new Command.Drain("first"));
        world.timeline().runFor(11 * 60 * SECONDS);
        assertThat(having(Role.ACTIVE)).doesNotContain("first");
        assertThat(status().problems()).map(Problem::text).noneMatch(problem -> problem.contains("different code"));
    }
}
