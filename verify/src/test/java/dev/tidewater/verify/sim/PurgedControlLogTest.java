package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import org.junit.jupiter.api.Test;

class PurgedControlLogTest extends StagedJob {
    @Test
    void aLeaderWritesItsStateAgainSoThatItsSuccessorHasIt() {
        Trace.silence();
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status()
                        .filter(job -> job.workers().size() == cluster.workers().size())
                        .isPresent());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        serveEveryKey();

        // Twice, since one might happen to be followed by a regular restatement.
        for (int purges = 0; purges < 2; purges++) {
            SimPartition log =
                    cluster.kafka().partitions(Cluster.TOPICS.control()).getFirst();
            log.trim(log.extent().end());
            world.timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
            cluster.machines().forEach(Machine::losePower);
            cluster.machines().forEach(cluster::boot);
            serveEveryKey();
        }
    }

    private void serveEveryKey() {
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
    }
}
