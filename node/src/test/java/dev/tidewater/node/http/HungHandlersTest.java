package dev.tidewater.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.runtime.TaskPools;
import dev.tidewater.engine.port.ServiceReply;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Handlers hold every carrier of the JVM's virtual threads. */
@Isolated
class HungHandlersTest {
    private static final CompletableFuture<Boolean> RELEASED = new CompletableFuture<>();
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** The JVM runs an initializer from native code, and those who wait for it keep their carriers too. */
    private static final class Native {
        static final boolean RETURNED = RELEASED.join();
    }

    @Test
    void theApiStillAnswersAndASoundRequestWaitsAndDoesNotFailUnmade() throws Exception {
        int carriers = Integer.getInteger(
                "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());
        AtomicInteger hung = new AtomicInteger();
        CompletableFuture<ServiceReply> sound = new CompletableFuture<>();
        try (TaskPools tasks = new TaskPools(Runnable::run);
                ApiServer server = ApiServer.bind(
                        new InetSocketAddress("127.0.0.1", 0),
                        "127.0.0.1",
                        Optional.empty(),
                        (_, _) -> Optional.empty())) {
            server.add(List.of(Route.get("/any", Route.Access.READ, _ -> Response.ok("text/plain", new byte[1]))));
            try {
                for (int i = 0; i < carriers; i++) {
                    tasks.callService(() -> hung.incrementAndGet() > 0 && Native.RETURNED, PATIENCE, _ -> {});
                }
                await().atMost(PATIENCE).until(() -> hung.get() == carriers);

                tasks.callService(() -> "made", Duration.ofNanos(1), sound::complete);
                int code = codeOf(server.url() + "/any");

                SoftAssertions.assertSoftly(softly -> {
                    softly.assertThat(code).isEqualTo(200);
                    softly.assertThat(sound.isDone())
                            .as("a reply to what was not asked")
                            .isFalse();
                });
            } finally {
                RELEASED.complete(true);
            }
            assertThat(sound).succeedsWithin(PATIENCE);
        }
    }

    /** 0 if there is no answer. */
    private static int codeOf(String url) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setReadTimeout(25_000);
        try {
            return connection.getResponseCode();
        } catch (SocketTimeoutException _) {
            return 0;
        } finally {
            connection.disconnect();
        }
    }
}
