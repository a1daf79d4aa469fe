package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.verify.sim.jobs.Ledger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator doubles the partitions of an output while the job runs. */
class GrownOutputTest extends StagedJob {
    private final String topic = Ledger.TOTALS.topic();
    private final int partitions = 2 * scenario.outputPartitions();

    @BeforeEach
    void growTheOutput() {
        startAndServeEveryKey();
        cluster.kafka().grow(topic, partitions);
        world.timeline().runFor(60 * SECONDS);
    }

    @Test
    void theStatusSaysSoAndEveryResultStillComes() {
        assertThat(operator.status().orElseThrow().problems())
                .anyMatch(problem -> problem.startsWith("output " + topic + " now has " + partitions));
        serveEveryKey();
    }

    @Test
    void eachKeyIsInItsDefaultPartition() {
        List<Integer> misplacedIn = new ArrayList<>();
        cluster.kafka().observe((partition, _, entry) -> {
            byte[] key = entry.key();
            if (partition.topic().equals(topic)
                    && partition.index() != Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions)) {
                misplacedIn.add(partition.index());
            }
        });
        serveEveryKey();

        KnownBug.expectFailure(
                "K21",
                "misplaced keys",
                () -> assertThat(misplacedIn).as("misplaced keys").isEmpty());
    }
}
