package dev.tidewater.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody with no token and no certificate floods both ports of a process that has a small heap. */
class FloodIT {
    private static final String HOST = "127.0.0.1";
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(HOST, 0);

    /** Shorter than the deadline for a greeting, which would otherwise end the flood by itself. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @TempDir
    Path directory;

    private final List<Socket> flood = new ArrayList<>();
    private Secrets secrets;
    private SocketFactory tls;
    private Process node;
    private int httpPort;
    private Address peerAddress;

    /** A node's two ports and nothing else. It answers a peer's message, which is an address, by sending it back there. */
    static final class Victim {
        public static void main(String[] arguments) throws IOException {
            Defences defences = Defences.with(new Keyring(new Secrets(Path.of(arguments[0]))));
            ApiServer api = ApiServer.bind(ANY_PORT, HOST, defences.https(), defences.guard());
            Response ok = Response.ok("text/plain", "ok".getBytes(ISO_8859_1));
            api.add(List.of(
                    Route.get("/health", Route.Access.OPEN, _ -> ok), Route.get("/read", Route.Access.READ, _ -> ok)));
            TcpNetwork network = TcpNetwork.bind(ANY_PORT, HOST, defences.peers(), Runnable::run);
            network.listen(onMessage(message ->
                    network.send(new Address(new String(message, ISO_8859_1)), Network.Lane.URGENT, message)));
            System.out.println("ports " + api.url() + " " + network.address());
            System.in.read();
        }
    }

    @BeforeEach
    void start() throws Exception {
        secrets = DevelopmentSecrets.write(
                directory, "dev", List.of(), Instant.now().plus(Duration.ofDays(30)));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {Membership.trusting(secrets.authorities())}, null);
        tls = context.getSocketFactory();
        node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Victim.class.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String[] ports = node.inputReader()
                .lines()
                .filter(line -> line.startsWith("ports "))
                .findFirst()
                .orElseThrow()
                .split(" ", -1);
        httpPort = URI.create(ports[1]).getPort();
        peerAddress = new Address(ports[2]);
    }

    @AfterEach
    void stop() throws IOException {
        node.destroyForcibly().onExit().join();
        for (Socket socket : flood) {
            socket.close();
        }
    }

    @Test
    void unfinishedHeadersAndBodiesNeitherKillItNorKeepCallersOut() throws IOException {
        for (String unfinished : List.of(
                "GET /health HTTP/1.1\r\nX: " + "a".repeat(30_000),
                "GET /" + "a".repeat(64_000),
                "POST /read HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\n" + "a".repeat(60_000))) {
            flood(tls, httpPort, 400, unfinished);
            requireAnswers();
        }
    }

    @Test
    void silentConnectionsDoNotKeepCallersOut() throws IOException {
        flood(SocketFactory.getDefault(), httpPort, 4200, "");

        requireAnswers();
    }

    @Test
    void unfinishedHandshakesAreClosedToMakeRoomForAPeer() throws IOException {
        int port = URI.create("tcp://" + peerAddress).getPort();
        flood(SocketFactory.getDefault(), port, 1000, "\u0016\u0003\u0001\u0040\u0000" + "a".repeat(16_000));

        for (Socket early : flood.subList(0, 800)) {
            assertThat(hasBeenClosed(early)).isTrue();
        }
        CompletableFuture<byte[]> echo = new CompletableFuture<>();
        try (TcpNetwork peer = TcpNetwork.bind(
                ANY_PORT, HOST, Defences.with(new Keyring(secrets)).peers(), Runnable::run)) {
            peer.listen(onMessage(echo::complete));
            peer.send(peerAddress, Network.Lane.URGENT, peer.address().text().getBytes(ISO_8859_1));
            assertThat(echo).succeedsWithin(PATIENCE);
        }
    }

    private void flood(SocketFactory sockets, int port, int connections, String sent) throws IOException {
        for (int i = 0; i < connections; i++) {
            Socket socket = connect(sockets, port);
            flood.add(socket);
            try {
                socket.getOutputStream().write(sent.getBytes(ISO_8859_1));
            } catch (SocketException _) {
                // It may be turned away. What matters is what others find afterwards.
            }
        }
    }

    private void requireAnswers() throws IOException {
        assertThat(get("/health", "")).startsWith("HTTP/1.1 200");
        String token = secrets.tokens(Secrets.READ_TOKENS).getFirst();
        assertThat(get("/read", "Authorization: Bearer " + token + "\r\n")).startsWith("HTTP/1.1 200");
    }

    private String get(String path, String headers) throws IOException {
        try (Socket socket = connect(tls, httpPort)) {
            String request =
                    "GET " + path + " HTTP/1.1\r\nHost: " + HOST + "\r\nConnection: close\r\n" + headers + "\r\n";
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    private static Socket connect(SocketFactory sockets, int port) throws IOException {
        Socket socket = sockets.createSocket(HOST, port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static boolean hasBeenClosed(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    private static Network.Listener onMessage(Consumer<byte[]> action) {
        return new Network.Listener() {
            @Override
            public void onMessage(byte[] message) {
                action.accept(message);
            }

            @Override
            public void onDisconnect(Address peer) {}
        };
    }
}
