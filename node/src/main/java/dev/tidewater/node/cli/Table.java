package dev.tidewater.node.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Aligned columns: names to the left, then figures to the right. */
final class Table {
    private final int nameColumns;
    private final int[] widths;
    private final List<List<String>> rows = new ArrayList<>();

    Table(int nameColumns, Object... headings) {
        this.nameColumns = nameColumns;
        this.widths = new int[headings.length];
        add(headings);
    }

    void add(Object... cells) {
        List<String> row = Stream.of(cells).map(String::valueOf).toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                String cell = row.get(column);
                String padding = " ".repeat(widths[column] - cell.length());
                text.append(column < nameColumns ? cell + padding : padding + cell);
                text.append(column < widths.length - 1 ? "  " : "\n");
            }
        }
        return text.toString();
    }
}
