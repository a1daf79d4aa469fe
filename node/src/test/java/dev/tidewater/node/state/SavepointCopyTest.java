package dev.tidewater.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FilePool;
import dev.tidewater.engine.storage.savepoint.FinishedCopies;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.node.document.SavepointInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointCopyTest {
    private static final SavepointId FIRST = new SavepointId("job-1");
    private static final SavepointId SECOND = new SavepointId("job-2");

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore sourceStore = new MemoryStore();
    private final MemoryStore targetStore = new MemoryStore();
    private final StoredSavepoints source = new StoredSavepoints(sourceStore);
    private final StoredSavepoints target = new StoredSavepoints(targetStore);
    private final List<SstView> layers = new ArrayList<>();

    @Test
    void aLaterCopySendsOnlyNewFilesAndOutlivesTheEarlier() throws IOException {
        SstFile older = take(FIRST);
        SstFile newer = take(SECOND);

        assertThat(source.copy(FIRST, target)).isEqualTo(older.size());
        assertThat(source.copy(SECOND, target)).isEqualTo(newer.size());
        assertThat(source.copy(SECOND, target)).isZero();

        target.delete(FIRST, false);
        assertThat(target.verify(SECOND).bytes()).isEqualTo(older.size() + newer.size());
        assertThatThrownBy(() -> source.copy(FIRST, target)).hasMessageContaining("cannot be used there again");
        target.delete(SECOND, false);
        assertThat(targetStore.list("savepoint.")).isEmpty();
    }

    @Test
    void aCopyAlsoSaysWhichTopicsHaveItsUnreadRecords() throws IOException {
        TopicId topic = new TopicId(1, 2);
        take(FIRST);
        new FinishedCopies(sourceStore).add(FIRST, topic, 7);

        source.copy(FIRST, target);
        source.copy(FIRST, target);

        assertThat(new FinishedCopies(targetStore).findBegunMillis(topic)).contains(7L);
    }

    @Test
    void itSaysWhichTopicsLackSomeUntilItIsRunAgainAfterTheyAreFilled() throws IOException {
        TopicId topic = new TopicId(1, 2);
        take(FIRST);
        new Catalog(sourceStore).beginCopy(FIRST, topic);

        source.copy(FIRST, target);
        assertThat(new Catalog(targetStore).findUnfinishedCopy(topic)).isPresent();

        new FinishedCopies(sourceStore).add(FIRST, topic, 7);
        new Catalog(sourceStore).finishCopy(FIRST, topic);
        source.copy(FIRST, target);
        assertThat(new Catalog(targetStore).findUnfinishedCopy(topic)).isEmpty();
    }

    @Test
    void aDamagedFileLeavesTheCopyIncompleteUntilItIsRunAgain() throws IOException {
        SstFile file = take(FIRST);
        flipBit(sourceStore, file.name(), 3);

        assertThatThrownBy(() -> source.copy(FIRST, target)).hasMessageContaining(file.name() + " is damaged");
        assertThat(target.find(FIRST).orElseThrow().status()).isEqualTo("incomplete");

        sourceStore.upload(file.name(), disk, file.size());
        assertThat(source.copy(FIRST, target)).isEqualTo(file.size());
        assertThat(target.verify(FIRST).isComplete()).isTrue();
    }

    @Test
    void aCopyThatIsBroughtBackLeavesTheFilesThatOthersShareWithTheOriginal() throws IOException {
        take(FIRST);
        SstFile newer = take(SECOND);
        source.copy(FIRST, target);
        sourceStore.deleteAll(List.of(FIRST.instance() + ".manifest", newer.name()));

        target.copy(FIRST, source);
        new Catalog(sourceStore).sweep(FIRST, false);
        sourceStore.upload(newer.name(), disk, newer.size());

        assertThat(source.list()).hasSize(2).allMatch(SavepointInfo::isComplete);
    }

    @Test
    void aDeletionSparesTheFilesThatAJobReadsAfterItsManifestWasBroughtBack() throws IOException {
        SstFile shared = take(FIRST);
        take(SECOND);
        source.delete(FIRST, false);
        source.copy(SECOND, target);
        Catalog catalog = new Catalog(sourceStore);
        assertThat(catalog.claim(SECOND, "reader", 1)).isEmpty();
        flipBit(sourceStore, SECOND.instance() + ".manifest", 40);

        target.copy(SECOND, source);
        new FilePool(sourceStore, FIRST).collect();
        assertThat(sourceStore.size(shared.name())).hasValue(shared.size());

        catalog.release(SECOND, "reader");
        source.delete(SECOND, false);
        assertThat(sourceStore.list("savepoint.")).isEmpty();
    }

    @Test
    void copyingBackMendsFilesUnderTheNamesThatJobsRead() throws IOException {
        SstFile lost = take(FIRST);
        SstFile damaged = take(SECOND);
        source.copy(SECOND, target);

        flipBit(sourceStore, damaged.name(), 3);
        assertThat(target.copy(SECOND, source)).isEqualTo(damaged.size());
        sourceStore.delete(lost.name());
        assertThat(target.copy(SECOND, source)).isEqualTo(lost.size());

        assertThat(source.manifest(SECOND).runs()).containsExactly(damaged, lost);
        assertThat(source.verify(SECOND).isComplete()).isTrue();
    }

    @Test
    void alsoIfTheManifestThatHadThoseNamesIsLostToo() throws IOException {
        SstFile shared = take(FIRST);
        SstFile own = take(SECOND);
        source.delete(FIRST, false);
        source.copy(SECOND, target);
        assertThat(new Catalog(sourceStore).claim(SECOND, "reader", 1)).isEmpty();
        sourceStore.deleteAll(List.of(SECOND.instance() + ".manifest", shared.name()));

        assertThat(target.copy(SECOND, source)).isEqualTo(shared.size());

        assertThat(source.manifest(SECOND).runs()).containsExactly(own, shared);
        assertThat(source.verify(SECOND).isComplete()).isTrue();
    }

    @Test
    void aCopyMendsTheDamagedFileThatItShares() throws IOException {
        take(FIRST);
        take(SECOND);
        source.copy(FIRST, target);
        flipBit(targetStore, target.manifest(FIRST).runs().getFirst().name(), 3);

        source.copy(SECOND, target);

        assertThat(target.verify(SECOND).isComplete()).isTrue();
        assertThat(target.verify(FIRST).isComplete()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 40})
    void aManifestThatIsCutShortSpoilsOnlyItsOwnSavepoint(int length) throws IOException {
        take(FIRST);
        take(SECOND);
        source.copy(FIRST, target);
        String manifest = FIRST.instance() + ".manifest";
        targetStore.upload(manifest, new OneFile(targetStore.read(manifest, 0, length)), length);

        source.copy(SECOND, target);
        assertThat(target.list()).extracting(SavepointInfo::status).containsExactly("complete", "unreadable");
        target.delete(FIRST, false);

        assertThat(target.list()).containsExactly(target.verify(SECOND));
    }

    @Test
    void aRequestToDetachWaitsForJobsThatStartLater() throws IOException {
        take(FIRST);

        source.detach(FIRST);

        assertThat(Catalog.asksToDetach(FIRST, sourceStore.sizes("savepoint.").keySet()))
                .isTrue();
    }

    private static void flipBit(MemoryStore store, String name, int position) throws IOException {
        byte[] bytes = store.read(name, 0, (int) store.size(name).orElseThrow());
        bytes[position] ^= 1;
        store.upload(name, new OneFile(bytes), bytes.length);
    }

    /** Adds one file to those of the savepoint before. */
    private SstFile take(SavepointId id) throws IOException {
        byte[] key = {(byte) layers.size()};
        CellWriter cell = new CellWriter();
        cell.add(CellNames.startOf("a"), 2, key, 0, 1);
        ByteWriter group = new ByteWriter(32);
        Groups.write(group, Keys.hash(key), key, cell);
        SstFile file = new SstFiles(disk, sourceStore, 4096, 0)
                .fold(id.instanceInPool() + ".t1.r1.run", ColumnFamily.VALUES, Slice.ALL, List.of(group.toArray()))
                .orElseThrow();
        sourceStore.upload(file.name(), disk, file.size());
        layers.addFirst(SstView.of(file));
        Checkpoint part = Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withLineage(layers, List.of());
        new Catalog(sourceStore)
                .publish(new Savepoint(id, "job", "", layers.size(), List.of(), List.of(), List.of(part)));
        return file;
    }
}
