package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.CellReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys that are larger than a step. {@link LayeredReadModelTest} has the random cases. */
class StateScanTest {
    private static final int LARGE = 20_000;

    private final SstFiles files = new SstFiles(new MemoryDisk(), new MemoryStore(), 4096, 1 << 20);
    private final List<SstView> layers = new ArrayList<>();
    private int steps;

    /** Each key has 20 MB before the small state "b", and as much after it. */
    @BeforeEach
    void fill() throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.filled("a", 0, LARGE, new byte[1000]);
        cells.putAll(Cells.filled("b", 0, 3, new byte[1]));
        cells.putAll(Cells.filled("c", 0, LARGE, new byte[1000]));
        List<byte[]> sections = List.of(Cells.group("one", cells), Cells.group("two", cells));
        layers.add(SstView.of(
                files.fold("run", ColumnFamily.ENTRIES, Slice.ALL, sections).orElseThrow()));
    }

    @Test
    void aStepThatIsSpentInAnotherStateGoesOnBehindIt() throws IOException {
        assertThat(countCellsOf("b")).isEqualTo(6);
        assertThat(steps).isBetween(2, 5);
    }

    @Test
    void aLargeMapComesInPiecesWithEachEntryOnce() throws IOException {
        assertThat(countCellsOf("c")).isEqualTo(2 * LARGE);
        assertThat(steps).isBetween(38, 45);
    }

    @Test
    void aRunThatCannotBeReadFailsTheStep() {
        files.forget("run");

        assertThatThrownBy(() -> countCellsOf("b")).isInstanceOf(IOException.class);
    }

    private int countCellsOf(String state) throws IOException {
        byte[] start = CellNames.startOf(state);
        StateScan.Query query =
                new StateScan.Query(new byte[0], start, CellNames.endOfState(start), 10_000, (_, _) -> true);
        int count = 0;
        for (Optional<CellPosition> next = Optional.of(CellPosition.startOf(0)); next.isPresent(); steps++) {
            StateScan.Step step = StateScan.run(files, layers, List.of(), Slice.ALL, next.get(), query);
            for (StateScan.Row row : step.rows()) {
                for (CellReader cell = new CellReader().reset(row.cells()); cell.next(); ) {
                    count++;
                }
            }
            next = step.next();
        }
        return count;
    }
}
