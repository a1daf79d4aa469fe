package dev.tidewater.bench.report;

import dev.tidewater.bench.engine.BenchException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** What {@code bench/machines/sample} wrote down on one machine. The script says what each column means. */
public record Samples(String host, String role, int cores, List<Row> rows) {
    private static final String FILE = "machine.csv";

    /** The columns after the first, in the file's order. */
    enum Column {
        BUSY_PERCENT,
        WAIT_PERCENT,
        PROCESS_PERCENT,
        RECEIVED_KB,
        SENT_KB,
        SENT_PACKETS,
        WRITTEN_KB,
        CONNECTIONS,
        DISK_FREE_MB,
        MEMORY_FREE_MB
    }

    /** The second or so that ended at this time. */
    record Row(long epochSecond, List<Long> values) {
        long get(Column column) {
            return values.get(column.ordinal());
        }
    }

    /** Empty if the directory has no samples, plain or compressed. */
    public static Optional<Samples> read(Path directory) {
        Path plain = directory.resolve(FILE);
        Path packed = directory.resolve(FILE + ".gz");
        if (!Files.exists(plain) && !Files.exists(packed)) {
            return Optional.empty();
        }
        try (InputStream in =
                Files.exists(plain) ? Files.newInputStream(plain) : new GZIPInputStream(Files.newInputStream(packed))) {
            return Optional.of(parse(new String(in.readAllBytes(), StandardCharsets.UTF_8)));
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            throw new BenchException("cannot read the samples in " + directory + ": " + e, e);
        }
    }

    static Samples parse(String text) {
        // The file may have been copied in the middle of a line.
        List<String> lines = text.substring(0, text.lastIndexOf('\n')).lines().toList();
        String[] title = lines.getFirst().split(" ", -1);
        long firstSecond = Long.parseLong(title[4]);
        List<Row> rows = new ArrayList<>();
        for (String line : lines.subList(2, lines.size())) {
            List<Long> numbers =
                    Stream.of(line.split(",", -1)).map(Long::valueOf).toList();
            rows.add(new Row(firstSecond + numbers.getFirst(), numbers.subList(1, 1 + Column.values().length)));
        }
        return new Samples(title[1], title[2], Integer.parseInt(title[3]), rows);
    }

    Samples during(long fromSecond, long untilSecond) {
        List<Row> within = rows.stream()
                .filter(row -> row.epochSecond() > fromSecond && row.epochSecond() <= untilSecond)
                .toList();
        return new Samples(host, role, cores, within);
    }

    double mean(Column column) {
        return rows.stream().mapToLong(row -> row.get(column)).average().orElse(0);
    }

    double least(Column column) {
        return rows.stream().mapToLong(row -> row.get(column)).min().orElse(0);
    }
}
