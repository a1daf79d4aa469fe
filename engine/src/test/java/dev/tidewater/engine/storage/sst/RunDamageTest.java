package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunDamageTest {
    private static final int KEYS = 8;
    private static final int BLOCK_BYTES = 100;

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private final List<byte[]> sections = new ArrayList<>();
    private SstView layer;
    private List<String> expected;

    /** Several segments, with compressed blocks and plain ones. */
    @BeforeEach
    void writeRun() throws IOException {
        for (int key = 0; key < KEYS; key++) {
            sections.add(Cells.group("key-" + key, Cells.filled("slots", 0, 1 + key * 2, new byte[20])));
        }
        SstFiles files = remoteReader();
        layer = new SstView(
                files.fold("run", ColumnFamily.ENTRIES, Slice.ALL, sections).orElseThrow(), Slice.ALL);
        store.upload("run", disk, layer.run().size());
        expected = readAll(files);
        assertThat(expected).hasSize(KEYS * KEYS);
    }

    @Test
    void everyFlippedBitOfTheStoredCopyIsAnErrorThatNamesTheRun() throws IOException {
        byte[] file = store.bytesOf("run");
        for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
            flip(file, bit);
            assertThatIOException()
                    .isThrownBy(() -> readAll(remoteReader()))
                    .withMessageContaining("run run is damaged and no good copy is left");
            flip(file, bit);
        }
    }

    @Test
    void aFlipInAnyByteOfTheLocalCopyFallsBackToTheStore() throws IOException {
        byte[] file = disk.bytesOf("run");
        for (int bit = 0; bit < file.length * Byte.SIZE; bit += 7) {
            flip(file, bit);
            assertFallsBack();
            flip(file, bit);
        }
    }

    @Test
    void aMissingFileFallsBackToTheStore() throws IOException {
        disk.delete("run");
        assertFallsBack();
    }

    @Test
    void aHoleFallsBackToTheStore() throws IOException {
        Arrays.fill(disk.bytesOf("run"), 0, (int) SstFiles.rootOf(layer.run()).position(), (byte) 0);
        assertFallsBack();
    }

    @Test
    void theSameCellsWrittenUnderAnotherNameDoNotPass() throws IOException {
        remoteReader().fold("other", ColumnFamily.ENTRIES, Slice.ALL, sections);
        disk.write("run", 0, disk.bytesOf("other"), disk.bytesOf("other").length);
        assertFallsBack();
    }

    @Test
    void aMergeOfADamagedCopyReadsTheStore() throws IOException {
        flip(disk.bytesOf("run"), 20);
        SstFiles files = localReader();
        layer = new SstView(
                files.merge("merged", List.of(layer), true, () -> false).orElseThrow(), Slice.ALL);
        assertThat(readAll(files)).isEqualTo(expected);
        assertThat(files.damagedReads()).isOne();
    }

    @Test
    void aBadRootGivesNoExtents() {
        assertThatIOException()
                .isThrownBy(() -> SstFiles.extentsOf(layer, new byte[layer.run().rootSize()], 100))
                .withMessageContaining("root of run run");
    }

    @Test
    void malformedSectionsAreAnError() {
        byte[] cutShort = Arrays.copyOf(sections.getLast(), 30);
        assertThatIOException()
                .isThrownBy(() -> remoteReader().fold("bad", ColumnFamily.ENTRIES, Slice.ALL, List.of(cutShort)));
    }

    /** Gets garbage past the checksum and into the decoders. */
    @Test
    void garbageWithAGoodChecksumCausesNothingWorseThanAnIOException() throws IOException {
        byte[] file = store.bytesOf("run");
        byte[] original = file.clone();
        List<Extent> directories = new ArrayList<>();
        List<Extent> blocks = allBlocks(directories);
        Random random = new Random(1);
        int refusedByDecoders = 0;
        for (int round = 0; round < 5000; round++) {
            Extent block = blocks.get(random.nextInt(blocks.size()));
            int start = (int) block.position();
            int checked = block.length() - Integer.BYTES;
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                file[start + random.nextInt(checked)] = (byte) random.nextInt();
            }
            int checksum = BlockFormat.checksum("run", start, file, start, checked);
            System.arraycopy(new ByteWriter(4).writeInt(checksum).array(), 0, file, start + checked, Integer.BYTES);
            try {
                readAll(remoteReader());
                remoteReader().merge("merged", List.of(layer, layer), true, () -> false);
            } catch (IOException e) {
                // A changed length in a directory moves the bounds of other blocks, which then do fail their checksums.
                assertThat(e.getMessage())
                        .doesNotContain(
                                directories.contains(block) ? " at " + start + " fails its checksum" : "checksum");
                refusedByDecoders += e.getMessage().contains("checksum") ? 0 : 1;
            }
            System.arraycopy(original, 0, file, 0, file.length);
        }
        assertThat(refusedByDecoders).isGreaterThan(500);
    }

    /** Also collects the root and the indexes. */
    private List<Extent> allBlocks(List<Extent> directories) throws IOException {
        SstReader reader = new SstReader(
                layer, new Copies(disk, store), new BlockCache(0), new BlockCache(0), new BlockCache(0), false, null);
        Root root = reader.root();
        assertThat(root.segments().size()).isGreaterThan(1);
        List<Extent> extents = new ArrayList<>(List.of(SstFiles.rootOf(layer.run())));
        directories.addAll(extents);
        for (int segment = 0; segment < root.segments().size(); segment++) {
            extents.add(root.indexOf(segment));
            directories.add(root.indexOf(segment));
            BlockIndex blocks = reader.index(root, segment).blocks();
            for (int i = 0; i < blocks.size(); i++) {
                extents.add(new Extent(blocks.position(i), (int) (blocks.position(i + 1) - blocks.position(i))));
            }
        }
        return extents;
    }

    private void assertFallsBack() throws IOException {
        SstFiles files = localReader();
        assertThat(readAll(files)).isEqualTo(expected);
        assertThat(files.isLocal(layer)).isFalse();
        assertThat(files.damagedReads()).isOne();
    }

    private SstFiles remoteReader() {
        return new SstFiles(disk, store, BLOCK_BYTES, 1 << 20);
    }

    private SstFiles localReader() {
        SstFiles files = remoteReader();
        files.markLocal(layer);
        return files;
    }

    private List<String> readAll(SstFiles files) throws IOException {
        List<String> cells = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            byte[] start = CellNames.startOf("slots");
            cells.addAll(Cells.describe(files.read(List.of(layer), Cells.restOfState("key-" + key, start, 1 << 20))));
        }
        return cells;
    }

    private static void flip(byte[] file, int bit) {
        file[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
}
