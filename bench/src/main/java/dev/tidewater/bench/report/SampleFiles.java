package dev.tidewater.bench.report;

import dev.tidewater.bench.engine.BenchException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;

/** Reads the files that a machine writes during a run, and compresses when that ends. */
final class SampleFiles {
    private SampleFiles() {}

    /** Empty if there is no such file, plain or compressed. */
    static <T> Optional<T> read(Path directory, String name, Function<List<String>, T> parser) {
        Path plain = directory.resolve(name);
        Path packed = directory.resolve(name + ".gz");
        if (!Files.exists(plain) && !Files.exists(packed)) {
            return Optional.empty();
        }
        try (InputStream in =
                Files.exists(plain) ? Files.newInputStream(plain) : new GZIPInputStream(Files.newInputStream(packed))) {
            return Optional.of(parser.apply(wholeLines(new String(in.readAllBytes(), StandardCharsets.UTF_8))));
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            throw new BenchException("cannot read " + plain + ": " + e, e);
        }
    }

    /** The file may have been copied in the middle of a line. */
    static List<String> wholeLines(String text) {
        return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    }
}
