package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Parameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutOfMemoryMarkIT {
    /** Asks for more than the heap has, as soon as the worker has taken its directory. */
    public static final class Hog implements JobProvider {
        @Override
        public String name() {
            return "hog";
        }

        @Override
        public Job job(Parameters parameters) {
            Path runs = Path.of(parameters.text("directory"), "runs");
            Thread.ofPlatform().daemon().start(() -> {
                while (!Files.exists(runs)) {
                    LockSupport.parkNanos(1_000_000);
                }
                System.out.println(new byte[1 << 30].length + new byte[1 << 30].hashCode());
            });
            return Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, _, _) -> {});
        }
    }

    @TempDir
    Path parent;

    @ParameterizedTest
    @ValueSource(strings = {"flag", "variable", "file"})
    void aWorkersJvmThatRunsOutOfMemorySaysSoInItsDirectoryHoweverThatWasNamed(String source) throws IOException {
        Path directory = parent.resolve("a worker");
        Path config = Files.writeString(
                parent.resolve("job.yaml"), source.equals("file") ? "worker:\n  dir: " + directory : "");
        try (Run worker = new Run(
                Map.of(
                        "TIDEWATER_WORKER_OPTS",
                        "-Xmx256m",
                        "TIDEWATER_DIR",
                        source.equals("variable") ? directory.toString() : ""),
                Run.HOME.resolve("tidewater"),
                "worker",
                source.equals("flag") ? "--dir=" + directory : "--config=" + config,
                "--jar=" + JobJar.write(parent.resolve("hog.jar"), Hog.class),
                "--param=directory=" + directory,
                "--id=w1",
                "--store=" + parent.resolve("store"),
                "--listen=127.0.0.1:" + FreePorts.reserve(),
                "--bootstrap=127.0.0.1:" + FreePorts.reserve(),
                "--controllers=127.0.0.1:" + FreePorts.reserve())) {
            await().atMost(Run.PATIENCE)
                    .until(() -> ProcessHandle.of(worker.pid()).isEmpty());

            assertThat(directory.resolve("out-of-memory")).as(worker.output()).exists();
        }
    }
}
