package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** An S3 server that answers every read of one object rightly, after some seconds. */
class SlowStoreIT {
    private static final Duration DELAY = Duration.ofSeconds(8);

    @Test
    void aReadThatIsTriedAgainIsGivenMoreTime() throws IOException {
        // The stub takes any, and without them the SDK would search the machine for some.
        System.setProperty("aws.accessKeyId", "any");
        System.setProperty("aws.secretAccessKey", "any");
        HttpServer stub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", SlowStoreIT::answer);
        stub.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        stub.start();
        try (OpenStore store = Stores.open("s3://state?region=eu-west-1&endpoint=http://127.0.0.1:"
                + stub.getAddress().getPort())) {
            store.read("quick", 0, 1);

            assertThatCode(() -> readWithASecondTry(store)).doesNotThrowAnyException();
        } finally {
            stub.stop(0);
        }
    }

    private static void readWithASecondTry(OpenStore store) throws IOException {
        try {
            store.read("slow", 0, 1);
        } catch (IOException _) {
            store.read("slow", 0, 1);
        }
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("slow")) {
                Thread.sleep(DELAY);
            }
            boolean isObject = path.matches(".*/(slow|quick)");
            byte[] body = (isObject ? "x" : "<ListBucketResult/>").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(isObject ? 206 : 200, body.length);
            exchange.getResponseBody().write(body);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
