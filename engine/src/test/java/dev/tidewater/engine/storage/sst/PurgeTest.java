package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PurgeTest {
    private static final int KEYS = 100;

    private final SstFiles files = new SstFiles(new MemoryDisk(), new MemoryStore(), 1024, 1 << 20);
    private final Random random = new Random(1);

    @Test
    void aSlidingWindowRewritesOnlyItsOldestFile() throws IOException {
        List<SstView> layers = List.of(deletions(0, 90), puts(200, 300), puts(100, 200), puts(0, 100));

        List<SstView> purged = purge(List.of(), layers, false);

        assertThat(namesOf(purged)).containsExactly("200-300", "100-200", "tail");
        assertThat(files.deadBytesOf(purged).total()).isZero();
    }

    @Test
    void oneDeletionIsEnoughToRewriteTheFileThatItTouches() throws IOException {
        List<SstView> layers = List.of(deletions(150, 151), puts(200, 300), puts(100, 200), puts(0, 100));

        assertThat(purge(List.of(), layers, false)).isEqualTo(layers);
        assertThat(namesOf(purge(List.of(), layers, true))).containsExactly("200-300", "tail", "0-100");
    }

    @Test
    void aRangeDeletionCountsForAllThatItHides() throws IOException {
        RangeDeletions stretch = new RangeDeletions();
        stretch.add(Cells.name("slots", 0), Cells.name("slots", 101), 0);
        NavigableMap<byte[], byte[]> cell = Cells.none();
        cell.put(stretch.names().getFirst(), new byte[0]);
        List<SstView> layers = List.of(fold("cleared", () -> cell), puts(200, 300), puts(100, 200), puts(0, 100));

        assertThat(files.deadBytesOf(layers).share()).isBetween(0.31, 0.37);
        assertThat(namesOf(purge(List.of(), layers, false))).containsExactly("200-300", "tail");
    }

    @Test
    void overwrittenCellsAreFoundWithoutAnyDeletion() throws IOException {
        List<SstView> layers = List.of(puts(0, 50), puts(0, 100));

        assertThat(files.deadBytesOf(layers).share()).isBetween(0.28, 0.38);
        assertThat(files.deadBytesOf(purge(List.of(), layers, false)).total()).isZero();
    }

    @Test
    void deletionsThatMustStayStillFreeWhatTheyHide() throws IOException {
        List<SstView> purged = purge(List.of(deletions(0, 100)), List.of(puts(100, 200), puts(0, 100)), false);

        assertThat(namesOf(purged)).containsExactly("deletions", "100-200");
    }

    /** Also checks that every key reads as before. */
    private List<SstView> purge(List<SstView> above, List<SstView> inputs, boolean ofEveryDeletion) throws IOException {
        Purge purge = new Purge(above, inputs, ofEveryDeletion);
        List<SstView> layers = purge.layers();
        for (Purge.Replacement each : purge.write(files, "head", "tail", () -> false)) {
            layers = SstViews.replace(
                    each.inputs(), each.output().map(SstView::of).stream().toList(), layers);
        }
        for (int key = 0; key < KEYS; key++) {
            assertThat(cellsOf("key-" + key, layers)).isEqualTo(cellsOf("key-" + key, purge.layers()));
        }
        return layers;
    }

    private List<String> cellsOf(String key, List<SstView> layers) throws IOException {
        List<String> cells = new ArrayList<>();
        byte[] from = CellNames.startOf("slots");
        byte[] end = CellNames.endOfState(from);
        while (CellNames.compare(from, end) < 0) {
            Page page = files.read(layers, Cells.restOfState(key, from, 1 << 20));
            cells.addAll(Cells.describe(page));
            from = page.until();
        }
        return cells;
    }

    private SstView puts(int from, int until) throws IOException {
        return fold(from + "-" + until, () -> {
            NavigableMap<byte[], byte[]> cells = Cells.none();
            for (int slot = from; slot < until; slot++) {
                byte[] value = new byte[12];
                random.nextBytes(value);
                cells.put(Cells.name("slots", slot), value);
            }
            return cells;
        });
    }

    private SstView deletions(int from, int until) throws IOException {
        return fold("deletions", () -> Cells.filled("slots", from, until, null));
    }

    private SstView fold(String name, Supplier<NavigableMap<byte[], byte[]>> cells) throws IOException {
        List<byte[]> groups = IntStream.range(0, KEYS)
                .mapToObj(key -> Cells.group("key-" + key, cells.get()))
                .toList();
        return SstView.of(
                files.fold(name, ColumnFamily.ENTRIES, Slice.ALL, groups).orElseThrow());
    }

    private static List<String> namesOf(List<SstView> layers) {
        return layers.stream().map(layer -> layer.run().name()).toList();
    }
}
