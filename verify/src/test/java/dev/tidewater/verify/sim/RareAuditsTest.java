package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The store is swept only every ten minutes. */
class RareAuditsTest extends StagedCounts {
    RareAuditsTest() {
        super(Sizes.collectingEvery(Duration.ofMinutes(10)));
    }

    @Test
    void aWorkerThatIsReleasedAfterARestartDoesNotWaitForTheNextSweep() {
        startAndCountTwo();
        cluster.addWorker("heir");
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        Machine restarted = cluster.workers().getFirst();
        assertThat(restarted.disk().list()).isNotEmpty();
        restarted.kill();
        pass(5);
        cluster.boot(restarted);
        pass(1);

        operator.client().command(new Command.Drain(restarted.workerId()), _ -> {});
        pass(7);

        assertThat(restarted.retired()).isTrue();
    }
}
