package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FilePool;
import dev.tidewater.engine.storage.savepoint.SavedCells;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WholeFileCheck;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Savepoints of one job share their files. */
class IncrementalSavepointsTest extends StagedCounts {
    private static final int BLOBS = 100;

    private final ObjectStore store = cluster.store().connect("operator");
    private final Catalog catalog = new Catalog(store);

    @BeforeEach
    void startAndFill() {
        startAndCountTwo();
        IntStream.range(0, BLOBS).forEach(key -> send("blob" + key, "fill"));
        pass(2 * scenario.settings().snapshotAge().toSeconds());
    }

    @Test
    void aSecondSavepointAddsOnlyWhatHasChangedAndOutlivesTheFirst() throws IOException {
        Savepoint first = save();
        long bytesOfFirst = savedBytes();
        send("blob0", "clear");
        send("another", "fill");
        pass(1);
        Savepoint second = save();

        assertThat(savedBytes() - bytesOfFirst).isBetween((long) BLOB_BYTES, bytesOfFirst / 20);
        assertThat(keysOf(first)).contains("blob0").doesNotContain("another");

        delete(first);
        assertThat(keysOf(second)).hasSize(BLOBS + 1).contains("another").doesNotContain("blob0");

        delete(second);
        assertThat(store.list("savepoint.")).isEmpty();
    }

    @Test
    void aFileThatIsDamagedInTheStoreIsSavedFromTheDisk() throws IOException {
        cluster.store().runs().forEach(this::damage);

        assertThat(keysOf(save())).hasSize(BLOBS + 1);
    }

    @Test
    void aSharedFileThatIsKnownToBeDamagedIsCopiedAgain() throws IOException {
        Savepoint first = save();
        SstFile file = first.runs().getFirst();
        damage(file.name());
        catalog.noteDamage(WholeFileCheck.findDamage(file, store::read).orElseThrow());

        assertThat(keysOf(save())).hasSize(BLOBS + 1);

        delete(first);
        assertThat(store.list(file.name())).isEmpty();
    }

    @Test
    void aSavepointOutlivesTheOneThatItsJobStartedFromThoughThatJobsNameBeganTheSame() throws IOException {
        Savepoint origin = handToAnotherJob(save(), Cluster.TOPICS.job() + "-v2");
        cluster.machines().forEach(Machine::losePower);
        pass(20);
        List.of(Cluster.TOPICS.control(), Cluster.TOPICS.journal(), COUNTS.topic(), REJECTS)
                .forEach(cluster.kafka()::empty);
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        cluster.startFrom(new Origin(origin.id(), JobSchema.of(cluster.job(), List.of()), false, Assertions::fail)
                .allowingRepeats());
        rescaleToOne();
        Savepoint own = save();

        catalog.detach(origin.id());
        pass(120);
        delete(origin);

        assertThat(catalog.find(own.id()).orElseThrow().problem()).isEmpty();
        assertThat(keysOf(own)).hasSize(BLOBS + 1);
    }

    /** The simulated job always has the same name, so its savepoint is renamed in the store. */
    private Savepoint handToAnotherJob(Savepoint saved, String job) throws IOException {
        SavepointId id = SavepointId.of(job, 0);
        new FilePool(store, id).join(List.of());
        List<Checkpoint> parts = new ArrayList<>();
        for (Checkpoint part : saved.parts()) {
            List<SstView> layers = new ArrayList<>();
            for (SstView layer : part.layers()) {
                SstFile run = layer.run();
                SstFile copy = run.copiedAs(run.name().replace(saved.id().text(), id.text()));
                store.copy(run.name(), copy.name(), run.size());
                layers.add(new SstView(copy, layer.slice()));
            }
            parts.add(part.withLineage(layers, List.of()));
        }
        Savepoint renamed = new Savepoint(id, job, "", saved.takenMillis(), saved.inputs(), saved.writers(), parts);
        catalog.publish(renamed);
        delete(saved);
        return renamed;
    }

    private void damage(String name) {
        cluster.store().bytesOf(name).orElseThrow()[20] ^= 1;
    }

    private Savepoint save() throws IOException {
        operator.client().save("", _ -> {});
        pass(5);
        return catalog.list().getLast().manifest().orElseThrow();
    }

    private void delete(Savepoint savepoint) throws IOException {
        assertThat(catalog.delete(catalog.find(savepoint.id()).orElseThrow(), false))
                .isEmpty();
    }

    private long savedBytes() throws IOException {
        return store.sizes("savepoint.").values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private List<String> keysOf(Savepoint savepoint) throws IOException {
        List<String> keys = new ArrayList<>();
        for (Checkpoint part : savepoint.parts()) {
            new SavedCells(store).forEach(part, (key, _) -> keys.add(Codecs.STRING.decode(key, 0, key.length)));
        }
        return keys;
    }
}
