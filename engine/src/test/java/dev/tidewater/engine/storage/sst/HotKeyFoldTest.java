package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folds in which one key has more groups than are opened at once. */
class HotKeyFoldTest {
    private static final int ENTRIES = 20_000;

    private final SstFiles files = new SstFiles(new MemoryDisk(), new MemoryStore(), 1024, 1 << 20);

    @Test
    void aMillionSmallUpdatesOfOneKeyTakeLittleMoreMemoryThanTheirIndex() throws IOException {
        ByteWriter section = new ByteWriter(1 << 15);
        for (int update = 0; update < 1024; update++) {
            section.write(Cells.group("hot", Cells.filled("map", update % 100, update % 100 + 1, new byte[1])));
        }
        List<byte[]> sections = Collections.nCopies(1024, section.toArray());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        SstView layer = fold("run", sections);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(entriesOf("hot", List.of(layer))).hasSize(100);
        assertThat(allocated).isLessThan(100L << 20);
    }

    @Test
    void manyUpdatesWithLongNamesDoNotEachGetACopyOfTheirName() throws IOException {
        ByteWriter section = new ByteWriter(1 << 20);
        for (int update = 0; update < 10; update++) {
            NavigableMap<byte[], byte[]> cells = Cells.none();
            cells.put(Cells.name("first", 0), new byte[1]);
            cells.put(Arrays.copyOf(Cells.name("map", update), 50_000), new byte[1]);
            section.write(Cells.group("hot", cells));
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        SstView layer = fold("run", Collections.nCopies(100, section.toArray()));
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(entriesOf("hot", List.of(layer))).hasSize(10);
        assertThat(allocated).isLessThan(50L << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theNewestWriteOrDeletionWinsAcrossStretchesAndOverOlderRuns(long seed) throws IOException {
        Random random = new Random(seed);
        List<String> keys = twoKeysOfOneHash();
        Map<String, NavigableMap<byte[], byte[]>> model = new HashMap<>();
        keys.forEach(key -> model.put(key, Cells.filled("map", 0, ENTRIES, new byte[] {1})));
        SstView older = fold(
                "older",
                keys.stream().map(key -> Cells.group(key, model.get(key))).toList());
        List<byte[]> sections = new ArrayList<>();
        for (int group = 0; group < 5 * SstFlush.MAX_OPEN_GROUPS + 1; group++) {
            String key = keys.get(random.nextInt(2));
            NavigableMap<byte[], byte[]> cells = Cells.none();
            int at = random.nextInt(ENTRIES);
            if (random.nextInt(20) == 0) {
                RangeDeletions deletion = new RangeDeletions();
                deletion.add(Cells.name("map", at), Cells.name("map", at + 20), 0);
                cells.put(deletion.names().getFirst(), new byte[0]);
                model.get(key)
                        .subMap(Cells.name("map", at), Cells.name("map", at + 20))
                        .clear();
            }
            byte[] name = Cells.name("map", at + random.nextInt(3));
            byte[] value =
                    random.nextInt(5) == 0 ? null : Integer.toString(group).getBytes(UTF_8);
            cells.put(name, value);
            model.get(key).put(name, value);
            sections.add(Cells.group(key, cells));
        }

        List<SstView> layers = List.of(fold("newer", sections), older);

        for (String key : keys) {
            assertThat(entriesOf(key, layers)).isEqualTo(Cells.describe(model.get(key)));
        }
    }

    private SstView fold(String name, List<byte[]> sections) throws IOException {
        return new SstView(
                files.fold(name, ColumnFamily.ENTRIES, Slice.ALL, sections).orElseThrow(), Slice.ALL);
    }

    private List<String> entriesOf(String key, List<SstView> layers) throws IOException {
        List<String> entries = new ArrayList<>();
        byte[] from = Cells.name("map", 0);
        byte[] end = CellNames.endOfState(from);
        while (CellNames.compare(from, end) < 0) {
            Page page = files.read(layers, Cells.restOfState(key, from, 8 << 20));
            entries.addAll(Cells.describe(page));
            from = page.until();
        }
        return entries;
    }

    private static List<String> twoKeysOfOneHash() {
        Map<Integer, String> byHash = new HashMap<>();
        for (int n = 0; ; n++) {
            String other = byHash.put(Cells.hash("key-" + n), "key-" + n);
            if (other != null) {
                return List.of(other, "key-" + n);
            }
        }
    }
}
