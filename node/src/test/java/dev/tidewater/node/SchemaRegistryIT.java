package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.codecs.JsonCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real job's sender changes its schema while the registry is down. */
class SchemaRegistryIT {
    private static final int KEYS = 20;
    private static final int OUTPUT_ID = 9;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<String> expected = new ArrayList<>();
    private volatile boolean isDown;

    @Test
    void itsRecordsWaitThroughARescaleAndAKillAndThenCountOnce() throws Exception {
        HttpServer registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        registry.createContext("/", this::answer);
        registry.start();
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            List<Object> options =
                    new ArrayList<>(List.of("--workers=1", "--partitions=1", "--unflushed", "--worker-heap=256m"));
            options.add(
                    "--param=registry=http://localhost:" + registry.getAddress().getPort());
            options.add("--jar=" + JobJar.write(directory.resolve("sums.jar"), RegistrySums.class));
            for (Class<?> library :
                    List.of(JsonCodec.class, ObjectMapper.class, JsonParser.class, JsonProperty.class)) {
                options.add("--jar=" + JobJar.holding(library));
            }
            cluster.upCold(options.toArray()).succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());
            sendRound(kafka, 1);
            awaitSums(kafka);

            isDown = true;
            sendRound(kafka, 2);
            cluster.awaitStatus(status -> status.problems().toString().contains("answered 503"));
            cluster.run("rescale", "2").succeeds();
            cluster.kill("w1");
            sendRound(kafka, 3);
            assertThat(kafka.read("sums")).hasSize(KEYS);
            isDown = false;

            awaitSums(kafka);
            assertThat(kafka.read("rejects")).isEmpty();
        } finally {
            registry.stop(0);
        }
    }

    /** Each round has a schema of its own, with another field. */
    private void sendRound(StockKafka kafka, int round) {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (int i = 0; i < KEYS; i++) {
                String value = framed(round, "{\"units\":1,\"added" + round + "\":true}");
                var _ = producer.send(new ProducerRecord<>("usage", ("k" + i).getBytes(UTF_8), value.getBytes(UTF_8)));
                expected.add("k" + i + framed(OUTPUT_ID, "{\"units\":" + round + "}"));
            }
        }
    }

    private void awaitSums(StockKafka kafka) {
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(kafka.read("sums"))
                        .map(record -> new String(record.key(), UTF_8) + new String(record.value(), UTF_8))
                        .containsExactlyInAnyOrderElementsOf(expected));
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] body = (exchange.getRequestURI().getPath().equals("/subjects/sums-value")
                        ? "{\"id\":" + OUTPUT_ID + "}"
                        : "{\"schemaType\":\"JSON\",\"schema\":\"{}\"}")
                .getBytes(UTF_8);
        exchange.sendResponseHeaders(isDown ? 503 : 200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private static String framed(int id, String json) {
        return "\0\0\0\0" + (char) id + json;
    }
}
