package dev.tidewater.bench.report;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Named figures for each second.
 *
 * @param rows by the second of the clock at which theirs ended
 */
record Series(List<String> columns, NavigableMap<Long, long[]> rows) {
    /** Lines of CSV with a header. The first column counts seconds from {@code origin}. */
    static Series parse(List<String> lines, long origin) {
        List<String> columns =
                lines.isEmpty() ? List.of() : List.of(lines.getFirst().split(",", -1));
        NavigableMap<Long, long[]> rows = new TreeMap<>();
        lines.stream()
                .skip(1)
                .map(line -> Stream.of(line.split(",", -1))
                        .mapToLong(Long::parseLong)
                        .toArray())
                .forEach(row -> rows.put(origin + row[0], row));
        return new Series(columns, rows);
    }

    Series during(long fromSecond, long untilSecond) {
        return new Series(columns, rows.subMap(fromSecond, false, untilSecond, true));
    }

    /** None if there is no such column. */
    LongStream values(String column) {
        int index = columns.indexOf(column);
        return index < 0 ? LongStream.empty() : rows.values().stream().mapToLong(row -> row[index]);
    }

    double mean(String column) {
        return values(column).average().orElse(0);
    }
}
