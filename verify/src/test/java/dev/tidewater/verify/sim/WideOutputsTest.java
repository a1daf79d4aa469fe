package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a controller keeps for each output partition of each fenced term grows with the square of the job. */
class WideOutputsTest extends StagedCounts {
    private static final int WORKERS = 12;
    private static final int PARTITIONS = 1_000;

    private long searches;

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

    @Test
    void anOfflineOutputIsNotAskedAgainAndAgainForEveryFencedTerm() {
        cluster.tap((_, ports) -> countingSearches(ports));
        startFleet();
        cluster.workers().forEach(Machine::kill);
        cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.workers().forEach(cluster::boot);
        pass(8);

        searches = 0;
        pass(2);
        long perSecond = searches / 2;
        bringBack.run();
        pass(8);

        assertThat(perSecond).isBetween(1L, 3L * PARTITIONS);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aLateResultInAnyPartitionIsReportedByTheNextLeaderAndOnlyOnce() {
        int partitions = 5_000;
        cluster.kafka().grow(COUNTS.topic(), partitions);
        startOneWorker();
        count(1);
        long producerId = cluster.kafka().partitions(COUNTS.topic()).stream()
                .filter(output -> output.writtenEnd() > 0)
                .findFirst()
                .orElseThrow()
                .producerAt(0);
        loseACommitWhoseResultHasNotArrived();
        pass(10);
        assertThat(problems()).isEmpty();
        // The new leader must do with what a restatement says.
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(2);
        restart(cluster.controllers());

        SimPartition last = cluster.kafka().partitions(COUNTS.topic()).getLast();
        last.electUncleanly(0, (_, _) -> {});
        last.writeIdempotently(producerId, new Entry(new byte[1], new byte[1], List.of()));
        world.timeline().runUntil(() -> problems().toString().contains("accept-loss"), 90 * Timeline.SECONDS);

        assertThat(problems()).singleElement().asString().contains("counts-4999 has 1 of their records");
        order(new Remedy.AcceptLoss());
        restart(cluster.controllers());
        pass(60);
        assertThat(problems()).isEmpty();
    }

    private void loseACommitWhoseResultHasNotArrived() {
        SimPartition journal = only(Cluster.TOPICS.journal());
        cluster.controllers().forEach(Machine::kill);
        pass(4);
        long kept = journal.writtenEnd();
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        count(1);
        cluster.workers().forEach(Machine::kill);
        pass(2);
        journal.truncate(kept);
        journal.electUncleanly(0, (_, _) -> {});
        bringBack.run();
        cluster.machines().forEach(cluster::boot);
    }

    private Ports countingSearches(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            searches += method.getName().equals("traceProducer") ? 1 : 0;
            return method.invoke(ports.log(), arguments);
        });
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
