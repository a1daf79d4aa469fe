package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.codecs.RegistryCodec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real job with event time meets a schema id that it does not know. */
class UnknownSchemaIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<String> sound = new ArrayList<>();

    @Test
    void itWaitsForAVerdictWhichOutlastsARescaleAndAKill() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            Path jar = JobJar.write(
                    directory.resolve("registered.jar"),
                    Registered.class,
                    RegistryCodec.class,
                    Class.forName("dev.tidewater.codecs.RegistryFraming"));
            cluster.upCold("--jar=" + jar, "--workers=1", "--partitions=1", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());

            sendRound(kafka, "first");
            cluster.awaitStatus(status -> status.problems().toString().contains("reject-schema --stage events --id 2"));
            cluster.run("rescale", "2").succeeds();
            assertThat(keys(kafka, "copies")).isEmpty();
            assertThat(keys(kafka, "rejects")).isEmpty();

            cluster.run("reject-schema", "--stage=events", "--id=2", "--yes").succeeds();
            cluster.kill("w1");
            sendRound(kafka, "second");

            await().atMost(Run.PATIENCE).untilAsserted(() -> {
                assertThat(keys(kafka, "copies")).containsExactlyInAnyOrderElementsOf(sound);
                assertThat(keys(kafka, "rejects")).containsExactlyInAnyOrder("first", "second");
            });
        }
    }

    private void sendRound(StockKafka kafka, String name) {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            var _ = producer.send(framed(name, 2));
            for (int i = 0; i < 20; i++) {
                sound.add(name + i);
                var _ = producer.send(framed(name + i, 1));
            }
        }
    }

    private static ProducerRecord<byte[], byte[]> framed(String key, int id) {
        return new ProducerRecord<>("events", key.getBytes(UTF_8), new byte[] {0, 0, 0, 0, (byte) id, '1'});
    }

    private static List<String> keys(StockKafka kafka, String topic) {
        return kafka.read(topic).stream()
                .map(record -> new String(record.key(), UTF_8))
                .toList();
    }
}
