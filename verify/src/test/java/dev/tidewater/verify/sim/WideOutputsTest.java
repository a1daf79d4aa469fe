package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Trace;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/** What a controller keeps for each output partition of each fenced term grows with the square of the job. */
class WideOutputsTest extends StagedCounts {
    private static final int WORKERS = 12;
    private static final int PARTITIONS = 1_000;

    @Test
    void aFleetThatRestartsWhileItsOutputIsOfflineDoesNotFillTheControlLog() {
        IntSummaryStatistics recordBytes = new IntSummaryStatistics();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())) {
                recordBytes.accept(record.value().length);
            }
        });
        startFleet();

        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        restart(cluster.workers());
        pass(12);
        assertThat(operator.status().orElseThrow().workers())
                .hasSize(WORKERS)
                .allMatch(worker -> worker.term().number() > WORKERS);
        // A leader restates when a stranger trims its log.
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(5);
        bringBack.run();
        pass(15);

        assertThat(recordBytes.getMax()).isLessThan(300_000);
        assertThat(problems()).isEmpty();
    }

    private void startFleet() {
        Trace.silence();
        cluster.kafka().grow(INPUT, WORKERS);
        cluster.kafka().grow(COUNTS.topic(), PARTITIONS);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(WORKERS);
        operator.watch();
        pass(5);
        operator.client().command(new Command.Rescale(WORKERS), _ -> {});
        pass(5);
        assertThat(problems()).isEmpty();
    }
}
