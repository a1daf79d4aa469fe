package dev.tidewater.bench.report;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What {@code bench/machines/sample} wrote down on one machine. The script says what each column means. */
public record Samples(String host, String role, int cores, Series series) {
    /** Empty if the directory has no samples. */
    public static Optional<Samples> read(Path directory) {
        return SampleFiles.read(directory, "machine.csv", Samples::parse);
    }

    static Samples parse(List<String> lines) {
        String[] title = lines.get(0).split(" ", -1);
        Series series = Series.parse(lines.subList(1, lines.size()), Long.parseLong(title[4]));
        return new Samples(title[1], title[2], Integer.parseInt(title[3]), series);
    }

    Samples during(long fromSecond, long untilSecond) {
        return new Samples(host, role, cores, series.during(fromSecond, untilSecond));
    }

    double mean(String column) {
        return series.mean(column);
    }
}
