package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network.Lane;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpNetworkTest extends NetworkContract {
    @Override
    Optional<MutualTls> tls() {
        return Optional.empty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "474554202f20",
                "544944450100",
                "544944450200",
                "544944450409",
                "5449444504007fffffff",
                "544944450400ffffffff"
            })
    void hangsUpOnGarbage(String hex) throws Exception {
        Node node = new Node(0);
        try (Socket socket = new Socket(LOOPBACK, node.port())) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write(HexFormat.of().parseHex(hex));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(node.mail).isEmpty();
    }

    @Test
    void redialsAPeerThatTakesNothingAndDoesNotReportItGone() throws Exception {
        assumeTrue(Epoll.isAvailable());
        Node sender = new Node(0);
        List<Socket> accepted = new CopyOnWriteArrayList<>();
        Address deaf = acceptForever(LOOPBACK, accepted);
        await().atMost(Duration.ofSeconds(20)).until(() -> {
            sender.network.send(deaf, Lane.BULK, new byte[MIB]);
            return accepted.size() > 1;
        });
        assertThat(sender.mail).isEmpty();
    }

    @Test
    void opensBothLanesToAThousandPeersOnAFewThreads() throws Exception {
        // Linux routes all of 127/8 to loopback, so one listener can stand for every peer.
        assumeTrue(Epoll.isAvailable());
        Node sender = new Node(0);
        List<Socket> accepted = new CopyOnWriteArrayList<>();
        String port = acceptForever(null, accepted).text().split(":")[1];
        int threadsBefore = Thread.activeCount();
        for (int i = 0; i < 1000; i++) {
            sender.network.connect(new Address("127.0.%d.%d:%s".formatted(1 + i / 250, 1 + i % 250, port)));
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> accepted.size() == 2000);
        assertThat(Thread.activeCount()).isLessThan(threadsBefore + 10);
    }

    @Test
    void saysWhichAddressIsTaken() throws Exception {
        int port = new Node(0).port();
        assertThatThrownBy(() -> new Node(port)).hasMessageContaining("cannot listen on 127.0.0.1:" + port);
    }

    private Address acceptForever(InetAddress host, List<Socket> accepted) throws IOException {
        ServerSocket server = new ServerSocket(0, 4096, host);
        opened.add(server);
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Socket socket = server.accept();
                    opened.add(socket);
                    accepted.add(socket);
                }
            } catch (IOException _) {
                // The test is over.
            }
        });
        return new Address("127.0.0.1:" + server.getLocalPort());
    }
}
