package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.Test;

class PurgedControlLogTest extends StagedJob {
    @Test
    void aLeaderWritesItsStateAgainSoThatItsSuccessorHasIt() {
        startAndServeEveryKey();

        // Twice, since one might happen to be followed by a regular restatement.
        for (int purges = 0; purges < 2; purges++) {
            purge();
            world.timeline().runFor(scenario.settings().failureTimeout().toNanos() / 2);
            cluster.machines().forEach(Machine::losePower);
            cluster.machines().forEach(cluster::boot);
            serveEveryKey();
        }
    }

    @Test
    void aStandbyThatHadReadTheLogKeepsTheStateIfTheLeaderDiesAtOnce() {
        startAndServeEveryKey();
        Machine leader =
                cluster.machineAt(operator.status().orElseThrow().controller()).orElseThrow();

        leader.losePower();
        world.timeline().runFor(100 * Timeline.MILLIS);
        purge();
        world.timeline().runFor(10 * Timeline.SECONDS);

        cluster.machines().forEach(Machine::losePower);
        cluster.machines().forEach(cluster::boot);
        serveEveryKey();
    }

    private void purge() {
        SimPartition log = cluster.kafka().partitions(Cluster.TOPICS.control()).getFirst();
        log.trim(log.extent().end());
    }
}
