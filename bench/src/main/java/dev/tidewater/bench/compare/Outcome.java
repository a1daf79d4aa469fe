package dev.tidewater.bench.compare;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.ReportFiles;
import dev.tidewater.bench.report.Stretch;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One run of one engine.
 *
 * @param stretches none if the run broke off or left no report
 */
record Outcome(
        String engine,
        String scenario,
        long events,
        boolean wrong,
        Map<String, Double> figures,
        List<Stretch> stretches,
        List<Recording.Second> seconds,
        List<String> caveats) {

    static Outcome read(String engine, String scenario, Path directory) {
        try {
            return of(engine, scenario, ReportFiles.read(directory));
        } catch (BenchException e) {
            return new Outcome(
                    engine, scenario, 0, false, Map.of(), List.of(), List.of(), List.of("it left no report"));
        }
    }

    static Outcome of(String engine, String scenario, Recording recording) {
        return new Outcome(
                engine,
                scenario,
                recording.answers().events(),
                recording.answers().wrong() > 0,
                new Figures(recording).numbers(),
                recording.stretches(),
                recording.seconds(),
                recording.notes().stream()
                        .filter(note -> note.startsWith("caveat") || note.startsWith("BROKE OFF"))
                        .toList());
    }

    static String title(String engine) {
        return switch (engine) {
            case "tidewater" -> "Tidewater";
            case "earlier" -> "Tidewater, earlier";
            case "flink" -> "Flink, RocksDB";
            case "flink-forst" -> "Flink, ForSt";
            case "streams" -> "Kafka Streams";
            default -> engine;
        };
    }

    /** Whether it ran to its end with every answer right. */
    boolean counts() {
        return !wrong && !stretches.isEmpty();
    }

    /** Not a number if the run has no such figure. */
    double figure(String name) {
        return figures.getOrDefault(name, Double.NaN);
    }

    /** The first whose name begins so. */
    Optional<Stretch> stretch(String name) {
        return stretches.stream()
                .filter(stretch -> stretch.name().startsWith(name))
                .findFirst();
    }

    List<Recording.Second> seconds(long fromSecond, long untilSecond) {
        return seconds.stream()
                .filter(second -> second.epochSecond() >= fromSecond && second.epochSecond() < untilSecond)
                .toList();
    }

    double worstMillis(Stretch stretch, double percentile) {
        return seconds(stretch.fromSecond(), stretch.untilSecond()).stream()
                .mapToDouble(second -> second.millisAt(percentile))
                .max()
                .orElse(Double.NaN);
    }
}
