package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.tls.Authority;
import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network.Lane;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MutualTlsTest extends NetworkContract {
    private static final List<String> NAME = List.of("job" + Membership.SUFFIX);
    private static final Instant TOMORROW = Instant.now().plus(Duration.ofDays(1));

    /** A greeting, and then the message {@code [7]}. */
    private static final byte[] A_MESSAGE = HexFormat.of().parseHex("544944450400" + "00000001" + "07");

    private static Authority authority;
    private static Identity member;
    private static MutualTls tls;

    @BeforeAll
    static void issue() throws Exception {
        authority = new Authority(TOMORROW);
        member = authority.issue(NAME, TOMORROW);
        tls = new MutualTls(member);
    }

    @Override
    Optional<MutualTls> tls() {
        return Optional.of(tls);
    }

    static Stream<Named<Identity>> strangers() throws Exception {
        return Stream.of(
                Named.of("another authority", new Authority(TOMORROW).issue(NAME, TOMORROW)),
                Named.of("another job", authority.issue(List.of("other" + Membership.SUFFIX), TOMORROW)),
                Named.of("a web server", authority.issue(List.of("localhost", "127.0.0.1"), TOMORROW)),
                Named.of("expired", authority.issue(NAME, Instant.now().minusSeconds(60))));
    }

    /** Shows that the strangers below fail for who they are, and not for how this test speaks. */
    @Test
    void hearsAMemberThatUsesAnotherTlsLibrary() throws Exception {
        Node node = new Node(0);
        try (Socket socket = context(member.keyManagers()).getSocketFactory().createSocket(LOOPBACK, node.port())) {
            socket.getOutputStream().write(A_MESSAGE);

            assertThat(node.next()).isEqualTo(new byte[] {7});
        }
    }

    @ParameterizedTest
    @MethodSource("strangers")
    void hearsNothingFromAStranger(Identity stranger) throws Exception {
        Node node = new Node(0);

        assertHangsUp(context(stranger.keyManagers()).getSocketFactory().createSocket(LOOPBACK, node.port()));
        assertThat(node.mail).isEmpty();
    }

    @Test
    void hearsNothingWithoutACertificateOrWithoutTls() throws Exception {
        Node node = new Node(0);

        assertHangsUp(context(new KeyManager[0]).getSocketFactory().createSocket(LOOPBACK, node.port()));
        assertHangsUp(new Socket(LOOPBACK, node.port()));
        assertThat(node.mail).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("strangers")
    void tellsNothingToAStrangerAtAPeersAddress(Identity stranger) throws Exception {
        assertThat(firstByteSentTo(stranger)).isEqualTo(-1);
    }

    @Test
    void greetsAMemberThatUsesAnotherTlsLibrary() throws Exception {
        assertThat(firstByteSentTo(member)).isEqualTo('T');
    }

    @Test
    void reportsAPeerThatDiesWithoutAFarewell() throws Exception {
        Node sender = new Node(0);
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
            Address peer = new Address("127.0.0.1:" + server.getLocalPort());
            sender.network.send(peer, Lane.URGENT, new byte[] {1});
            try (Socket bare = server.accept()) {
                Socket secured =
                        context(member.keyManagers()).getSocketFactory().createSocket(bare, null, false);
                assertThat(secured.getInputStream().readNBytes(A_MESSAGE.length))
                        .endsWith(1);
            }

            assertThat(sender.next()).isEqualTo(peer);
        }
    }

    @Test
    void aRenewalAdmitsTheNewAuthorityAndLeavesOpenConnectionsAlone() throws Exception {
        Identity next = new Authority(TOMORROW).issue(NAME, TOMORROW);
        MutualTls renewed = new MutualTls(member);
        Node node = new Node(0, Optional.of(renewed));
        Node old = new Node(0);
        old.send(node, Lane.URGENT, new byte[] {1});
        node.next();

        renewed.renew(trusting(next, member));

        new Node(0, Optional.of(new MutualTls(next))).send(node, Lane.URGENT, new byte[] {2});
        assertThat(node.next()).isEqualTo(new byte[] {2});
        old.send(node, Lane.URGENT, new byte[] {3});
        assertThat(node.next()).isEqualTo(new byte[] {3});
        assertThat(old.mail).isEmpty();
    }

    @Test
    void theHolderOfAStolenKeyIsNotHeardOnceItsAuthorityIsRemoved() throws Exception {
        MutualTls renewed = new MutualTls(member);
        Node node = new Node(0, Optional.of(renewed));
        Node thief = new Node(0);
        thief.send(node, Lane.URGENT, new byte[] {1});
        node.next();

        renewed.renew(new Authority(TOMORROW).issue(NAME, TOMORROW));
        thief.send(node, Lane.URGENT, new byte[] {2});
        await().atMost(Duration.ofSeconds(50)).until(() -> !node.mail.isEmpty() || !thief.mail.isEmpty());
        List.copyOf(node.mail).forEach(Runnable::run);

        assertThat(node.heard).filteredOn(byte[].class::isInstance).isEmpty();
    }

    @Test
    void aChangeOfAuthorityInThreeStepsLooksLikeNobodysDeath() throws Exception {
        Identity next = new Authority(TOMORROW).issue(NAME, TOMORROW);
        List<MutualTls> ends = List.of(new MutualTls(member), new MutualTls(member));
        Node one = new Node(0, Optional.of(ends.getFirst()));
        Node other = new Node(0, Optional.of(ends.getLast()));

        for (Identity step : List.of(member, trusting(member, next), trusting(next, member), next)) {
            for (MutualTls end : ends) {
                end.renew(step);
                one.send(other, Lane.URGENT, new byte[] {1});
                assertThat(other.next()).isEqualTo(new byte[] {1});
                other.send(one, Lane.URGENT, new byte[] {2});
                assertThat(one.next()).isEqualTo(new byte[] {2});
            }
        }
    }

    @Test
    void aConnectionThatIsAcceptedDuringARenewalDoesNotKeepTheOldAuthority() throws Exception {
        Identity next = new Authority(TOMORROW).issue(NAME, TOMORROW);
        MutualTls tls = new MutualTls(member);
        EmbeddedChannel channel = new EmbeddedChannel();
        List<SslHandler> made = new ArrayList<>();

        tls.secure(channel, (end, allocator) -> {
            made.add(end.accepting(allocator));
            if (made.size() == 1) {
                assertThatCode(() -> tls.renew(next)).doesNotThrowAnyException();
            }
            return made.getLast();
        });

        assertThat(channel.pipeline().get(SslHandler.class)).isNotNull().isNotSameAs(made.getFirst());
        channel.finishAndReleaseAll();
    }

    /** One handshake that does not end stands for a flood of them. */
    @Test
    void aStrangersHandshakeHoldsUpNoMessageInEitherDirection() throws Exception {
        Identity stranger = new Authority(TOMORROW).issue(NAME, TOMORROW);
        CompletableFuture<Boolean> checking = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        Node node = new Node(
                0,
                Optional.of(new MutualTls(
                        member,
                        checks -> beforeCheckOf(stranger, checks, () -> {
                            checking.complete(true);
                            released.join();
                        }))));
        Node peer = new Node(0);
        peer.send(node, Lane.URGENT, new byte[] {1});
        node.next();

        try (Socket socket = context(stranger.keyManagers()).getSocketFactory().createSocket(LOOPBACK, node.port())) {
            ((SSLSocket) socket).startHandshake();
            checking.get();
            peer.send(node, Lane.URGENT, new byte[] {2});
            node.send(peer, Lane.URGENT, new byte[] {3});

            await().atMost(Duration.ofSeconds(30)).until(() -> !node.mail.isEmpty() && !peer.mail.isEmpty());
            assertThat(node.next()).isEqualTo(new byte[] {2});
            assertThat(peer.next()).isEqualTo(new byte[] {3});
        } finally {
            released.complete(true);
        }
    }

    /** It names no issuers, so that a stranger shows its certificate. */
    private static X509TrustManager beforeCheckOf(Identity client, X509TrustManager checks, Runnable action) {
        return new X509TrustManager() {
            @Override
            public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
                if (chain[0].equals(client.chain().getFirst())) {
                    action.run();
                }
                checks.checkClientTrusted(chain, type);
            }

            @Override
            public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
                checks.checkServerTrusted(chain, type);
            }

            @Override
            public X509Certificate[] getAcceptedIssuers() {
                return new X509Certificate[0];
            }
        };
    }

    private static Identity trusting(Identity own, Identity too) {
        return new Identity(
                own.key(),
                own.chain(),
                Stream.concat(own.authorities().stream(), too.authorities().stream())
                        .toList());
    }

    /** The sender's socket fills only if TLS stops reading too, rather than decrypting into a queue of its own. */
    @Test
    void aBusyLoopPushesBackOnTheSender() throws Exception {
        Node node = new Node(0);
        byte[] frame = new byte[Integer.BYTES + MIB];
        frame[1] = MIB >> 16;
        try (Socket bare = new Socket(LOOPBACK, node.port())) {
            Socket socket = context(member.keyManagers()).getSocketFactory().createSocket(bare, "", 0, false);
            Thread flood = Thread.ofPlatform().daemon().start(() -> {
                try {
                    socket.getOutputStream().write(A_MESSAGE);
                    for (int sent = 0; sent < 200; sent++) {
                        socket.getOutputStream().write(frame);
                    }
                } catch (IOException _) {
                    // The test is over.
                }
            });

            await().during(Duration.ofMillis(300)).until(() -> node.mail.size() == 1 + Inbox.PAUSE_BYTES / MIB);
            assertThat(flood.isAlive()).isTrue();
        }
    }

    private int firstByteSentTo(Identity listener) throws Exception {
        try (ServerSocket server =
                context(listener.keyManagers()).getServerSocketFactory().createServerSocket(0, 1, LOOPBACK)) {
            new Node(0).network.send(new Address("127.0.0.1:" + server.getLocalPort()), Lane.URGENT, new byte[] {1});
            try (SSLSocket socket = (SSLSocket) server.accept()) {
                return socket.getInputStream().read();
            } catch (IOException _) {
                return -1;
            }
        }
    }

    private static void assertHangsUp(Socket socket) throws IOException {
        try (socket) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write(A_MESSAGE);
            socket.getInputStream().readAllBytes();
        } catch (SocketTimeoutException e) {
            throw new AssertionError("the node kept the connection", e);
        } catch (IOException _) {
            // An alert and a reset are both ways to hang up.
        }
    }

    private static SSLContext context(KeyManager[] keys) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys, new TrustManager[] {Membership.trusting(member.authorities())}, null);
        return context;
    }
}
