package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutOfMemoryMarkIT {
    @TempDir
    Path parent;

    /** It has too little room for its classes, which ends the JVM as a full heap does, but at once. */
    @Test
    void aWorkersJvmThatRunsOutOfMemorySaysSoInItsDirectory() throws IOException {
        Path directory = Files.createDirectory(parent.resolve("a worker"));
        try (Run worker = new Run(
                Map.of("TIDEWATER_WORKER_OPTS", "-Xmx256m -XX:MaxMetaspaceSize=1m"),
                Run.HOME.resolve("tidewater"),
                "worker",
                "--dir",
                directory.toString())) {
            await().atMost(Run.PATIENCE)
                    .until(() -> ProcessHandle.of(worker.pid()).isEmpty());

            assertThat(directory.resolve("out-of-memory")).as(worker.output()).exists();
        }
    }
}
