package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.LateFile;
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

    /** Their product is a little more than the control log has room for. With no common divisor, every term may write every partition. */
    private static final int OVERFILLING_WORKERS = 40;

    private static final int OVERFILLING_PARTITIONS = 7_001;

    private long searches;

    @Test
    void aFleetThatRestartsWhileItsOutputIsOfflineDoesNotFillTheControlLog() {
        IntSummaryStatistics recordBytes = new IntSummaryStatistics();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())) {
                recordBytes.accept(record.value().length);
            }
        });
        startFleet(WORKERS, PARTITIONS);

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
        startFleet(WORKERS, PARTITIONS);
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

    @Test
    void aRestartThatOverfillsTheControlLogWaitsForNoStampAndALateResultIsStillReportedOnce() {
        long producerId = restartWithEndsInAFile();
        // The new leader must do with what a restatement says.
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(2);
        restart(cluster.controllers());

        cluster.kafka().partitions(COUNTS.topic()).getLast().electUncleanly(0, (_, _) -> {});
        cluster.kafka()
                .partitions(COUNTS.topic())
                .getLast()
                .writeIdempotently(producerId, new Entry(new byte[1], new byte[1], List.of()));
        world.timeline().runUntil(() -> problems().toString().contains("accept-loss"), 90 * Timeline.SECONDS);

        assertThat(problems())
                .singleElement()
                .asString()
                .contains("counts-" + (OVERFILLING_PARTITIONS - 1) + " has 1 of their records");
        order(new Remedy.AcceptLoss());
        restart(cluster.controllers());
        pass(60);
        assertThat(problems()).isEmpty();
        assertThat(lateFiles()).isEmpty();
    }

    @Test
    void aFileOfEndsThatTheStoreHasLostIsReportedUntilThatIsAccepted() {
        restartWithEndsInAFile();
        String name = lateFiles().getFirst();

        cluster.store().names().remove(name);
        pass(30);

        assertThat(problems()).singleElement().asString().contains(name, "accept-loss");
        order(new Remedy.AcceptLoss());
        pass(10);
        assertThat(problems()).isEmpty();
    }

    /** Returns the producer id of a term whose ends have moved to the store. */
    private long restartWithEndsInAFile() {
        startFleet(OVERFILLING_WORKERS, OVERFILLING_PARTITIONS);
        cluster.controllers().forEach(Machine::kill);
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        List<Long> kept = journals.stream().map(SimPartition::writtenEnd).toList();
        pass(4);
        cluster.workers().forEach(Machine::kill);
        for (int index = 0; index < journals.size(); index++) {
            journals.get(index).truncate(kept.get(index));
            journals.get(index).electUncleanly(0, (_, _) -> {});
        }
        cluster.machines().forEach(cluster::boot);
        pass(12);

        assertThat(operator.status().orElseThrow().workers())
                .hasSize(OVERFILLING_WORKERS)
                .allMatch(worker -> worker.term().number() > OVERFILLING_WORKERS);
        assertThat(problems()).isEmpty();
        assertThat(lateFiles()).hasSize(1);
        byte[] file = cluster.store().bytesOf(lateFiles().getFirst()).orElseThrow();
        return LateFile.Content.FORMAT.decode(file).ends().getFirst().shared().producerId();
    }

    private List<String> lateFiles() {
        return cluster.store().names().stream()
                .filter(name -> name.contains(".late."))
                .toList();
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

    private void startFleet(int workers, int partitions) {
        Trace.silence();
        cluster.kafka().grow(INPUT, workers);
        cluster.kafka().grow(COUNTS.topic(), partitions);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(workers);
        operator.watch();
        pass(5);
        operator.client().command(new Command.Rescale(workers), _ -> {});
        pass(5);
        assertThat(problems()).isEmpty();
    }
}
