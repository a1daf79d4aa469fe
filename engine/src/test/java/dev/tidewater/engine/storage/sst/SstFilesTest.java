package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What reads cost and how much they say. {@link RunModelTest} checks that what they say is true. */
class SstFilesTest {
    private static final int KEYS = 200;
    private static final int SLOTS = 1000;

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private final SstFiles files = new SstFiles(disk, store, 1024, 1 << 20);
    private final Random random = new Random(1);

    @Test
    void aColdReadCostsRootAndBlockAndIsThenCached() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("history", "slots", SLOTS));
        files.forget("history");
        for (int round = 0; round < 2; round++) {
            Page page = files.read(layers, Cells.point("key-7", Cells.name("slots", 500)));
            assertThat(Cells.describe(page)).hasSize(1);
            assertThat(files.storeReads()).isEqualTo(2);
        }
    }

    @Test
    void anotherKeysLateWriteDoesNotCutReadAheadShort() throws IOException {
        SstView history = foldAllKeys("history", "slots", 20);
        List<byte[]> groups = List.of(
                Cells.group("key-6", Cells.filled("slots", 3, 4, new byte[] {6})),
                Cells.group("key-7", Cells.filled("slots", 5, 6, new byte[] {7})));
        SstView late = SstView.of(
                files.fold("late", ColumnFamily.ENTRIES, Slice.ALL, groups).orElseThrow());

        Page page = files.read(
                List.of(late, history),
                Cells.point("key-7", Cells.name("slots", 2)).withAheadBytes(150));

        assertThat(Cells.describe(page))
                .hasSizeGreaterThan(5)
                .containsAll(Cells.describe(Cells.filled("slots", 5, 6, new byte[] {7})));
    }

    @Test
    void aBatchAnnouncesTheVeryBlocksThatItThenReads() throws IOException {
        WatchedDisk watchedDisk = new WatchedDisk(disk);
        List<SstView> layers = List.of(foldAllKeys("history", "slots", SLOTS));
        SstFiles watched = new SstFiles(watchedDisk, store, 1024, 1 << 20);
        watched.markLocal(layers.getFirst());
        List<PageQuery> queries = List.of(
                Cells.point("key-7", Cells.name("slots", 500)).withAheadBytes(1),
                Cells.restOfState("key-8", Cells.name("slots", 0), 64 << 10));

        SstFiles.LoadBatch batch = watched.newBatch();
        queries.forEach(query -> batch.announce(layers, query));
        watchedDisk.read().clear();
        for (PageQuery query : queries) {
            assertThat(batch.load(layers, query)).isNotEmpty();
        }

        assertThat(watchedDisk.announced()).hasSize(2).isSubsetOf(watchedDisk.read());
    }

    @Test
    void aBackwardReadAlsoTellsThatNothingFollows() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("history", "slots", 3));
        byte[] key = Cells.point("key-7", Cells.name("slots", 0)).key();

        Page page =
                files.read(layers, new PageQuery(key, Cells.name("slots", 0), Cells.name("slots", 10), 2048, 0, true));

        assertThat(Cells.describe(page)).hasSize(3);
        assertThat(CellNames.compare(page.until(), Cells.name("slots", 10_000))).isPositive();
    }

    @Test
    void aCopyOfACopyReadsAndVerifiesUnderItsOwnName() throws IOException {
        SstFile original = foldAllKeys("history", "slots", 10).run();
        store.copy("history", "first", original.size());
        store.copy("first", "second", original.size());
        store.deleteAll(List.of("history", "first"));
        SstView copy = new SstView(original.copiedAs("first").copiedAs("second"), Slice.ALL);

        Page page = files.read(List.of(copy), Cells.point("key-7", Cells.name("slots", 5)));
        SstVerifier verifier = new SstVerifier(copy, store::read);
        SstGaps gaps = SstGaps.open(copy, store::read, 1024).orElseThrow();
        gaps.advance(Long.MAX_VALUE);

        assertThat(Cells.describe(page)).hasSize(1);
        assertThat(verifier.step()).isEmpty();
        assertThat(verifier.isDone()).isTrue();
        assertThat(gaps.found()).isEmpty();
    }

    @Test
    void aCopyOfTheWrongFileIsRefusedAndNamed() throws IOException {
        SstFile other = foldAllKeys("other", "slots", 10).run();
        store.copy("other", "wanted", other.size());
        SstFile wanted = new SstFile("wanted", other.size(), other.rootSize(), Slice.ALL, other.family());

        assertThatIOException()
                .isThrownBy(() -> files.scan(new SstView(wanted, Slice.ALL), _ -> true))
                .withMessageContaining("it is a copy of other, not of wanted");
    }

    @Test
    void aWholeKeyFromTheStoreTakesOneRequestForEachLayerAndAllAtOnce() throws IOException {
        SstFiles usual = new SstFiles(disk, store, 4096, 8 << 20);
        List<SstView> layers = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            List<byte[]> groups = IntStream.range(0, KEYS)
                    .mapToObj(key -> Cells.group("key-" + key, randomCells("slots", SLOTS)))
                    .toList();
            layers.add(SstView.of(
                    usual.fold(name, ColumnFamily.ENTRIES, Slice.ALL, groups).orElseThrow()));
            store.upload(name, disk, layers.getLast().run().size());
            usual.forget(name);
        }
        AtomicLong together = new AtomicLong();
        Tasks counting = new Tasks() {
            @Override
            public void runSideBySide(List<Runnable> reads) {
                long before = usual.storeReads();
                reads.forEach(Runnable::run);
                together.addAndGet(usual.storeReads() - before);
            }

            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                throw new UnsupportedOperationException();
            }
        };

        for (int key = 0; key < 10; key++) {
            usual.loadSideBySide(
                    layers, Cells.restOfState("key-" + key, CellNames.startOf("slots"), 1 << 20), counting);
        }

        assertThat(usual.storeReads())
                .as("a root and ten keys of each layer")
                .isEqualTo(3 * 11)
                .isEqualTo(together.get());
    }

    @Test
    void aSmallCacheForgetsTheOldestBlocks() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("history", "slots", SLOTS));
        SstFiles remote = new SstFiles(new MemoryDisk(), store, 1024, 16 << 10);
        for (int key = 0; key < KEYS; key++) {
            remote.read(layers, Cells.point("key-" + key, Cells.name("slots", 500)));
        }
        long before = remote.storeReads();
        remote.read(layers, Cells.point("key-" + (KEYS - 1), Cells.name("slots", 500)));
        assertThat(remote.storeReads()).isEqualTo(before);
        remote.read(layers, Cells.point("key-0", Cells.name("slots", 500)));
        assertThat(remote.storeReads()).isGreaterThan(before);
    }

    @Test
    void layersWithoutTheStateCostNoRead() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("heads", "head", 1), foldAllKeys("history", "slots", SLOTS));
        assertThat(readsOfEachKey(layers, Cells.name("slots", 500))).isBetween(KEYS, KEYS + 5);
    }

    @Test
    void aPointReadStopsAtTheNewestLayerThatHasTheCell() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("new", "head", 1), foldAllKeys("old", "head", 1));
        assertThat(readsOfEachKey(layers, Cells.name("head", 0))).isEqualTo(KEYS);
    }

    @Test
    void aWholeKeyIsOneRead() throws IOException {
        List<SstView> layers = List.of(fold("big", List.of(Cells.group("key", randomCells("slots", SLOTS)))));
        files.read(layers, Cells.point("key", Cells.name("slots", 0)));
        int before = disk.reads();
        Page page = files.read(layers, Cells.restOfState("key", CellNames.startOf("slots"), 1 << 20));
        assertThat(Cells.describe(page)).hasSize(SLOTS);
        assertThat(disk.reads() - before).isOne();
    }

    @Test
    void longKeysAreFoundButLeftOutOfTheRoot() throws IOException {
        String padding = "k".repeat(20_000);
        List<byte[]> sections = new ArrayList<>();
        for (int key = 0; key < 50; key++) {
            sections.add(Cells.group(padding + key, randomCells("slots", key % 2 == 0 ? 1 : 200)));
        }
        List<SstView> layers = List.of(fold("long", sections));

        assertThat(layers.getFirst().run().rootSize()).isLessThan(padding.length());
        for (int key = 0; key < 60; key++) {
            Page page = files.read(layers, Cells.restOfState(padding + key, CellNames.startOf("slots"), 1 << 20));
            assertThat(Cells.describe(page)).hasSize(key >= 50 ? 0 : key % 2 == 0 ? 1 : 200);
        }
    }

    @Test
    void anAnswerEndsBeforeANameThatIsTooLongForItsQuery() throws IOException {
        NavigableMap<byte[], byte[]> cells = randomCells("slots", 3);
        byte[] longName = Arrays.copyOf(Cells.name("slots", 1), 20_000);
        cells.put(longName, new byte[1]);
        List<SstView> layers = List.of(fold("long", List.of(Cells.group("key", cells))));

        Page page = files.read(
                layers,
                Cells.restOfState("key", CellNames.startOf("slots"), 1 << 20).withMaxNameBytes(500));

        assertThat(Cells.describe(page)).hasSize(2);
        assertThat(page.until()).isEqualTo(Arrays.copyOf(longName, 501));
    }

    @Test
    void longNamesAreFoundButLeftOutOfTheRoot() throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int subKey = 0; subKey < 200; subKey++) {
            byte[] name = Arrays.copyOf(Cells.name("slots", subKey / 3), 20_000);
            name[200] = (byte) subKey;
            cells.put(name, new byte[1]);
        }
        List<SstView> layers = List.of(fold("long", List.of(Cells.group("key", cells))));

        assertThat(layers.getFirst().run().rootSize()).isLessThan(20_000);
        for (byte[] name : cells.keySet()) {
            assertThat(Cells.describe(files.read(layers, Cells.point("key", name))))
                    .hasSize(1);
        }
    }

    /** These are the timers of long keys, by key group. Each group's names have no short separator. */
    @Test
    void soAreLongNamesThatDifferOnlyAtTheirEnds() throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int last = 0; last < 5; last++) {
            byte[] name = Arrays.copyOf(Cells.name("slots", 1), 20_000);
            name[name.length - 1] = (byte) last;
            cells.put(name, new byte[1]);
        }
        List<String> keys = IntStream.range(0, 40).mapToObj(key -> "key" + key).toList();
        List<SstView> layers = List.of(
                fold("long", keys.stream().map(key -> Cells.group(key, cells)).toList()));

        assertThat(layers.getFirst().run().rootSize()).isLessThan(20_000);
        for (String key : keys) {
            for (byte[] name : cells.keySet()) {
                assertThat(Cells.describe(files.read(layers, Cells.point(key, name))))
                        .hasSize(1);
            }
        }
    }

    @Test
    void aScanHoldsTheBlocksOfSuchNamesAsTheyLieInTheFile() throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int last = 0; last < 200; last++) {
            byte[] name = Arrays.copyOf(Cells.name("slots", 1), 20_000);
            name[name.length - 1] = (byte) last;
            cells.put(name, new byte[1]);
        }
        SstView layer = fold("long", List.of(Cells.group("key", cells)));
        SstReader reader = files.readersOf(List.of(layer), false).getFirst();
        BlockIndex directory = reader.index(reader.root(), 0).blocks();

        List<Block> batch = reader.uncachedBlocks(directory, directory.partsOf(Slice.ALL), 256 << 10);

        assertThat(batch).hasSize(200);
        assertThat(batch.stream().mapToLong(Block::heldBytes).sum())
                .isLessThan(layer.run().size());
        assertThat(Cells.describe(files.read(List.of(layer), Cells.restOfState("key", cells.firstKey(), 1 << 30))))
                .isEqualTo(Cells.describe(cells));
    }

    @Test
    void anUnknownKeyHasNothing() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("heads", "head", 1));
        assertThat(files.read(layers, Cells.point("unknown", Cells.name("head", 0))))
                .isSameAs(Page.NOTHING);
    }

    @Test
    void aKeysValuesAreReadWithoutItsEntriesAndANewKeyIsKnownToHaveNeither() throws IOException {
        NavigableMap<byte[], byte[]> cells = randomCells("slots", SLOTS);
        cells.put(CellNames.startOf("head"), new byte[] {1});
        List<byte[]> sections = List.of(Cells.group("key", cells));
        SstFile values =
                files.fold("values", ColumnFamily.VALUES, Slice.ALL, sections).orElseThrow();
        List<SstView> layers = List.of(fold("entries", sections), new SstView(values, Slice.ALL));
        assertThat(values.size()).isLessThan(200);

        assertThat(files.read(layers, Cells.point("new", CellNames.startOf("head"))))
                .isSameAs(Page.NOTHING);
        files.forget("entries");
        assertThat(files.load(layers, Cells.point("key", CellNames.startOf("head")), true))
                .isNotEmpty();
        assertThat(files.load(layers, Cells.point("key", Cells.name("slots", 5)), true))
                .isEmpty();
        assertThat(files.storeReads()).isZero();
    }

    @Test
    void aMissPastTheLastCellProvesTheRestOfTheStateAbsent() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("history", "slots", SLOTS));
        byte[] name = Cells.name("slots", SLOTS);
        assertThat(files.read(layers, Cells.point("key-7", name)).until()).isEqualTo(CellNames.endOfState(name));
    }

    @Test
    void aLongStretchOfDeletionsIsOneStep() throws IOException {
        SstView old = fold("old", List.of(Cells.group("key", randomCells("slots", 50_001))));
        SstView deletions = fold("new", List.of(Cells.group("key", Cells.filled("slots", 0, 50_000, null))));
        int before = disk.reads();
        Page page = files.read(List.of(deletions, old), Cells.restOfState("key", CellNames.startOf("slots"), 128));
        assertThat(Cells.describe(page)).hasSize(1);
        assertThat(disk.reads() - before).isLessThan(50);
    }

    @Test
    void aReadPassesOverRunsWhoseNamesLieElsewhere() throws IOException {
        List<SstView> layers = new ArrayList<>();
        for (int day = 0; day < 8; day++) {
            layers.addFirst(fold(
                    "day" + day,
                    List.of(Cells.group("key", Cells.filled("slots", 96 * day, 96 * day + 96, new byte[10])))));
        }
        PageQuery query = Cells.restOfState("key", Cells.name("slots", 200), 64);
        files.read(layers, query);
        int before = disk.reads();

        assertThat(files.read(layers, query).cells()).isNotEmpty();
        assertThat(disk.reads() - before).isOne();
    }

    @Test
    void aReadPassesOverRunsThatOnlyTrimOneEndOfAMapAndAddToTheOther() throws IOException {
        List<SstView> layers = new ArrayList<>();
        layers.add(fold("history", List.of(Cells.group("key", Cells.filled("slots", 0, 500, new byte[10])))));
        for (int step = 0; step < 8; step++) {
            NavigableMap<byte[], byte[]> cells = Cells.filled("slots", 500 + step, 501 + step, new byte[10]);
            cells.put(Cells.name("slots", step), null);
            layers.addFirst(fold("step" + step, List.of(Cells.group("key", cells))));
        }
        PageQuery query = Cells.restOfState("key", Cells.name("slots", 100), 64);
        files.read(layers, query);
        int before = disk.reads();

        assertThat(files.read(layers, query).cells()).isNotEmpty();
        assertThat(disk.reads() - before).isOne();
    }

    @Test
    void aMergeThatDropsEverythingWritesNoFile() throws IOException {
        SstView old = fold("old", List.of(Cells.group("key", randomCells("slots", 9))));
        SstView deletions = fold("new", List.of(Cells.group("key", Cells.filled("slots", 0, 9, null))));
        assertThat(files.merge("merged", List.of(deletions, old), true, () -> false))
                .isEmpty();
        assertThat(files.merge("merged", List.of(deletions), true, () -> false)).isEmpty();
        assertThat(disk.list()).containsExactly("new", "old");
    }

    @Test
    void aCancelledMergeLeavesNoFile() throws IOException {
        List<SstView> layers = List.of(foldAllKeys("history", "slots", SLOTS));
        assertThatIOException()
                .isThrownBy(() ->
                        files.merge("merged", layers, false, () -> disk.list().contains("merged")))
                .withMessageContaining("cancelled");
        assertThat(disk.list()).containsExactly("history");
    }

    @Test
    void halfASliceNeedsAboutHalfOfTheFile() throws IOException {
        SstFile run = foldAllKeys("history", "slots", SLOTS).run();
        SstView half = new SstView(run, new Slice(0, Keys.HASH_LIMIT / 2));
        Extent root = SstFiles.rootOf(run);
        long needed = SstFiles.extentsOf(half, disk.read("history", root.position(), root.length()), 4096).stream()
                .mapToLong(Extent::length)
                .sum();
        assertThat(needed).isBetween(run.size() * 4 / 10, run.size() * 6 / 10);
        assertThat(half.bytes()).isBetween(run.size() / 2, run.size() / 2 + 1);
    }

    @Test
    void markedSlicesCoverALayerTogether() {
        SstFile run = new SstFile("run", 100, 10, Slice.ALL, ColumnFamily.ENTRIES);
        files.markLocal(new SstView(run, new Slice(0, 10)));
        files.markLocal(new SstView(run, new Slice(20, 30)));
        assertThat(files.isLocal(new SstView(run, new Slice(5, 25)))).isFalse();
        files.markLocal(new SstView(run, new Slice(10, 20)));
        assertThat(files.isLocal(new SstView(run, new Slice(5, 25)))).isTrue();
        assertThat(files.isLocal(new SstView(run, new Slice(5, 31)))).isFalse();
    }

    @Test
    void repetitiveValuesAreCompressed() throws IOException {
        SstView layer = fold("zeros", List.of(Cells.group("key", Cells.filled("slots", 0, 1000, new byte[100]))));
        assertThat(layer.run().size()).isLessThan(30_000);
    }

    /** The disk reads for one cell of each key, once the indexes are cached. */
    private int readsOfEachKey(List<SstView> layers, byte[] name) throws IOException {
        int before = 0;
        for (int round = 0; round < 2; round++) {
            before = disk.reads();
            for (int key = 0; key < KEYS; key++) {
                assertThat(Cells.describe(files.read(layers, Cells.point("key-" + key, name))))
                        .hasSize(1);
            }
        }
        return disk.reads() - before;
    }

    private SstView foldAllKeys(String name, String state, int count) throws IOException {
        List<byte[]> sections = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            sections.add(Cells.group("key-" + key, randomCells(state, count)));
        }
        return fold(name, sections);
    }

    private NavigableMap<byte[], byte[]> randomCells(String state, int count) {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int subKey = 0; subKey < count; subKey++) {
            byte[] value = new byte[10];
            random.nextBytes(value);
            cells.put(Cells.name(state, subKey), value);
        }
        return cells;
    }

    private SstView fold(String name, List<byte[]> sections) throws IOException {
        SstFile run =
                files.fold(name, ColumnFamily.ENTRIES, Slice.ALL, sections).orElseThrow();
        store.upload(name, disk, run.size());
        return new SstView(run, Slice.ALL);
    }
}
