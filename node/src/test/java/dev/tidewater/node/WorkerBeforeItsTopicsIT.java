package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a change of the graph, an old controller listens long before the new one has created the new topics. */
class WorkerBeforeItsTopicsIT {
    private final int kafka = FreePorts.reserve();
    private final int oldController = FreePorts.reserve();
    private final int newController = FreePorts.reserve();

    @TempDir
    Path directory;

    @Test
    void itWaitsAndJoinsOnceTheyExist() throws IOException {
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir=" + directory.resolve("broker"),
                        "--port=" + kafka,
                        "--controller-port=" + FreePorts.reserve());
                Run worker = node("worker", "--id=w1", "--dir=" + directory.resolve("w1"), "--warm-up=0")) {
            try (var _ = new ServerSocket(oldController, 50, InetAddress.getLoopbackAddress())) {
                await().atMost(Run.PATIENCE).until(() -> worker.output().contains("has no topic"));
            }
            try (Run controller = node("controller", "--listen=127.0.0.1:" + newController, "--partitions=1")) {
                await().atMost(Run.PATIENCE)
                        .until(() -> controller.output().contains("Admitted w1")
                                || ProcessHandle.of(worker.pid()).isEmpty());

                assertThat(controller.output()).as(worker::output).contains("Admitted w1");
            }
        }
    }

    private Run node(String... command) {
        Stream<String> shared = Stream.of(
                "--job=metering",
                "--bootstrap=127.0.0.1:" + kafka,
                "--controllers=127.0.0.1:%d,127.0.0.1:%d".formatted(oldController, newController),
                "--store=" + directory.resolve("store"),
                "--http=127.0.0.1:0");
        return new Run(
                Map.of("TIDEWATER_WORKER_OPTS", "-Xmx256m"),
                Run.HOME.resolve("tidewater"),
                Stream.concat(Stream.of(command), shared).toArray());
    }
}
