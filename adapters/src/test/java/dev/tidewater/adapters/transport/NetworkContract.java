package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Network.Lane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds with TLS and without. */
@Timeout(60)
abstract class NetworkContract {
    static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    static final int MIB = 1 << 20;

    final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();

    /** A node whose loop runs only while the test waits for something from it. */
    final class Node implements Network.Listener {
        final BlockingQueue<Runnable> mail = new LinkedBlockingQueue<>();
        final Deque<Object> heard = new ArrayDeque<>();
        final TcpNetwork network;

        Node(int port) throws IOException {
            this(port, tls());
        }

        Node(int port, Optional<MutualTls> tls) throws IOException {
            network = TcpNetwork.bind(new InetSocketAddress(LOOPBACK, port), "127.0.0.1", tls, mail::add);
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

    abstract Optional<MutualTls> tls();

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
    void anUrgentMessageArrivesWhileTheThreadOfABulkOneIsHeldUp() throws Exception {
        Semaphore arrivals = new Semaphore(0);
        Semaphore release = new Semaphore(0);
        TcpNetwork receiver = TcpNetwork.bind(new InetSocketAddress(LOOPBACK, 0), "127.0.0.1", tls(), _ -> {
            arrivals.release();
            release.acquireUninterruptibly();
        });
        opened.add(() -> release.release(3));
        opened.add(receiver);
        Node sender = new Node(0);
        // A connection's first message may come with its greeting, and so on the other thread.
        release.release();

        for (Lane lane : List.of(Lane.BULK, Lane.BULK, Lane.URGENT)) {
            sender.network.send(receiver.address(), lane, new byte[1]);
            await().atMost(Duration.ofSeconds(20))
                    .pollDelay(Duration.ofMillis(300))
                    .until(arrivals::tryAcquire);
        }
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
}
