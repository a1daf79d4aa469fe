package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.report.Stretch.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A table that sets each rescale beside the same traffic with no rescale. Stretches of one name share a row. */
public final class BesideControl {
    private static final String SEPARATOR = ", ";
    private static final String ROW = "  %-30s %4s %8s %8s %13s %10s %7s %9s %16s";

    private BesideControl() {}

    /** The name under which a stretch appears in the table. */
    public static String name(String traffic, String step) {
        return traffic + SEPARATOR + step;
    }

    static List<String> lines(Recording recording, double steadyP99) {
        Map<String, List<Stretch>> rows = recording.stretches(Kind.RESCALE, Kind.CONTROL).stream()
                .filter(stretch -> !traffic(stretch).isEmpty())
                .collect(Collectors.groupingBy(Stretch::name, LinkedHashMap::new, Collectors.toList()));
        if (rows.isEmpty()) {
            return List.of();
        }
        List<String> lines = new ArrayList<>();
        lines.add("added p99 in ms, beside the same traffic with no rescale; medians, but for the worst run:");
        lines.add(format(
                ROW,
                "",
                "runs",
                "added",
                "worst",
                "over control",
                "carried, s",
                "done, s",
                "moved",
                "stopping misses"));
        rows.values().forEach(runs -> lines.add(row(recording, runs, steadyP99)));
        return lines;
    }

    private static String row(Recording recording, List<Stretch> runs, double steadyP99) {
        Stretch first = runs.getFirst();
        ToDoubleFunction<Stretch> added = stretch -> recording.worstP99(stretch) - steadyP99;
        List<Stretch> controls = recording.stretches(Kind.CONTROL).stream()
                .filter(control -> traffic(control).equals(traffic(first)))
                .toList();
        boolean moves = first.kind() == Kind.RESCALE;
        return format(
                ROW,
                first.name(),
                runs.size(),
                Math.round(median(runs, added)),
                Math.round(runs.stream().mapToDouble(added).max().orElseThrow()),
                moves && !controls.isEmpty() ? format("%.0f", median(runs, added) - median(controls, added)) : "",
                moves ? format("%.1f", median(runs, Stretch::secondsToCarry)) : "",
                moves ? format("%.0f", median(runs, Stretch::secondsToFinish)) : "",
                moves ? Words.bytes(count(runs, Progress.MOVED_BYTES)) : "",
                count(runs, Progress.STOPPING_MISSES));
    }

    private static String traffic(Stretch stretch) {
        return stretch.name().substring(0, Math.max(0, stretch.name().indexOf(SEPARATOR)));
    }

    private static long count(List<Stretch> runs, String counter) {
        return Math.round(median(runs, stretch -> stretch.counters().getOrDefault(counter, 0L)));
    }

    private static double median(List<Stretch> runs, ToDoubleFunction<Stretch> figure) {
        double[] sorted = runs.stream().mapToDouble(figure).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }
}
