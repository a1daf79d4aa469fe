package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random folds, merges, splits and copies, where every page must agree with sorted maps over all that it spans. */
class RunModelTest {
    private static final List<String> STATES = List.of("a", "ab", "head", "slots");
    private static final List<String> KEYS = keysWithCollisions();

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private final Map<String, NavigableMap<byte[], byte[]>> model = new HashMap<>();
    private final List<SstView> layers = new ArrayList<>();
    private Random random;
    private SstFiles files;
    private int blockBytes;
    private boolean hasHistories;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void pagesAgreeWithSortedMaps(int seed) throws IOException {
        random = new Random(seed);
        blockBytes = List.of(16, 64, 200, 4096).get(seed % 4);
        files = new SstFiles(disk, store, blockBytes, List.of(0, 4000, 1 << 20).get(seed % 3));
        playOut();
    }

    /** The first runs are written as an older build would. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soDoThoseOfLongHistoriesInDenseBlocks(int seed) throws IOException {
        random = new Random(seed);
        blockBytes = List.of(4096, 3000, 16_384).get(seed % 3);
        files = new SstFiles(disk, store, blockBytes, List.of(0, 1 << 20).get(seed % 2));
        hasHistories = true;
        playOut();
    }

    private void playOut() throws IOException {
        KEYS.forEach(key -> model.put(key, Cells.none()));
        for (int step = 0; step < 25; step++) {
            if (hasHistories && step == 3) {
                files.allowDenseBlocks();
            }
            switch (layers.isEmpty() ? 0 : random.nextInt(8)) {
                case 0, 1, 2, 3 -> fold("run-" + step);
                case 4, 5 -> merge("run-" + step);
                case 6 -> splitAndJoin();
                default -> files.forget(pick(layers).run().name());
            }
            check(files, layers, Slice.ALL);
        }
        assertThat(files.damagedReads()).isZero();
        checkSparseCopy(randomSlice());
    }

    private void fold(String name) throws IOException {
        Slice slice = random.nextBoolean() ? Slice.ALL : randomSlice();
        List<byte[]> sections = new ArrayList<>();
        for (int section = random.nextInt(4); section > 0; section--) {
            ByteWriter out = new ByteWriter(64);
            for (int group = random.nextInt(30); group > 0; group--) {
                // The last keys are never written.
                String key = pick(KEYS.subList(0, KEYS.size() - 3));
                NavigableMap<byte[], byte[]> cells = randomCells();
                out.write(Cells.group(key, cells));
                if (slice.contains(Cells.hash(key))) {
                    model.get(key).putAll(cells);
                }
            }
            sections.add(out.toArray());
        }
        for (ColumnFamily family : ColumnFamily.ofState()) {
            insert(0, files.fold(name + family, family, slice, sections));
        }
    }

    private NavigableMap<byte[], byte[]> randomCells() {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        if (hasHistories && random.nextInt(4) == 0) {
            return Cells.table(pick(STATES), random.nextInt(900), random.nextInt(700), random);
        }
        double deletions = pick(List.of(0.0, 0.2, 1.0));
        for (int state = random.nextInt(3); state > 0; state--) {
            String stateName = pick(STATES);
            int subKey = random.nextInt(300);
            for (int left = random.nextInt(8) == 0 ? 200 : 3; left > 0; left--) {
                byte[] value = new byte[random.nextInt(100) == 0 ? 700 : random.nextInt(12)];
                if (random.nextBoolean()) {
                    random.nextBytes(value);
                }
                byte[] name = random.nextInt(20) == 0 ? CellNames.startOf(stateName) : Cells.name(stateName, subKey);
                cells.put(name, random.nextDouble() < deletions ? null : value);
                subKey += 1 + random.nextInt(2);
            }
        }
        return cells;
    }

    private void merge(String name) throws IOException {
        ColumnFamily family = pick(layers).run().family();
        List<SstView> kin =
                layers.stream().filter(layer -> layer.run().family() == family).toList();
        int from = random.nextInt(kin.size());
        int until = random.nextInt(from, kin.size()) + 1;
        Optional<SstFile> merged = files.merge(name, kin.subList(from, until), until == kin.size(), () -> false);
        insert(layers.indexOf(kin.get(from)), merged);
        layers.removeAll(kin.subList(from, until));
    }

    private void insert(int index, Optional<SstFile> run) throws IOException {
        if (run.isPresent()) {
            checkCounts(run.get());
            store.upload(run.get().name(), disk, run.get().size());
            layers.add(index, new SstView(run.get(), run.get().slice()));
        }
    }

    private void checkCounts(SstFile run) throws IOException {
        long[] cellsAndDeletions = new long[2];
        files.scan(SstView.of(run), group -> {
            for (CellReader cell = new CellReader().reset(group); cell.next(); ) {
                cellsAndDeletions[0]++;
                cellsAndDeletions[1] += cell.isDeletion() ? 1 : 0;
            }
            assertThat(group.cellsLength()).isLessThanOrEqualTo(Math.max(blockBytes, 720));
            return true;
        });
        assertThat(cellsAndDeletions).containsExactly(run.cells(), run.deletions());
    }

    /** One half may be left behind, so that a reader which ignores slices finds cells that it must not. */
    private void splitAndJoin() {
        int middle = Math.max(1, Cells.hash(pick(KEYS)));
        List<SstView> low = narrowed(new Slice(0, middle));
        List<SstView> high = narrowed(new Slice(middle, Keys.HASH_LIMIT));
        layers.clear();
        layers.addAll(low);
        if (random.nextBoolean()) {
            layers.addAll(high);
        } else {
            KEYS.stream()
                    .filter(key -> Cells.hash(key) >= middle)
                    .forEach(key -> model.get(key).clear());
        }
    }

