package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how fast one cold worker drains events that each need a 5 ms lookup over HTTP. The figure needs an idle machine, so
 * the suite leaves this class out. Run it with:
 *
 * <pre>
 * ./tidewater maven -q verify -pl node -am -Dit.test=LookupsBenchmark -Dtest=None \
 *     -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
 * </pre>
 */
class LookupsBenchmark {
    private static final int KEYS = 10_000;
    private static final int EVENTS = 400_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void oneWorkerDrainsABacklogOfLookups() throws IOException {
        try (LookupServer server = new LookupServer();
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            Path jar = JobJar.write(directory.resolve("enriching.jar"), Enriching.class);
            cluster.upCold("--jar=" + jar, "--workers=1", "--spares=0", "--partitions=8", "--unflushed")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());

            long startNanos = System.nanoTime();
            send(kafka, server);
            await().atMost(Run.PATIENCE).pollInterval(Duration.ofMillis(20)).until(() -> server.requests() >= EVENTS);
            List<ConsumerRecord<byte[], byte[]>> results =
                    await().atMost(Run.PATIENCE).until(() -> kafka.read("enriched"), all -> all.size() >= EVENTS);
            double seconds = (System.nanoTime() - startNanos) / 1e9;

            check(results);
            assertThat(server.requests()).isEqualTo(EVENTS);
            System.out.printf(
                    "lookups: %.0f events/s (%d in %.1f s, from the first sent to the last result read)%n",
                    EVENTS / seconds, EVENTS, seconds);
        }
    }

    private static void send(StockKafka kafka, LookupServer server) {
        byte[] url = server.url().getBytes(UTF_8);
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (int i = 0; i < EVENTS; i++) {
                var _ = producer.send(new ProducerRecord<>("events", ("key" + i % KEYS).getBytes(UTF_8), url));
            }
        }
    }

    private static void check(List<ConsumerRecord<byte[], byte[]>> results) {
        Map<String, Integer> counts = new HashMap<>();
        for (ConsumerRecord<byte[], byte[]> result : results) {
            String key = new String(result.key(), UTF_8);
            assertThat(new String(result.value(), UTF_8))
                    .isEqualTo("/" + key + "/" + counts.merge(key, 1, Integer::sum));
        }
        assertThat(results.size()).isEqualTo(EVENTS);
    }
}
