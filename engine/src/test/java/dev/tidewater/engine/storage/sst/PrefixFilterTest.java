package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads of numbered entries among many runs of many small keys. */
class PrefixFilterTest {
    private static final int KEYS = 200;
    private static final List<String> STATES = List.of("a", "ab");

    private final WatchedDisk disk = new WatchedDisk(new MemoryDisk());
    private final MemoryStore store = new MemoryStore();
    private final Map<Integer, NavigableMap<byte[], byte[]>> model = new HashMap<>();
    private final List<SstView> layers = new ArrayList<>();
    private SstFiles files = new SstFiles(disk, store, 1024, 1 << 22);

    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @Test
    void otherKeysLateWritesSoonCostAReadNothing() throws IOException {
        foldHistoryAndLateWrites();

        assertThat(readsForAllKeys()).isLessThan(3 * KEYS);
        assertThat(readsForAllKeys()).isLessThan(KEYS + KEYS / 10);
    }

    @Test
    void withNoRoomForFiltersEachRunIsRead() throws IOException {
        files = new SstFiles(disk, store, 1024, 1_000);
        foldHistoryAndLateWrites();

        var _ = readsForAllKeys();

        assertThat(readsForAllKeys()).isGreaterThanOrEqualTo(layers.size() * KEYS);
    }

    /** A read that is under way can leave a filter behind for a run that has just been deleted. */
    @Test
    void filtersOfRunsThatNobodyReadsGiveWay() throws IOException {
        files = new SstFiles(disk, store, 1024, 200_000);
        for (int generation = 0; generation < 5; generation++) {
            layers.clear();
            model.clear();
            foldHistoryAndLateWrites();
            for (int round = 0; round < 10; round++) {
                var _ = readsForAllKeys();
            }
        }

        assertThat(readsForAllKeys()).isLessThan(2 * KEYS);
    }

    @Test
    void theLoopReadsNoneOfManyRunsIfTheOldestWouldMakeItWait() throws IOException {
        foldHistoryAndLateWrites();
        check(0, files.read(layers, new PageQuery(bytesOf(0), CellNames.startOf("a"), nameOf("a", 11), 1 << 10)));
        disk.cold().add(layers.getLast().run().name());
        disk.read().clear();

        assertThat(files.loadAtOnce(layers, readAhead(0))).isEmpty();

        assertThat(disk.read()).isEmpty();
    }

    private int readsForAllKeys() {
        disk.read().clear();
        for (int key = 0; key < KEYS; key++) {
            List<Page> pages = files.loadAtOnce(layers, readAhead(key));
            assertThat(pages.getFirst().cells()).hasSizeGreaterThanOrEqualTo(200);
            check(key, pages.getFirst());
        }
        return disk.read().size();
    }

    /** The numbers lie around zero, the top, and places where a shorter sub-key sorts between two of them. */
    @ParameterizedTest
    @MethodSource("seeds")
    void pagesAgreeWithSortedMaps(int seed) throws IOException {
        Random random = new Random(seed);
        long base = List.of(0L, -400L, (1L << 16) - 200, Long.MAX_VALUE - 200).get(seed % 4);
        files = new SstFiles(disk, store, List.of(200, 1024, 4096).get(seed % 3), 1 << 22);
        for (int step = 0; step < 10; step++) {
            fold(_ -> someCells(random, base));
            if (step % 4 == 3) {
                List<SstView> inputs = layers.subList(0, 2);
                SstFile merged = files.merge("merged-" + step, inputs, false, () -> false)
                        .orElseThrow();
                inputs.clear();
                layers.addFirst(SstView.of(merged));
            }
            for (int read = 0; read < 5 * KEYS; read++) {
                int key = random.nextInt(KEYS);
                PageQuery query = someQuery(random, key, base);
                List<Page> pages = files.load(layers, query, true);
                assertThat(query.isAnsweredBy(
                                pages.getFirst().from(), pages.getFirst().until()))
                        .isTrue();
                pages.forEach(page -> check(key, page));
            }
        }
    }

    private static NavigableMap<byte[], byte[]> someCells(Random random, long base) {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int left = random.nextInt(20) == 0 ? 60 : random.nextInt(4); left > 0; left--) {
            byte[] name = someName(random, base);
            byte[] value = new byte[random.nextInt(12)];
            random.nextBytes(value);
            int otherLength = random.nextInt(6) == 0 ? random.nextInt(-7, 3) : 0;
            cells.put(Arrays.copyOf(name, name.length + otherLength), random.nextInt(4) == 0 ? null : value);
        }
        return cells;
    }

    private static PageQuery someQuery(Random random, int key, long base) {
        byte[] name = someName(random, base);
        byte[] from = random.nextInt(4) == 0 ? CellNames.after(name) : name;
        byte[] other = someName(random, base);
        byte[] until = CellNames.compare(from, other) < 0 && random.nextBoolean()
                ? CellNames.earlier(other, CellNames.endOfState(from))
                : CellNames.after(from);
        int aheadBytes = random.nextBoolean() ? 0 : 1 << random.nextInt(10);
        return new PageQuery(bytesOf(key), from, until, 1 << random.nextInt(12), aheadBytes, random.nextInt(8) == 0);
    }

    private static byte[] someName(Random random, long base) {
        return nameOf(STATES.get(random.nextInt(STATES.size())), base + random.nextInt(400));
    }

    /** In each later run, all keys have a new entry, and one has an old one. */
    private void foldHistoryAndLateWrites() throws IOException {
        fold(_ -> entries(0, 100));
        for (int run = 0; run < 8; run++) {
            int late = run;
            fold(key -> {
                NavigableMap<byte[], byte[]> cells = entries(1_000 + late, 1_001 + late);
                cells.putAll(entries(late, key == late ? 20 : late));
                return cells;
            });
        }
    }

    private NavigableMap<byte[], byte[]> entries(long from, long until) {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (long number = from; number < until; number++) {
            cells.put(nameOf("a", number), ("in run " + layers.size()).getBytes(UTF_8));
        }
        return cells;
    }

    private static PageQuery readAhead(int key) {
        return new PageQuery(bytesOf(key), nameOf("a", 10), nameOf("a", 11), 1, 200);
    }

    private void fold(IntFunction<NavigableMap<byte[], byte[]>> cellsOfKey) throws IOException {
        List<byte[]> groups = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
            NavigableMap<byte[], byte[]> cells = cellsOfKey.apply(key);
            model.computeIfAbsent(key, _ -> Cells.none()).putAll(cells);
            if (!cells.isEmpty()) {
                groups.add(Cells.group("key-" + key, cells));
            }
        }
        String name = "run-" + disk.list().size();
        layers.addFirst(SstView.of(
                files.fold(name, ColumnFamily.ENTRIES, Slice.ALL, groups).orElseThrow()));
    }

    private void check(int key, Page page) {
        assertThat(Cells.describe(page)).isEqualTo(Cells.describe(model.get(key).subMap(page.from(), page.until())));
    }

    private static byte[] bytesOf(int key) {
        return ("key-" + key).getBytes(UTF_8);
    }

    private static byte[] nameOf(String state, long number) {
        byte[] start = CellNames.startOf(state);
        return ByteBuffer.allocate(start.length + Long.BYTES)
                .put(start)
                .putLong(number)
                .array();
    }
}
