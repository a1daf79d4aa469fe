package dev.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A run of {@code tidewater bench} that has ended. */
record BenchProcess(int exitCode, String printed) {
    static BenchProcess run(ProcessBuilder bench, Path scratch) throws IOException, InterruptedException {
        Path output = scratch.resolve("output.txt");
        bench.environment().put("TIDEWATER_NO_BUILD", "1");
        Process process =
                bench.redirectErrorStream(true).redirectOutput(output.toFile()).start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES))
                    .as(Files.readString(output))
                    .isTrue();
        } finally {
            process.destroy();
            process.waitFor();
        }
        return new BenchProcess(process.exitValue(), Files.readString(output));
    }
}
