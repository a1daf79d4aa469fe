package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Parameters;
import dev.tidewater.engine.protocol.LastCall;
import dev.tidewater.engine.worker.call.CallTrace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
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

    /** Fills the heap for good, once the node handles what a thread throws. */
    public static final class Hoarder implements JobProvider {
        private static Object[] hoard = {};

        @Override
        public String name() {
            return "hoarder";
        }

        @Override
        public Job job(Parameters parameters) {
            Path runs = Path.of(parameters.text("directory"), "runs");
            Thread.ofPlatform().daemon().start(() -> {
                while (!Files.exists(runs) || Thread.getDefaultUncaughtExceptionHandler() == null) {
                    LockSupport.parkNanos(1_000_000);
                }
                while (true) {
                    hoard = new Object[] {hoard, new byte[10_000]};
                }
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
        Map<String, String> environment = Map.of(
                "TIDEWATER_WORKER_OPTS",
                "-Xmx256m",
                "TIDEWATER_DIR",
                source.equals("variable") ? directory.toString() : "");

        String output = runUntilItDies(
                Hog.class, directory, environment, source.equals("flag") ? "--dir=" + directory : "--config=" + config);

        assertThat(directory.resolve("out-of-memory")).as(output).exists();
    }

    /** The JVM exits only for the first thread that finds the heap full. Any other gets the error, as every thread does here. */
    @Test
    void aThreadThatEndsTheWorkerWhileTheHeapIsFullMarksTheCallAndSaysWhy() throws IOException {
        Path directory = Files.createDirectory(parent.resolve("w1"));
        byte[] inACall = new byte[CallTrace.BYTES];
        new CallTrace(ByteBuffer.wrap(inACall)).beginTerm("instance", "build", 1);
        // As it does when it enters a call for a record.
        ByteBuffer.wrap(inACall).putInt(0, 1);
        Path lastCall = Files.write(directory.resolve("last-call"), inACall);

        String output = runUntilItDies(
                Hoarder.class,
                directory,
                Map.of("TIDEWATER_WORKER_OPTS", "-Xmx256m -XX:-ExitOnOutOfMemoryError"),
                "--dir=" + directory);

        assertThat(output).contains("this node crashed: java.lang.OutOfMemoryError");
        assertThat(new CallTrace(ByteBuffer.wrap(Files.readAllBytes(lastCall))).lastCall("build"))
                .map(LastCall::exhausted)
                .contains(true);
    }

    /** Returns its output. */
    private String runUntilItDies(
            Class<? extends JobProvider> job, Path directory, Map<String, String> environment, String option)
            throws IOException {
        try (Run worker = new Run(
                environment,
                Run.HOME.resolve("tidewater"),
                "worker",
                option,
                "--jar=" + JobJar.write(parent.resolve("hog.jar"), job),
                "--param=directory=" + directory,
                "--id=w1",
                "--store=" + parent.resolve("store"),
                "--listen=127.0.0.1:" + FreePorts.reserve(),
                "--bootstrap=127.0.0.1:" + FreePorts.reserve(),
                "--controllers=127.0.0.1:" + FreePorts.reserve())) {
            await().atMost(Run.PATIENCE)
                    .until(() -> ProcessHandle.of(worker.pid()).isEmpty());
            return worker.output();
        }
    }
}
