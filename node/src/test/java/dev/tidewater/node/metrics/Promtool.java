package dev.tidewater.node.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.Programs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Prometheus's own checker, run in deploy/monitoring. */
public final class Promtool {
    public static final Path MONITORING = Path.of(System.getProperty("tidewater.home"), "deploy", "monitoring");

    private Promtool() {}

    public static void accepts(String input, String... arguments) throws IOException, InterruptedException {
        Stream<String> program =
                Stream.of(Programs.findOrSkip("prometheus", "promtool").toString());
        Process process = new ProcessBuilder(
                        Stream.concat(program, Stream.of(arguments)).toList())
                .directory(MONITORING.toFile())
                .redirectErrorStream(true)
                .start();
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("promtool printed:%n%s", output).isZero();
    }
}