    private List<SstView> narrowed(Slice slice) {
        return layers.stream()
                .filter(layer -> layer.slice().overlaps(slice))
                .map(layer -> new SstView(layer.run(), layer.slice().intersect(slice)))
                .toList();
    }

    private void checkSparseCopy(Slice slice) throws IOException {
        MemoryDisk sparse = new MemoryDisk();
        SstFiles target = new SstFiles(sparse, new MemoryStore(), blockBytes, 0);
        List<SstView> moved = narrowed(slice);
        for (SstView layer : moved) {
            String name = layer.run().name();
            Extent rootExtent = SstFiles.rootOf(layer.run());
            byte[] root = store.read(name, rootExtent.position(), rootExtent.length());
            sparse.write(name, rootExtent.position(), root, root.length);
            List<Extent> whole = SstFiles.extentsOf(new SstView(layer.run(), Slice.ALL), root, 1000);
            for (Extent piece : SstFiles.extentsOf(layer, root, 1000)) {
                assertThat(piece.length()).isBetween(1, 1000);
                assertThat(whole)
                        .anyMatch(outer -> outer.position() <= piece.position()
                                && piece.position() + piece.length() <= outer.position() + outer.length());
                sparse.write(
                        name, piece.position(), store.read(name, piece.position(), piece.length()), piece.length());
            }
            target.markLocal(layer);
        }
        check(target, moved, slice);
        List<SstView> merged = new ArrayList<>();
        for (List<SstView> kin : moved.stream()
                .collect(Collectors.groupingBy(layer -> layer.run().family(), TreeMap::new, Collectors.toList()))
                .values()) {
            target.merge("all" + merged.size(), kin, true, () -> false)
                    .ifPresent(run -> merged.add(new SstView(run, run.slice())));
        }
        check(target, merged, slice);
        assertThat(target.storeReads()).isZero();
    }

    private void check(SstFiles reader, List<SstView> from, Slice slice) throws IOException {
        for (String key : KEYS) {
            if (!slice.contains(Cells.hash(key))) {
                continue;
            }
            String state = pick(STATES);
            byte[] start = random.nextInt(4) == 0 ? CellNames.startOf(state) : Cells.name(state, random.nextInt(400));
            byte[] bytes = key.getBytes(UTF_8);
            checkPage(reader, from, key, Cells.point(key, start));
            checkPage(reader, from, key, Cells.restOfState(key, start, 1 << random.nextInt(14)));
            checkPage(reader, from, key, new PageQuery(bytes, start, Cells.name(state, 400), 1 << 20));
            checkPage(reader, from, key, Cells.point(key, start).withAheadBytes(1 << random.nextInt(14)));
            if (random.nextInt(4) == 0) {
                checkPage(reader, from, key, new PageQuery(bytes, CellNames.FIRST, CellNames.LAST, 1 << 20));
            }
        }
    }

    private void checkPage(SstFiles reader, List<SstView> from, String key, PageQuery query) throws IOException {
        Page page = reader.read(from, query);
        assertThat(CellNames.compare(page.from(), query.from())).isNotPositive();
        assertThat(CellNames.compare(page.until(), query.from())).isPositive();
        assertThat(Cells.describe(page)).isEqualTo(Cells.describe(model.get(key).subMap(page.from(), page.until())));
        if (CellNames.compare(page.until(), query.until()) < 0) {
            assertThat(page.cells().length).isBetween(query.wantedBytes(), query.wantedBytes() + 800);
            assertThat(model.get(key).get(page.until()))
                    .as("the cell that did not fit")
                    .isNotNull();
        }
    }

    /** Its bounds are keys' hashes, where mistakes by one show. */
    private Slice randomSlice() {
        int one = Cells.hash(pick(KEYS));
        int other = Cells.hash(pick(KEYS));
        return new Slice(Math.min(one, other), Math.max(one, other) + (one == other ? 1 : random.nextInt(2)));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Ends with colliding pairs, so that one key that is never written shares its hash with one that is. */
    private static List<String> keysWithCollisions() {
        List<String> keys = new ArrayList<>(List.of("", "long".repeat(100)));
        IntStream.range(0, 20).forEach(number -> keys.add("key-" + number));
        Map<Integer, String> seen = new HashMap<>();
        for (int number = 0; keys.size() < 32; number++) {
            String key = "twin-" + number;
            String twin = seen.put(Cells.hash(key), key);
            if (twin != null) {
                keys.addAll(List.of(twin, key));
            }
        }
        return keys;
    }
}
