package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimStore;
import dev.tidewater.verify.sim.world.Timeline;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store loses runs at moments when compaction or a savepoint is busy with them. */
class LostRunsTest extends StagedJob {
    private final SimStore store = cluster.store();
    private final Map<Term, List<String>> committedRuns = new HashMap<>();
    private final List<String> deletedTooSoon = new ArrayList<>();
    private boolean refusingCopies;

    @Test
    void lostRunsAreUploadedAgainWhileASavepointCannotBeCut() {
        startAndServeEveryKey();
        snapshotUntil(() -> store.runs().size() >= scenario.partitions());
        var _ = cluster.kafka().takeOffline(Ledger.ENTRIES.topic());
        senders.touchEveryKey();
        world.timeline().runFor(SECONDS);
        operator.client().save("", _ -> {});
        world.timeline().runFor(SECONDS);

        var _ = store.lose(store.runs());
        world.timeline().runFor(3 * scenario.settings().collectionInterval().toNanos());

        assertThat(awaitSavepoint(_ -> true).phase()).isEqualTo(SaveStatus.Phase.CUTTING);
        assertThat(store.lost()).isEmpty();
    }

    @Test
    void aSavepointFailsIfARunIsLostThatOnlyItStillNeeds() {
        cluster.tap((_, ports) -> tapped(ports));
        startAndServeEveryKey();
        snapshotUntil(() -> store.runs().size() >= scenario.partitions());
        refusingCopies = true;
        operator.client().save("", _ -> {});
        awaitSavepoint(save -> save.phase() == SaveStatus.Phase.COPYING);
        List<String> ofTheCut = store.runs();
        snapshotUntil(() -> !ofTheCut.stream().allMatch(this::isCommitted));

        cluster.workers().forEach(Machine::losePower);
        cluster.workers().forEach(worker -> worker.disk().wipe());
        var _ = store.lose(ofTheCut.stream().filter(run -> !isCommitted(run)).toList());
        refusingCopies = false;
        cluster.workers().forEach(cluster::boot);

        assertThat(awaitSavepoint(save -> save.phase() == SaveStatus.Phase.FAILED)
                        .problem())
                .contains("before it was copied");
        progress.await("the job to be well", progress::unrest);
        serveEveryKey();
    }

    @Test
    void aWorkerKeepsACompactedRunUntilACommitWithoutItCounts() {
        cluster.tap((_, ports) -> tapped(ports));
        startAndServeEveryKey();

        snapshotUntil(() -> store.runs().size() >= scenario.partitions());
        List<String> first = store.runs();
        var _ = world.weather().slowness().delayFollowers(200 * Timeline.MILLIS);

        snapshotUntil(() -> first.stream().noneMatch(this::isCommitted));

        assertThat(deletedTooSoon).isEmpty();
    }

    @BeforeEach
    void followTheJournal() {
        cluster.kafka().observe((partition, _, entry) -> {
            byte[] bytes = entry.value();
            if (partition.topic().equals(Cluster.TOPICS.journal())
                    && JournalRecord.FORMAT.decodeIfOurs(bytes, 0, bytes.length).orElse(null)
                            instanceof JournalRecord.Commit commit) {
                commit.restatement()
                        .ifPresent(restated -> committedRuns.put(
                                commit.term(),
                                restated.checkpoints().stream()
                                        .flatMap(checkpoint -> checkpoint.layers().stream())
                                        .map(layer -> layer.run().name())
                                        .toList()));
            }
        });
    }

    private boolean isCommitted(String run) {
        return committedRuns.values().stream().anyMatch(runs -> runs.contains(run));
    }

    private ObjectStore tapped(ObjectStore real) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (refusingCopies && method.getName().equals("copy")) {
                        throw new IOException("no room for " + arguments[1]);
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private Ports tapped(Ports ports) {
        Disk disk = new Disk() {
            @Override
            public byte[] read(String name, long position, int length) throws IOException {
                return ports.disk().read(name, position, length);
            }

            @Override
            public void write(String name, long position, byte[] bytes, int length) throws IOException {
                if (refusingCopies && name.startsWith("savepoint.")) {
                    throw new IOException("no room for " + name);
                }
                ports.disk().write(name, position, bytes, length);
            }

            @Override
            public void delete(String name) throws IOException {
                if (isCommitted(name)) {
                    deletedTooSoon.add(name);
                }
                ports.disk().delete(name);
            }

            @Override
            public List<String> list() throws IOException {
                return ports.disk().list();
            }
        };
        return new Ports(
                ports.loop(),
                ports.log(),
                ports.network(),
                ports.tasks(),
                disk,
                tapped(ports.store()),
                ports.random(),
                ports.witness());
    }
}
