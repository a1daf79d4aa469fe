package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real job that looks every event up over HTTP, through a rescale and a kill. */
class ServicesIT {
    private static final int KEYS = 2_000;
    private static final int ROUNDS = 5;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private int sent;

    @Test
    void resultsCountOnceAndInOrderAndOnlyAMoveOrAFailureRepeatsARequest() throws IOException {
        try (LookupServer server = new LookupServer();
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            Path jar = JobJar.write(directory.resolve("enriching.jar"), Enriching.class);
            cluster.upCold("--jar=" + jar, "--workers=1", "--spares=1", "--partitions=2", "--unflushed")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());
            try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
                send(producer, server, Enriching.CACHING, 1);
                send(producer, server, "key", ROUNDS);
                awaitResults(kafka, server);
                assertThat(server.requests()).isEqualTo(sent);
                assertThat(server.mostAtOnce()).isBetween(20, 200);

                server.holdAfter(KEYS);
                send(producer, server, "key", ROUNDS);
                await().atMost(Run.PATIENCE).until(server::isHolding);
                cluster.run("rescale", "2", "--wait").succeeds();
                server.goOn();
                awaitResults(kafka, server);

                server.holdAfter(KEYS);
                send(producer, server, "key", ROUNDS);
                await().atMost(Run.PATIENCE).until(server::isHolding);
                cluster.kill("w1");
                server.goOn();
                awaitResults(kafka, server);
            }
            assertThat(server.requests())
                    .as("requests, of which some were cut off")
                    .isGreaterThan(sent);
            assertThat(server.requestsTooEarly()).isEmpty();
        }
    }

    private void send(KafkaProducer<byte[], byte[]> producer, LookupServer server, String prefix, int rounds) {
        for (int i = 0; i < rounds * KEYS; i++, sent++) {
            byte[] key = (prefix + i % KEYS).getBytes(UTF_8);
            var _ = producer.send(
                    new ProducerRecord<>("events", key, server.url().getBytes(UTF_8)));
        }
        producer.flush();
    }

    private void awaitResults(StockKafka kafka, LookupServer server) {
        await().atMost(Run.PATIENCE).until(() -> server.distinctRequests() == sent);
        List<ConsumerRecord<byte[], byte[]>> results =
                await().atMost(Run.PATIENCE).until(() -> kafka.read("enriched"), all -> all.size() >= sent);
        Map<String, Integer> counts = new HashMap<>();
        for (ConsumerRecord<byte[], byte[]> result : results) {
            String key = new String(result.key(), UTF_8);
            assertThat(new String(result.value(), UTF_8))
                    .isEqualTo("/" + key + "/" + counts.merge(key, 1, Integer::sum));
        }
        assertThat(results.size()).isEqualTo(sent);
    }
}
