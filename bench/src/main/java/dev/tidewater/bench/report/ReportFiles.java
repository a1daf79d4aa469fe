package dev.tidewater.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.tidewater.bench.engine.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A run's files: {@code report.json}, with the figures and the recording behind them, {@code seconds.csv} and a chart. */
public final class ReportFiles {
    private static final String REPORT = "report.json";
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private ReportFiles() {}

    record Report(Map<String, Double> figures, List<String> summary, List<BesideRelay> relay, Recording recording) {}

    public static void write(Path directory, Recording recording) {
        Figures figures = new Figures(recording);
        try {
            Files.createDirectories(directory);
            JSON.writerWithDefaultPrettyPrinter()
                    .writeValue(
                            directory.resolve(REPORT).toFile(),
                            new Report(figures.numbers(), figures.lines(), BesideRelay.all(recording), recording));
            Files.write(directory.resolve("seconds.csv"), csv(recording));
            Files.writeString(directory.resolve("latency.svg"), new LatencyChart(recording).svg());
        } catch (IOException e) {
            throw new BenchException("cannot write the report in " + directory + ": " + e, e);
        }
    }

    public static boolean areIn(Path directory) {
        return Files.exists(directory.resolve(REPORT));
    }

    public static Recording read(Path directory) {
        try {
            return JSON.readValue(directory.resolve(REPORT).toFile(), Report.class)
                    .recording();
        } catch (IOException e) {
            throw new BenchException("cannot read " + directory.resolve(REPORT) + ": " + e.getMessage(), e);
        }
    }

    private static List<String> csv(Recording recording) {
        Map<Long, String> names = new HashMap<>();
        for (Stretch stretch : recording.stretches()) {
            recording.secondsOf(stretch).forEach(second -> names.put(second.epochSecond(), stretch.name()));
        }
        List<String> rows = new ArrayList<>(
                List.of("second,epoch_second,stretch,events,p50_ms,p99_ms,max_ms,sender_lag_ms,relay_p99_ms"));
        for (Recording.Second second : recording.seconds()) {
            rows.add(Words.format(
                    "%d,%d,\"%s\",%d,%.2f,%.2f,%.2f,%.2f,%s",
                    second.epochSecond() - recording.seconds().getFirst().epochSecond(),
                    second.epochSecond(),
                    names.getOrDefault(second.epochSecond(), ""),
                    second.latencies().getTotalCount(),
                    second.millisAt(50),
                    second.millisAt(99),
                    second.millisAt(100),
                    second.senderLagMicros() / 1000.0,
                    second.hasProbes() ? Words.format("%.2f", second.relayMillisAt(99)) : ""));
        }
        return rows;
    }
}
