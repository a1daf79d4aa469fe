package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Range deletions, backward reads and saved working sets among random folds and merges, against sorted maps. */
class LayeredReadModelTest {
    private static final List<String> STATES = List.of("a", "ab");
    private static final List<String> KEYS = List.of("", "one", "two", "three");
    private static final int SUB_KEYS = 300;

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private final Map<String, NavigableMap<byte[], byte[]>> model = new HashMap<>();
    private final List<SstView> layers = new ArrayList<>();
    private Random random;
    private SstFiles files;
    private int savedPagesRead;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void pagesAgreeWithSortedMaps(int seed) throws IOException {
        random = new Random(seed);
        files = new SstFiles(disk, store, List.of(16, 64, 200, 4096).get(seed % 4), 1 << 20);
        KEYS.forEach(key -> model.put(key, Cells.none()));
        for (int step = 0; step < 40; step++) {
            if (step % 10 == 5) {
                saveWorkingSet("run-" + step);
            } else if (layers.isEmpty() || random.nextInt(3) > 0) {
                fold("run-" + step);
            } else {
                merge("run-" + step);
            }
            for (String key : KEYS) {
                checkWalk(key, false);
                checkWalk(key, true);
            }
            checkScan();
        }
        assertThat(savedPagesRead).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void scansOfAStateAgreeWithSortedMaps(int seed) throws IOException {
        random = new Random(seed);
        files = new SstFiles(disk, store, List.of(16, 64, 200, 4096).get(seed % 4), 1 << 20);
        KEYS.forEach(key -> model.put(key, Cells.none()));
        for (int step = 0; step < 40; step++) {
            if (!layers.isEmpty() && random.nextInt(3) == 0) {
                merge("run-" + step);
            }
            List<byte[]> sections = List.of(someSection(), someSection());
            checkStateScan(sections);
            fold("run-" + step, sections);
            checkStateScan(List.of());
        }
    }

    /** Each step sees the layers cut at another hash, as after a split and a merge. */
    private void checkStateScan(List<byte[]> sections) throws IOException {
        String state = pick(STATES);
        byte[] from = someStart(state);
        byte[] until = random.nextInt(8) == 0 ? CellNames.after(from) : someEnd(state, from);
        String prefix = pick(List.of("", "", "t"));
        List<String> found = new ArrayList<>();
        for (Optional<CellPosition> next = Optional.of(CellPosition.startOf(0)); next.isPresent(); ) {
            int cut = random.nextInt(1, Slice.ALL.until());
            List<SstView> halves = new ArrayList<>(SstViews.within(new Slice(0, cut), layers));
            halves.addAll(SstViews.within(new Slice(cut, Slice.ALL.until()), layers));
            StateScan.Query query =
                    new StateScan.Query(prefix.getBytes(UTF_8), from, until, 1 << random.nextInt(7), (_, _) -> true);
            StateScan.Step step = StateScan.run(files, halves, sections, Slice.ALL, next.get(), query);
            for (StateScan.Row row : step.rows()) {
                Cells.describe(new Page(from, until, row.cells()))
                        .forEach(cell -> found.add(new String(row.key(), UTF_8) + cell));
            }
            next = step.next();
        }
        assertThat(found)
                .isEqualTo(KEYS.stream()
                        .filter(key -> key.startsWith(prefix))
                        .sorted(Comparator.comparingInt(Cells::hash))
                        .flatMap(key -> Cells.describe(model.get(key).subMap(from, until)).stream()
                                .map(cell -> key + cell))
                        .toList());
    }

    private void fold(String name) throws IOException {
        fold(name, List.of(someSection()));
    }

    private void fold(String name, List<byte[]> sections) throws IOException {
        for (ColumnFamily family : ColumnFamily.ofState()) {
            insert(0, files.fold(name + family, family, Slice.ALL, sections));
        }
    }

    private byte[] someSection() {
        ByteWriter section = new ByteWriter(64);
        for (int groups = random.nextInt(1, 12); groups > 0; groups--) {
            String key = pick(KEYS);
            section.write(Cells.group(key, change(model.get(key))));
        }
        return section.toArray();
    }

    /** Changes a key, and returns the cells that say how. */
    private NavigableMap<byte[], byte[]> change(NavigableMap<byte[], byte[]> key) {
        RangeDeletions deletions = new RangeDeletions();
        for (int left = random.nextInt(-1, 3); left > 0; left--) {
            String state = pick(STATES);
            byte[] from = someEntry(state);
            byte[] until = someEnd(state, from);
            deletions.add(from, until, 0);
            key.subMap(from, until).clear();
        }
        NavigableMap<byte[], byte[]> cells = Cells.none();
        String state = pick(STATES);
        int subKey = random.nextInt(SUB_KEYS);
        for (int left = random.nextInt(1 << random.nextInt(8)); left > 0; left--) {
            byte[] value = new byte[random.nextInt(12)];
            random.nextBytes(value);
            byte[] name = random.nextInt(20) == 0 ? CellNames.startOf(state) : Cells.name(state, subKey);
            cells.put(name, random.nextInt(5) == 0 ? null : value);
            subKey += random.nextInt(1, 3);
        }
        key.putAll(cells);
        deletions.names().forEach(name -> cells.put(name, new byte[0]));
        return cells;
    }

    /** Like a lineage, it merges no entries across a working set. */
    private void merge(String name) throws IOException {
        SstView newest = pick(layers);
        ColumnFamily family = newest.run().family();
        if (family == ColumnFamily.WORKING_SET) {
            return;
        }
        List<SstView> beneath = layers.subList(layers.indexOf(newest), layers.size()).stream()
                .filter(layer ->
                        layer.run().family() == family || (family == ColumnFamily.ENTRIES && isWorkingSet(layer)))
                .toList();
        List<SstView> inputs = beneath.stream()
                .takeWhile(layer -> !isWorkingSet(layer))
                .limit(random.nextInt(1, 8))
                .toList();
        insert(layers.indexOf(newest), files.merge(name, inputs, inputs.equals(beneath), () -> false));
        layers.removeAll(inputs);
    }

    private void saveWorkingSet(String name) throws IOException {
        ByteWriter section = new ByteWriter(64);
        for (String key : KEYS) {
            List<Page> pages = new ArrayList<>();
            for (String state : STATES) {
                byte[] from = someStart(state);
                byte[] until = someEnd(state, from);
                CellWriter cells = new CellWriter();
                model.get(key).subMap(from, until).forEach((cell, value) -> {
                    if (value != null) {
                        cells.add(cell, cell.length, value, 0, value.length);
                    }
                });
                pages.add(new Page(from, until, cells.toArray()));
            }
            WorkingSetFile.write(section, PackedKey.of(key.getBytes(UTF_8), pages));
        }
        layers.removeIf(LayeredReadModelTest::isWorkingSet);
        insert(0, files.fold(name, ColumnFamily.WORKING_SET, Slice.ALL, List.of(section.toArray())));
        // A working set is read only while some layer is not on the disk.
        files.forget(name);
    }

    private void insert(int index, Optional<SstFile> run) throws IOException {
        if (run.isPresent()) {
            store.upload(run.get().name(), disk, run.get().size());
            layers.add(index, new SstView(run.get(), Slice.ALL));
        }
    }

    /** Goes from page to page, as a scan does. */
    private void checkWalk(String key, boolean backward) throws IOException {
        String state = pick(STATES);
        byte[] from = someStart(state);
        byte[] until = someEnd(state, from);
        while (CellNames.compare(from, until) < 0) {
            int aheadBytes = backward || random.nextBoolean() ? 0 : 1 << random.nextInt(10);
            PageQuery query =
                    new PageQuery(key.getBytes(UTF_8), from, until, 1 << random.nextInt(11), aheadBytes, backward);
            List<Page> pages = files.load(layers, query, false);
            savedPagesRead += pages.size() - 1;
            for (Page page : pages) {
                assertThat(Cells.describe(page))
                        .isEqualTo(Cells.describe(model.get(key).subMap(page.from(), page.until())));
            }
            Page answer = pages.getFirst();
            assertThat(query.isAnsweredBy(answer.from(), answer.until())).isTrue();
            from = backward ? from : answer.until();
            until = backward ? answer.from() : until;
        }
    }

    private void checkScan() throws IOException {
        WorkingSetScan scan = files.scanWorkingSet(layers);
        List<String> found = new ArrayList<>();
        for (Shard shard = scan.next(1); !shard.isEmpty(); shard = scan.next(1 << random.nextInt(12))) {
            for (int record = 0; record < shard.records(); record++) {
                PackedKey key = shard.packed(record);
                assertThat(key.pages()).isNotEmpty();
                found.add(new String(key.key(), UTF_8));
                for (Page page : key.unpack()) {
                    assertThat(Cells.describe(page))
                            .isEqualTo(Cells.describe(model.get(found.getLast()).subMap(page.from(), page.until())));
                }
            }
        }
        boolean isSaved = layers.stream().anyMatch(LayeredReadModelTest::isWorkingSet);
        assertThat(found).containsExactlyInAnyOrderElementsOf(isSaved ? KEYS : List.of());
    }

    private byte[] someStart(String state) {
        return random.nextInt(4) == 0 ? CellNames.startOf(state) : someEntry(state);
    }

    private byte[] someEntry(String state) {
        return Cells.name(state, random.nextInt(SUB_KEYS));
    }

    private byte[] someEnd(String state, byte[] from) {
        byte[] end = someEntry(state);
        if (CellNames.compare(from, end) < 0) {
            return end;
        }
        return random.nextBoolean() ? CellNames.after(from) : CellNames.endOfState(from);
    }

    private static boolean isWorkingSet(SstView layer) {
        return layer.run().family() == ColumnFamily.WORKING_SET;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
