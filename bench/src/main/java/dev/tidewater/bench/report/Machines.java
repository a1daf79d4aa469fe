package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.report.Samples.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** How busy each kind of machine was in each stretch, which shows what set a limit. */
public final class Machines {
    private static final String ROW = "  %-11s %5s %9s %7s %11s %6s %13s %13s %11s %13s %11s %9s %9s";

    private Machines() {}

    public static List<String> lines(List<Samples> machines, List<Stretch> stretches) {
        List<String> lines = new ArrayList<>();
        lines.add("Machines with a running process. Pairs are the median machine's mean and the busiest machine's.");
        lines.add(format(
                ROW,
                "",
                "count",
                "cpu %",
                "wait %",
                "own cores",
                "in all",
                "MB/s in",
                "MB/s out",
                "MB/s disk",
                "packets/s",
                "connections",
                "disk free",
                "RAM free"));
        for (Stretch stretch : stretches) {
            if (stretch.kind() != Stretch.Kind.WARM_UP) {
                lines.add(stretch.name());
                byRole(machines, stretch).forEach((role, group) -> lines.add(row(role, group)));
            }
        }
        return lines;
    }

    private static Map<String, List<Samples>> byRole(List<Samples> machines, Stretch stretch) {
        return machines.stream()
                .map(machine -> machine.during(stretch))
                .filter(machine -> machine.mean(Column.PROCESS_PERCENT) > 0)
                .collect(Collectors.groupingBy(Samples::role, TreeMap::new, Collectors.toList()));
    }

    private static String row(String role, List<Samples> group) {
        double ownCores = group.stream()
                .mapToDouble(machine -> machine.mean(Column.PROCESS_PERCENT) / 100)
                .sum();
        return format(
                ROW,
                role,
                group.size(),
                pair(group, "%.0f", machine -> machine.mean(Column.BUSY_PERCENT)),
                pair(group, "%.0f", machine -> machine.mean(Column.WAIT_PERCENT)),
                pair(group, "%.2f", machine -> machine.mean(Column.PROCESS_PERCENT) / 100),
                format("%.1f", ownCores),
                pair(group, "%.1f", machine -> machine.mean(Column.RECEIVED_KB) / 1000),
                pair(group, "%.1f", machine -> machine.mean(Column.SENT_KB) / 1000),
                pair(group, "%.0f", machine -> machine.mean(Column.WRITTEN_KB) / 1000),
                pair(group, "%.0f", machine -> machine.mean(Column.SENT_PACKETS)),
                pair(group, "%.0f", machine -> machine.mean(Column.CONNECTIONS)),
                format("%.1f GB", leastGigabytes(group, Column.DISK_FREE_MB)),
                format("%.1f GB", leastGigabytes(group, Column.MEMORY_FREE_MB)));
    }

    private static String pair(List<Samples> group, String number, ToDoubleFunction<Samples> figure) {
        double[] sorted = group.stream().mapToDouble(figure).sorted().toArray();
        return format(number + "/" + number, sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }

    private static double leastGigabytes(List<Samples> group, Column column) {
        return group.stream()
                        .mapToDouble(machine -> machine.least(column))
                        .min()
                        .orElse(0)
                / 1000;
    }
}
