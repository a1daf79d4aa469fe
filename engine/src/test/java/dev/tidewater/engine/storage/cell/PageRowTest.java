package dev.tidewater.engine.storage.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageRowTest {
    private static final int CELLS = 2_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 30, 500, Integer.MAX_VALUE})
    void cellsThatAreCopiedAsTheyLieComeOutOnceEachAndWithinTheirPages(int pageBytes) {
        CellWriter all = new CellWriter();
        for (int i = 0; i < CELLS; i++) {
            all.add(nameOf(i), nameOf(i).length, nameOf(i), 0, i % 37 == 0 ? 3 : nameOf(i).length);
        }
        byte[] bound = nameOf(CELLS - 100);

        PageRow row = new PageRow(nameOf(0), pageBytes);
        for (CellReader cell = new CellReader().reset(all.toArray()); cell.next() && cell.compareTo(bound) < 0; ) {
            row.add(cell);
            row.addFollowing(cell, bound, Integer.MAX_VALUE);
        }

        List<String> copied = new ArrayList<>();
        byte[] from = nameOf(0);
        for (Page page : row.finish(bound)) {
            assertThat(page.from()).isEqualTo(from);
            assertThat(page.cells().length - 20).isLessThan(pageBytes);
            copied.addAll(cellsOf(page));
            from = page.until();
        }
        assertThat(from).isEqualTo(bound);
        assertThat(copied)
                .isEqualTo(cellsOf(new Page(nameOf(0), nameOf(CELLS), all.toArray()))
                        .subList(0, CELLS - 100));
    }

    private static List<String> cellsOf(Page page) {
        List<String> cells = new ArrayList<>();
        for (CellReader cell = new CellReader().reset(page.cells()); cell.next(); ) {
            assertThat(cell.compareTo(page.from())).isNotNegative();
            assertThat(cell.compareTo(page.until())).isNegative();
            cells.add(HexFormat.of().formatHex(cell.copyName()) + "="
                    + HexFormat.of().formatHex(cell.array(), cell.valueStart(), cell.end()));
        }
        return cells;
    }

    private static byte[] nameOf(int index) {
        return ByteBuffer.allocate(6)
                .put(CellNames.startOf("m"))
                .putInt(3 * index)
                .array();
    }
}
