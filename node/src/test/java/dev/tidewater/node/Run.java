package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One run of the launcher, with what it prints to either stream, which stays in target/runs. */
final class Run implements AutoCloseable {
    static final Path HOME = Path.of(System.getProperty("tidewater.home"));
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private final String description;
    private final Process process;
    private final Path output;

    Run(Path launcher, Object... arguments) {
        this(
                Map.of("AWS_ACCESS_KEY_ID", S3Server.KEY_ID, "AWS_SECRET_ACCESS_KEY", S3Server.SECRET),
                launcher,
                arguments);
    }

    Run(Map<String, String> environment, Path launcher, Object... arguments) {
        List<String> command = Stream.concat(Stream.of(launcher), Stream.of(arguments))
                .map(String::valueOf)
                .toList();
        try {
            description = String.join(" ", command);
            output = Files.createTempFile(
                    Files.createDirectories(HOME.resolve("node/target/runs")), arguments[0] + "-", ".log");
            ProcessBuilder builder =
                    new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
            builder.environment().putAll(environment);
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Run tidewater(Object... arguments) {
        return new Run(HOME.resolve("tidewater"), arguments);
    }

    /** Waits for it to exit with 0, and returns what it printed. */
    String succeeds() {
        assertThat(exitCode()).as("%s printed:%n%s", description, output()).isZero();
        return output();
    }

    /** Waits for it to fail with one line, which is returned. */
    String failsInOneLine() {
        assertThat(exitCode()).as("%s printed:%n%s", description, output()).isNotZero();
        assertThat(output()).as(description).startsWith("tidewater: ").hasLineCount(1);
        return output();
    }

    String output() {
        try {
            return Files.readString(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long pid() {
        return process.pid();
    }

    /** Sends SIGTERM. */
    void terminate() {
        process.destroy();
    }

    int exitCode() {
        try {
            if (!process.waitFor(PATIENCE)) {
                process.destroy();
                throw new AssertionError(description + " did not end, and printed:\n" + output());
            }
            return process.exitValue();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
