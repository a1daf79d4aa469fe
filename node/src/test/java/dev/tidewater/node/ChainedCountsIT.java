package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.Codecs;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ChainedCountsIT {
    private static final int KEYS = 250;
    private static final int SECONDS = 9;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private long millis;

    @Test
    void chainedWindowsAndCombinedRecordsOutlastARescaleAndAKill() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            Path jar = JobJar.write(directory.resolve("job.jar"), ChainedCounts.class);
            cluster.upCold(
                            "--jar=" + jar,
                            "--workers=1",
                            "--spares=1",
                            "--partitions=2",
                            "--unflushed",
                            "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());

            sendUntil(3_550, kafka);
            awaitSeconds(3, kafka);
            cluster.run("rescale", "2").succeeds();
            sendUntil(6_550, kafka);
            cluster.kill("w1");
            sendUntil(SECONDS * 1_000 + 550, kafka);

            awaitSeconds(SECONDS, kafka);
            assertThat(kafka.read("tidewater.chained-counts.to.totals"))
                    .filteredOn(record -> record.key() != null)
                    .hasSizeBetween(SECONDS, SECONDS * KEYS - 1);
        }
    }

    private void sendUntil(long endMillis, StockKafka kafka) {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (; millis < endMillis; millis++) {
                var _ = producer.send(new ProducerRecord<>(
                        "events", Codecs.STRING.encode("k" + millis % KEYS), Codecs.LONG.encode(millis)));
            }
        }
    }

    private static void awaitSeconds(int seconds, StockKafka kafka) {
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(kafka.read("counts"))
                        .map(record -> new String(record.value(), UTF_8))
                        .isEqualTo(IntStream.range(0, seconds)
                                .mapToObj(second -> second * 1_000 + "=1000")
                                .toList()));
    }
}
