package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job is created while a transaction is open, behind others whose markers are much newer than their records. */
class StartAmongTransactionsIT {
    private static final Instant YESTERDAY = Instant.now().minus(Duration.ofDays(1));

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itBeginsWhereAReaderOfCommittedRecordsWould(boolean byTime) throws Exception {
        int port = FreePorts.reserve();
        StockKafka kafka = new StockKafka("127.0.0.1:" + port);
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir",
                        directory.resolve("broker"),
                        "--port",
                        port,
                        "--controller-port",
                        FreePorts.reserve(),
                        "--set=transaction.state.log.num.partitions=1");
                Admin admin = kafka.admin();
                var producer = kafka.producer(Map.of("transactional.id", "sender", "transaction.timeout.ms", 600_000));
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            admin.createTopics(List.of(new NewTopic("readings", 1, (short) 1)))
                    .all()
                    .get();
            producer.initTransactions();
            for (int hour = 1; hour <= 3; hour++) {
                producer.beginTransaction();
                send(producer, hour);
                producer.commitTransaction();
            }
            producer.beginTransaction();
            send(producer, 4);

            cluster.upCold(
                            "--job=metering",
                            "--workers=1",
                            "--partitions=1",
                            "--worker-heap=256m",
                            "--bootstrap=127.0.0.1:" + port,
                            "--start=" + (byTime ? timeOf(3) : "latest"))
                    .succeeds();
            send(producer, 5);
            producer.commitTransaction();

            await().atMost(Run.PATIENCE).until(() -> metersIn(kafka).contains("5"));
            assertThat(String.join(" ", metersIn(kafka))).isEqualTo(byTime ? "3 4 5" : "4 5");
        }
    }

    private static void send(KafkaProducer<byte[], byte[]> producer, int hour) throws Exception {
        long millis = timeOf(hour).toEpochMilli();
        byte[] reading = ("{\"ts\":" + millis + ",\"wh\":1,\"volts\":230}").getBytes(UTF_8);
        producer.send(new ProducerRecord<>(
                        "readings", 0, millis, Integer.toString(hour).getBytes(UTF_8), reading))
                .get();
    }

    private static Instant timeOf(int hour) {
        return YESTERDAY.plus(Duration.ofHours(hour));
    }

    private static List<String> metersIn(StockKafka kafka) {
        return kafka.read("usage").stream()
                .map(record -> new String(record.key(), UTF_8))
                .distinct()
                .toList();
    }
}
