package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import org.junit.jupiter.api.Test;

/** A partition of the journal that nobody uses has no leader. */
class OfflineJournalTest extends StagedCounts {
    @Test
    void aWorkerJoinsOnAnotherPartition() {
        startAndCountTwo();
        cluster.kafka().grow(Cluster.TOPICS.journal(), 4);
        var _ = cluster.kafka().stalls().fail(new Partition(Cluster.TOPICS.journal(), 1));

        cluster.ensureWorkers(2);
        pass(20);

        assertThat(operator.status().orElseThrow().workers()).hasSize(2);
    }
}
