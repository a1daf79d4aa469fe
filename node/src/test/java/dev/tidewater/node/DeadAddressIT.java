package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A broker's name has two addresses, as a host with IPv6 has, and the first drops connections. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second address on loopback")
class DeadAddressIT {
    private final List<AutoCloseable> toClose = new ArrayList<>();

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : toClose) {
            each.close();
        }
    }

    @Test
    void aControllerLeadsThroughTheSecondAddress(@TempDir Path directory) throws Exception {
        int port = FreePorts.reserve();
        int quorumPort = FreePorts.reserve();
        String listen = "127.0.0.1:" + FreePorts.reserve();
        String http = "127.0.0.1:" + FreePorts.reserve();
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.2 kafka\n127.0.0.1 kafka\n");
        dropConnections(new InetSocketAddress("127.0.0.2", port));
        toClose.add(Run.tidewater(
                "broker",
                "--dir=" + directory.resolve("kafka"),
                "--port=" + port,
                "--controller-port=" + quorumPort,
                "--set=advertised.listeners=PLAINTEXT://kafka:" + port + ",CONTROLLER://127.0.0.1:" + quorumPort));
        // So that Kafka's own client, which creates the topics, moves on sooner.
        Path client = Files.writeString(directory.resolve("client"), "socket.connection.setup.timeout.ms=1000\n");

        Run controller = new Run(
                Map.of("TIDEWATER_CONTROLLER_OPTS", "-Djdk.net.hosts.file=" + hosts),
                Run.HOME.resolve("tidewater"),
                "controller",
                "--job=metering",
                "--partitions=1",
                "--bootstrap=kafka:" + port,
                "--kafka-config=" + client,
                "--listen=" + listen,
                "--controllers=" + listen,
                "--http=" + http,
                "--store=" + directory.resolve("store"));
        toClose.add(controller);

        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(controller.output()).contains("Leading job"));
    }

    /** The kernel ignores callers once a listener's queue is full. */
    private void dropConnections(InetSocketAddress address) throws IOException {
        toClose.add(new ServerSocket(address.getPort(), 1, address.getAddress()));
        for (int callers = 0; callers < 4; callers++) {
            SocketChannel caller = SocketChannel.open();
            toClose.add(caller);
            caller.configureBlocking(false);
            caller.connect(address);
        }
    }
}
