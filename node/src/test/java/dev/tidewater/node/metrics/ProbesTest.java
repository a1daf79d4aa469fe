package dev.tidewater.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.JobAccess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The two probes, wired as in a worker, whose engine is in a slow call. */
@Timeout(60)
class ProbesTest {
    @Test
    void aCallerOfReadyDoesNotHoldUpTheLivenessProbe() throws Exception {
        Monitor monitor = new Monitor(_ -> {}, () -> 0);
        monitor.watchWorker(List.of(), Optional::empty);
        monitor.joinedWhen(() -> true);
        CountDownLatch asked = new CountDownLatch(1);
        JobAccess job = (JobAccess)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {JobAccess.class}, (_, _, _) -> {
                    asked.countDown();
                    return monitor.hasJoined();
                });
        try (ApiServer server = ApiServer.bind(
                        new InetSocketAddress("127.0.0.1", 0),
                        "127.0.0.1",
                        Optional.empty(),
                        (_, _) -> Optional.empty());
                Socket caller = new Socket("127.0.0.1", URI.create(server.url()).getPort())) {
            server.add(monitor.routes());
            server.serve(job, "kafka:9092");
            assertThat(probe(server)).isEqualTo(200);

            long startNanos = System.nanoTime();
            caller.getOutputStream()
                    .write("GET /v1/ready HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            asked.await();
            assertThat(probe(server)).isEqualTo(200);
            Duration took = Duration.ofNanos(System.nanoTime() - startNanos);

            // A caller that waited for the engine would do so for 2 s, so a slow machine cannot hide the bug.
            assertThat(took).isLessThan(Duration.ofSeconds(2));
        }
    }

    private static int probe(ApiServer server) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create(server.url() + "/v1/health").toURL().openConnection();
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }
}
