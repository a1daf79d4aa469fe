package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A few dead letters wait for their topic, while the job's other outputs flow on. */
class StuckOutputTest extends StagedJob {
    StuckOutputTest() {
        super(Scenario.ofFleet(3, Sizes.settings(20_000, Settings.DEFAULTS.cacheBytes(), 20_000)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveGetsPastAStuckOutputWithNobodyFenced(boolean offline) {
        startAndServeEveryKey();
        List<Term> terms = terms();
        Runnable mend = offline ? cluster.kafka().takeOffline(Ledger.DEAD_LETTERS) : refuseDeadLetters();
        for (int i = 0; i < 30; i++) {
            senders.sendLargeRubbish();
        }
        world.timeline().runFor(5 * SECONDS);
        operator.client().command(new Command.Rescale(scenario.workers() + 1), _ -> {});
        world.timeline().runFor(60 * SECONDS);

        assertThat(operator.status().orElseThrow().plan().finished()).isTrue();
        assertThat(terms()).isEqualTo(terms);

        mend.run();
        serveEveryKey();
        progress.await("the move to end", progress::unrest);
        assertThat(terms()).isEqualTo(terms);
    }

    private Runnable refuseDeadLetters() {
        // Workers learn of it only from the first refusal.
        cluster.kafka().setMaxMessageBytes(Ledger.DEAD_LETTERS, 1_000);
        exactlyOnce.onSizeLimit(Ledger.DEAD_LETTERS, 1_000);
        return () -> cluster.kafka().setMaxMessageBytes(Ledger.DEAD_LETTERS, SimPartition.DEFAULT_MAX_MESSAGE_BYTES);
    }

    private List<Term> terms() {
        return operator.status().orElseThrow().workers().stream()
                .map(JobStatus.Worker::term)
                .sorted()
                .toList();
    }

    /** The move's releases leave the dead letters pending, so their last commits lie before the one that carries those again. */
    @ParameterizedTest
    @CsvSource({"0, true", "5000, false"})
    void aCrashAfterACommitThatCarriesOutputsAgainLosesAndRepeatsNothing(long millisLater, boolean inAMove) {
        startAndServeEveryKey();
        Runnable mend = cluster.kafka().takeOffline(Ledger.DEAD_LETTERS);
        for (int i = 0; i < 30; i++) {
            senders.sendLargeRubbish();
        }
        world.timeline().runFor(SECONDS);
        if (inAMove) {
            operator.client().command(new Command.Rescale(scenario.workers() + 1), _ -> {});
        }
        AtomicBoolean carried = new AtomicBoolean();
        world.timeline().runFor(SECONDS);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        carried.compareAndSet(false, carriesDeadLetters(partition, entry.value())));
        for (int round = 0; round < 6_000 && !carried.get(); round++) {
            senders.touchEveryKey();
            world.timeline().runUntil(carried::get, 100 * MILLIS);
        }
        assertThat(carried).isTrue();

        world.timeline().runFor(millisLater * MILLIS);
        restart(cluster.workers());
        world.timeline().runFor(20 * SECONDS);
        restart(cluster.controllers());
        mend.run();
        serveEveryKey();
    }

    private static boolean carriesDeadLetters(Partition partition, byte[] record) {
        return partition.topic().equals(Cluster.TOPICS.journal())
                && JournalRecord.FORMAT.decodeIfOurs(record, 0, record.length).orElseThrow()
                        instanceof JournalRecord.Commit commit
                && commit.publishedThrough() == commit.number() - 1
                && commit.outputs().stream()
                        .anyMatch(batch -> batch.partition().topic().equals(Ledger.DEAD_LETTERS));
    }

    private void restart(List<Machine> machines) {
        machines.forEach(Machine::losePower);
        machines.forEach(cluster::boot);
    }

    @Test
    void aFailoverLongAfterABurstDoesNotReadTheBurstAgain() {
        startAndServeEveryKey();
        Runnable mend = cluster.kafka().takeOffline(Ledger.DEAD_LETTERS);
        Map<Partition, Integer> journalBytes = new HashMap<>();
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Cluster.TOPICS.journal())) {
                journalBytes.merge(partition, entry.value().length, Integer::sum);
            }
        });
        senders.sendLargeRubbish();
        while (journalBytes.values().stream()
                .allMatch(bytes -> bytes < 8 * scenario.settings().commitBytes())) {
            senders.touchEveryKey();
            world.timeline().runFor(20 * MILLIS);
        }
        List<SimPartition> journals = List.copyOf(cluster.kafka().partitions(Cluster.TOPICS.journal()));
        List<Long> ends =
                journals.stream().map(journal -> journal.extent().end()).toList();

        world.timeline().runFor(2 * scenario.settings().snapshotAge().toNanos());

        assertThat(journals)
                .zipSatisfy(
                        ends,
                        (journal, end) -> assertThat(journal.extent().start()).isGreaterThanOrEqualTo(end));
        restart(cluster.workers());
        mend.run();
        serveEveryKey();
    }

    @Test
    void theJournalIsStillTrimmedAndAFailoverLosesNothing() {
        startAndServeEveryKey();
        Runnable mend = cluster.kafka().takeOffline(Ledger.DEAD_LETTERS);
        senders.sendLargeRubbish();
        for (int round = 0; round < 3_000; round++) {
            senders.touchEveryKey();
            world.timeline().runFor(100 * MILLIS);
        }

        assertThat(operator.status().orElseThrow().problems())
                .map(Problem::text)
                .anyMatch(it -> it.contains("cannot publish"));
        for (SimPartition journal : cluster.kafka().partitions(Cluster.TOPICS.journal())) {
            assertThat(journal.extent().end() - journal.extent().start()).isLessThan(1_500);
        }

        for (Machine worker : cluster.workers()) {
            worker.losePower();
            cluster.boot(worker);
        }
        mend.run();
        serveEveryKey();
    }
}
