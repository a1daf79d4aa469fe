package dev.tidewater.node.kubernetes;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.tls.Authority;
import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.node.remote.UnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stand-in for an API server accepts connections and then says nothing, as when its machine is lost. Each test waits out one request's timeout. */
class SilentApiServerIT {
    /** An empty SETTINGS frame, with which a server begins HTTP/2. */
    private static final byte[] SETTINGS = {0, 0, 0, 4, 0, 0, 0, 0, 0};

    private final List<Socket> connections = new CopyOnWriteArrayList<>();

    /** All that it answers in HTTP/1.1. */
    private volatile byte[] greeting = {};

    @TempDir
    Path account;

    @Test
    void aRequestAfterATimeoutGetsANewConnection() throws Exception {
        assertThat(connectionsForTwoRequests("http/1.1")).isEqualTo(2);
    }

    @Test
    void alsoIfTheServerSpeaksHttp2() throws Exception {
        int used = connectionsForTwoRequests("h2", "http/1.1");

        assertThat(used).isEqualTo(2);
    }

    @Test
    void alsoIfItGoesSilentInTheMiddleOfAnAnswer() throws Exception {
        greeting = "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{".getBytes(US_ASCII);

        assertThat(connectionsForTwoRequests("http/1.1")).isEqualTo(2);
    }

    @Test
    void aTokenOfTwoLinesIsRefusedAndNotPrinted() throws Exception {
        fillAccount("first\nsecond");
        WorkerDeployment deployment = new WorkerDeployment(URI.create("https://localhost:1"), account, "workers");

        assertThatThrownBy(deployment::read).hasMessageContaining("one line").hasMessageNotContaining("second");
    }

    private Identity fillAccount(String token) throws Exception {
        Instant expiry = Instant.now().plus(Duration.ofDays(1));
        Identity identity = new Authority(expiry).issue(List.of("localhost"), expiry);
        Files.writeString(account.resolve("ca.crt"), Pem.of(identity.authorities()));
        Files.writeString(account.resolve("token"), token);
        Files.writeString(account.resolve("namespace"), "dummy");
        return identity;
    }

    private int connectionsForTwoRequests(String... protocols) throws Exception {
        Identity identity = fillAccount("dummy");
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(identity.keyManagers(), null, null);
        try (SSLServerSocket server = (SSLServerSocket)
                tls.getServerSocketFactory().createServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            SSLParameters parameters = server.getSSLParameters();
            parameters.setApplicationProtocols(protocols);
            server.setSSLParameters(parameters);
            Thread.ofVirtual().start(() -> acceptAll(server));
            WorkerDeployment deployment =
                    new WorkerDeployment(URI.create("https://localhost:" + server.getLocalPort()), account, "workers");

            assertThatThrownBy(deployment::read)
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("timed out");
            CompletableFuture<Replicas> second =
                    CompletableFuture.supplyAsync(deployment::read, Thread::startVirtualThread);
            await().atMost(Duration.ofMinutes(1)).until(() -> second.isDone() || connections.size() > 1);
            return connections.size();
        } finally {
            for (Socket connection : connections) {
                connection.close();
            }
        }
    }

    private void acceptAll(SSLServerSocket server) {
        try {
            while (true) {
                SSLSocket connection = (SSLSocket) server.accept();
                connections.add(connection);
                connection.startHandshake();
                if ("h2".equals(connection.getApplicationProtocol())) {
                    connection.getOutputStream().write(SETTINGS);
                } else if (connection.getInputStream().read() >= 0) {
                    connection.getOutputStream().write(greeting);
                }
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }
}
