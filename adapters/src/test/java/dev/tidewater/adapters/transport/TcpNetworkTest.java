package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Network.Lane;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpNetworkTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final int MIB = 1 << 20;

    private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();

    /** A node whose loop runs only while the test waits for something from it. */
    private final class Node implements Network.Listener {
        final BlockingQueue<Runnable> mail = new LinkedBlockingQueue<>();
        final Deque<Object> heard = new ArrayDeque<>();
        final TcpNetwork network;

        Node(int port) throws IOException {
            network = TcpNetwork.bind(new InetSocketAddress(LOOPBACK, port), "127.0.0.1", mail::add);
            network.listen(this);
            opened.add(network);
        }

        @Override
        public void onMessage(byte[] message) {
            heard.add(message);
        }

        @Override
        public void onDisconnect(Address peer) {
            heard.add(peer);
        }

        Object next() throws InterruptedException {
            while (heard.isEmpty()) {
                mail.take().run();
            }
            return heard.remove();
        }

        void send(Node to, Lane lane, byte[] message) {
            network.send(to.network.address(), lane, message);
        }

        int port() {
            return Integer.parseInt(network.address().text().split(":")[1]);
        }
    }

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 70_000, 300_000, Frames.MAX_MESSAGE_BYTES})
    void deliversMessagesWholeOnBothLanes(int size) throws Exception {
        Node sender = new Node(0);
        Node receiver = new Node(0);
        byte[] message = new byte[size];
        new Random(size).nextBytes(message);
        for (Lane lane : Lane.values()) {
            sender.send(receiver, lane, message);
            sender.send(receiver, lane, new byte[] {7});
            assertThat(Arrays.equals((byte[]) receiver.next(), message)).isTrue();
            assertThat(receiver.next()).isEqualTo(new byte[] {7});
        }
    }

    @Test
    void reachesPeersByName() throws Exception {
        Node receiver = new Node(0);
        new Node(0).network.send(new Address("localhost:" + receiver.port()), Lane.URGENT, new byte[] {1});
        assertThat(receiver.next()).isEqualTo(new byte[] {1});
    }

    @Test
    void sendsToItselfThroughTheLoopWithoutCopying() throws Exception {
        Node node = new Node(0);
        byte[] message = {1};
        node.send(node, Lane.URGENT, message);
        assertThat(node.heard).isEmpty();
        assertThat(node.next()).isSameAs(message);
    }

    @Test
    void reportsAClosedPeerAndThenARefusalAndReconnectsWhenItIsBack() throws Exception {
        Node sender = new Node(0);
        Node receiver = new Node(0);
        sender.send(receiver, Lane.URGENT, new byte[] {1});
        receiver.next();

        receiver.network.close();
        assertThat(sender.next()).isEqualTo(receiver.network.address());
        sender.send(receiver, Lane.URGENT, new byte[] {2});
        assertThat(sender.next()).isEqualTo(receiver.network.address());

        Node restarted = new Node(receiver.port());
        sender.send(restarted, Lane.URGENT, new byte[] {3});
        assertThat(restarted.next()).isEqualTo(new byte[] {3});
    }

    @Test
    void aBusyLoopPausesBulkWithoutLosingItOrDelayingUrgentMessages() throws Exception {
        Node sender = new Node(0);
        Node receiver = new Node(0);
        int sent = 30;
        int untilPause = (int) (Inbox.PAUSE_BYTES / MIB);
        for (int i = 0; i < sent; i++) {
            sender.send(receiver, Lane.BULK, new byte[MIB]);
        }
        await().during(Duration.ofMillis(300)).until(() -> receiver.mail.size() == untilPause);
        sender.send(receiver, Lane.URGENT, new byte[1]);
        await().until(() -> receiver.mail.size() > untilPause);

        List<Integer> sizes = new ArrayList<>();
        while (sizes.size() <= sent) {
            sizes.add(((byte[]) receiver.next()).length);
        }
        assertThat(sizes.indexOf(1)).isEqualTo(untilPause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"474554202f20", "544944450200", "544944450109", "5449444501007fffffff", "544944450100ffffffff"})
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
    void opensBothLanesToAThousandPeersOnOneThread() throws Exception {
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
