package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in {@link WipedOutputTest}, but the note of the late copy is one of thousands, or its journal is lost. */
class LateCopyNotesTest extends StagedCounts {
    private static final int WIDE = 4_096 + 200;

    private record Held(Partition partition, Runnable deliver) {}

    private final List<Held> held = new ArrayList<>();
    private final Set<Integer> timedOut = new HashSet<>();
    private boolean timesOutOnce;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstAndTheLastOfThousandsAreWatched(boolean allNodesRestart) {
        start(WIDE);
        timeOutInEveryPartition();
        if (allNodesRestart) {
            restart(cluster.workers());
            SimPartition control = only(Cluster.TOPICS.control());
            pass(15);
            long handedOver = control.extent().end();
            world.timeline().runUntil(() -> control.extent().start() > handedOver, 90 * Timeline.SECONDS);
            assertThat(control.extent().start()).isGreaterThan(handedOver);
            restart(cluster.controllers());
            pass(10);
        }

        assertARepeatIsNamed(held.getFirst());
        order(new Remedy.AcceptLoss());
        assertARepeatIsNamed(held.getLast());
    }

    @Test
    void aCrowdedWorkerKeepsOneNoteForEachPartitionWhichCoversItsEarlierCopies() {
        start(WIDE);
        timeOutInEveryPartition();
        timeOutInEveryPartition();
        pass(20);

        assertThat(lastRestated()).hasSameSizeAs(timedOut);
        assertARepeatIsNamed(held.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyIsStillWatchedAfterTheJournalWasReplaced(boolean workerDies) {
        start(1);
        timesOutOnce = true;
        count(1);
        pass(60);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        if (workerDies) {
            cluster.workers().forEach(Machine::kill);
            restart(cluster.controllers());
        }
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal(workerDies)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        if (workerDies) {
            cluster.workers().forEach(cluster::boot);
        }
        pass(60);
        assertRight(1);

        assertARepeatIsNamed(held.getFirst());
    }

    private void start(int partitions) {
        cluster.kafka().setMostStampAgeMillis(300_000);
        cluster.kafka().grow(COUNTS.topic(), partitions);
        cluster.kafka().partitions(COUNTS.topic()).forEach(partition -> partition.setProducerExpiryMillis(86_400_000));
        cluster.tap((_, ports) -> timingOut(ports));
        startOneWorker();
    }

    private void timeOutInEveryPartition() {
        timesOutOnce = true;
        timedOut.clear();
        for (int key = 0; key < 5 * WIDE; key++) {
            send("key" + key, "count");
        }
        pass(10);
        assertThat(timedOut).hasSizeGreaterThan(4_096 + 100);
    }

    private List<LateCopy> lastRestated() {
        List<JournalRecord.Commit> restating = new ArrayList<>();
        for (SimPartition journal : cluster.kafka().partitions(Cluster.TOPICS.journal())) {
            journal.showRecords((_, record) -> {
                if (JournalRecord.FORMAT
                                        .decodeIfOurs(record.value(), 0, record.value().length)
                                        .orElse(null)
                                instanceof JournalRecord.Commit commit
                        && commit.restatement().isPresent()) {
                    restating.add(commit);
                }
            });
        }
        return restating.getLast().lateCopies();
    }

    private void assertARepeatIsNamed(Held copy) {
        SimPartition output =
                cluster.kafka().partitions(COUNTS.topic()).get(copy.partition().index());
        long end = output.extent().end();
        output.trim(end);
        output.rebuildFromRecords();
        assertThat(problems()).isEmpty();

        copy.deliver().run();
        pass(20);

        assertThat(output.extent().end()).isGreaterThan(end);
        assertThat(problems())
                .singleElement()
                .asString()
                .contains("a second time, at offsets " + end + " to ", " of " + copy.partition());
    }

    /** Each partition's next request times out, and stays in its socket. */
    @SuppressWarnings("unchecked")
    private Ports timingOut(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (!timesOutOnce
                    || !method.getName().equals("publish")
                    || !timedOut.add(((Partition) arguments[0]).index())) {
                return method.invoke(ports.log(), arguments);
            }
            Partition partition = (Partition) arguments[0];
            held.add(new Held(partition, () -> LogTap.deliver(world, cluster, arguments)));
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop().schedule(0, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            return null;
        });
    }
}
