package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryFilterTest {
    private static final String KEY = "key";

    private final Random random = new Random(1);
    private final List<byte[]> stored = ids(2_000);
    private final List<byte[]> others = ids(2_000);
    private SstFiles files = filesWithBlocksOf(4096);
    private int runs;

    @ParameterizedTest
    @ValueSource(ints = {64, 200, 4096})
    void rulesOutNearlyAllOtherIdsAndNoStoredOne(int blockBytes) throws IOException {
        files = filesWithBlocksOf(blockBytes);
        List<SstView> layers = List.of(write(stored, true));
        readAll(layers, stored);

        assertThat(countAbsent(layers, stored)).isZero();
        assertThat(countAbsent(layers, others)).isGreaterThan(1_950);
    }

    @Test
    void aRunThatHasNotBeenReadRulesNothingOut() throws IOException {
        assertThat(countAbsent(List.of(write(stored, true)), others)).isZero();
    }

    @Test
    void aRunWithoutFiltersRulesOutOnlyWhatLiesBeyondItsNames() throws IOException {
        List<SstView> layers = List.of(write(ids(100), true), write(stored, false));
        readAll(layers, stored);

        assertThat(countAbsent(layers, stored)).isZero();
        assertThat(countAbsent(layers, others)).isLessThan(20);
    }

    @Test
    void numbersAndNamesThatMostlyRepeatEachOtherGetNoFilter() throws IOException {
        List<byte[]> numbers =
                IntStream.range(0, 2_000).mapToObj(n -> Cells.name("seen", n)).toList();
        List<byte[]> rising = IntStream.range(0, 2_000)
                .mapToObj(n -> nameOf("order-number-" + n))
                .toList();

        for (List<byte[]> names : List.of(numbers, rising)) {
            assertThat(write(names, true).bytes()).isEqualTo(write(names, false).bytes());
        }
    }

    private static SstFiles filesWithBlocksOf(int blockBytes) {
        return new SstFiles(new MemoryDisk(), new MemoryStore(), blockBytes, 16 << 20);
    }

    private List<byte[]> ids(int count) {
        return Stream.generate(() -> nameOf(new UUID(random.nextLong(), random.nextLong()).toString()))
                .limit(count)
                .toList();
    }

    private static byte[] nameOf(String id) {
        return (new String(CellNames.startOf("seen"), UTF_8) + id).getBytes(UTF_8);
    }

    private SstView write(List<byte[]> names, boolean filtersEntries) throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        names.forEach(name -> cells.put(name, new byte[1]));
        files.filterEntries(filtersEntries);
        return SstView.of(files.fold("run" + runs++, ColumnFamily.ENTRIES, Slice.ALL, List.of(Cells.group(KEY, cells)))
                .orElseThrow());
    }

    private void readAll(List<SstView> layers, List<byte[]> names) throws IOException {
        for (byte[] name : names) {
            assertThat(files.read(layers, Cells.point(KEY, name)).cells()).isNotEmpty();
        }
    }

    private long countAbsent(List<SstView> layers, List<byte[]> names) {
        return names.stream()
                .filter(name -> files.isSurelyAbsent(layers, KEY.getBytes(UTF_8), name))
                .count();
    }
}
