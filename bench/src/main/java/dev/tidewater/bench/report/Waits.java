package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** How far a fault spread: the longest wait of each input partition's events, for those that it touched and the rest. */
final class Waits {
    private Waits() {}

    static List<String> lines(Recording recording, Stretch stretch) {
        Map<Integer, Integer> all = recording.sum(List.of(stretch)).longestMillis();
        Map<Integer, Integer> untouched = new HashMap<>(all);
        List<String> lines = new ArrayList<>();
        stretch.touched().forEach((fault, partitions) -> {
            lines.add(line(
                    "touched by " + fault,
                    partitions.stream().map(all::get).filter(Objects::nonNull).toList()));
            partitions.forEach(untouched::remove);
        });
        lines.add(line(stretch.touched().isEmpty() ? "all" : "untouched", untouched.values()));
        return lines;
    }

    private static String line(String group, Collection<Integer> longestMillis) {
        if (longestMillis.isEmpty()) {
            return "  " + group + ": no partitions";
        }
        List<Integer> sorted = longestMillis.stream().sorted().toList();
        return format(
                "  %s: %d partitions; longest wait %d ms in the worst, %d ms in the median one; %d over 500 ms",
                group,
                sorted.size(),
                sorted.getLast(),
                sorted.get(sorted.size() / 2),
                sorted.stream()
                        .filter(millis -> millis > Figures.PROMISE_MILLIS)
                        .count());
    }
}
