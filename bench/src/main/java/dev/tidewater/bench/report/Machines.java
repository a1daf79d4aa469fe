package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** How busy each kind of machine was in each stretch, which shows what set a limit. */
public final class Machines {
    private static final String ROW = "  %-11s %5s %9s %8s %7s %11s %6s %13s %13s %11s %13s %11s %9s %9s";

    private static final long PERIOD_SECONDS = 30;

    private record Period(String name, long fromSecond, long untilSecond) {}

    private Machines() {}

    public static List<String> lines(List<Samples> machines, Recording recording) {
        List<String> lines = new ArrayList<>();
        lines.add("Machines with a running process. Pairs are the median machine's mean and the busiest machine's.");
        lines.add(format(
                ROW,
                "",
                "count",
                "cpu %",
                "stolen %",
                "disk %",
                "own cores",
                "in all",
                "MB/s in",
                "MB/s out",
                "MB/s disk",
                "packets/s",
                "connections",
                "disk free",
                "RAM free"));
        for (Period period : periods(recording)) {
            lines.add(period.name());
            byRole(machines, period).forEach((role, group) -> lines.add(row(role, group)));
        }
        return lines;
    }

    /** A run that broke off has no stretches, and the most need of these figures. */
    private static List<Period> periods(Recording recording) {
        if (recording.seconds().isEmpty()) {
            return List.of(new Period("the whole run, which never went live", 0, Long.MAX_VALUE));
        }
        long live = recording.seconds().getFirst().epochSecond();
        List<Period> periods = new ArrayList<>();
        periods.add(new Period("the end of the history", live - PERIOD_SECONDS, live));
        recording.stretches().stream()
                .filter(stretch -> stretch.kind() != Stretch.Kind.WARM_UP)
                .forEach(stretch ->
                        periods.add(new Period(stretch.name(), stretch.fromSecond(), stretch.untilSecond())));
        if (recording.stretches().isEmpty()) {
            for (long second = 0; second < recording.seconds().size(); second += PERIOD_SECONDS) {
                periods.add(new Period("from second " + second, live + second, live + second + PERIOD_SECONDS));
            }
        }
        return periods;
    }

    private static Map<String, List<Samples>> byRole(List<Samples> machines, Period period) {
        return machines.stream()
                .map(machine -> machine.during(period.fromSecond(), period.untilSecond()))
                .filter(machine -> machine.mean("process") > 0)
                .collect(Collectors.groupingBy(Samples::role, TreeMap::new, Collectors.toList()));
    }

    private static String row(String role, List<Samples> group) {
        double ownCores = group.stream()
                .mapToDouble(machine -> machine.mean("process") / 100)
                .sum();
        return format(
                ROW,
                role,
                group.size(),
                pair(group, "%.0f", machine -> machine.mean("busy")),
                pair(group, "%.0f", machine -> machine.mean("stolen")),
                pair(group, "%.0f", machine -> machine.mean("disk_wait")),
                pair(group, "%.2f", machine -> machine.mean("process") / 100),
                format("%.1f", ownCores),
                pair(group, "%.1f", machine -> machine.mean("received_kb") / 1000),
                pair(group, "%.1f", machine -> machine.mean("sent_kb") / 1000),
                pair(group, "%.0f", machine -> machine.mean("written_kb") / 1000),
                pair(group, "%.0f", machine -> machine.mean("sent_packets")),
                pair(group, "%.0f", machine -> machine.mean("connections")),
                format("%.1f GB", leastGigabytes(group, "disk_free_mb")),
                format("%.1f GB", leastGigabytes(group, "memory_free_mb")));
    }

    private static String pair(List<Samples> group, String number, ToDoubleFunction<Samples> figure) {
        double[] sorted = group.stream().mapToDouble(figure).sorted().toArray();
        return format(number + "/" + number, sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }

    private static double leastGigabytes(List<Samples> group, String column) {
        return group.stream()
                        .mapToDouble(
                                machine -> machine.series().values(column).min().orElse(0))
                        .min()
                        .orElse(0)
                / 1000;
    }
}
