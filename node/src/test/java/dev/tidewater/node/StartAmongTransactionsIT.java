package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job is created while a transaction is open, behind others whose markers are much newer than their records. */
class StartAmongTransactionsIT {
    private static final Instant YESTERDAY = Instant.now().minus(Duration.ofDays(1));

    @TempDir
    Path directory;

    private final int port = FreePorts.reserve();
    private final StockKafka kafka = new StockKafka("127.0.0.1:" + port);

    @AutoClose
    private Run broker;

    @BeforeEach
    void startKafka() throws Exception {
        broker = Run.tidewater(
                "broker",
                "--dir",
                directory.resolve("broker"),
                "--port",
                port,
                "--controller-port",
                FreePorts.reserve(),
                "--set=transaction.state.log.num.partitions=1");
        try (Admin admin = kafka.admin()) {
            admin.createTopics(List.of(new NewTopic("readings", 1, (short) 1)))
                    .all()
                    .get();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itBeginsWhereAReaderOfCommittedRecordsWould(boolean byTime) throws Exception {
        try (var producer = transactionalProducer("sender");
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            for (int hour = 1; hour <= 3; hour++) {
                producer.beginTransaction();
                send(producer, hour);
                producer.commitTransaction();
            }
            producer.beginTransaction();
            send(producer, 4);

            start(cluster, byTime ? timeOf(3) : "latest").succeeds();
            send(producer, 5);
            producer.commitTransaction();

            await().atMost(Run.PATIENCE).until(() -> metersIn(kafka).contains("5"));
            assertThat(String.join(" ", metersIn(kafka))).isEqualTo(byTime ? "3 4 5" : "4 5");
        }
    }

    /** Kafka's own answer is the record itself, or else an aborted one, and only then must the job wait. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimeIsFoundBeyondAnOpenTransaction(boolean afterAnAbortedRecord) throws Exception {
        try (var producer = transactionalProducer("sender");
                var other = transactionalProducer("other");
                var plain = kafka.producer(Map.of());
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            producer.beginTransaction();
            send(producer, 1);
            if (afterAnAbortedRecord) {
                other.beginTransaction();
                send(other, 4);
                other.abortTransaction();
            }
            send(plain, 2);
            send(plain, 3);

            Run up = start(cluster, timeOf(3));
            String awaited = afterAnAbortedRecord ? "is still open" : "Plan 1";
            await().atMost(Run.PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(controllersLog()).containsAnyOf(awaited, "Plan 1"));
            producer.commitTransaction();
            up.succeeds();

            await().atMost(Run.PATIENCE).until(() -> metersIn(kafka).contains("3"));
            assertThat(metersIn(kafka)).containsExactly("3");
        }
    }

    private String controllersLog() throws IOException {
        return Files.readString(directory.resolve("cluster/logs/c1.log"));
    }

    private KafkaProducer<byte[], byte[]> transactionalProducer(String id) {
        var producer = kafka.producer(Map.of("transactional.id", id, "transaction.timeout.ms", 600_000));
        producer.initTransactions();
        return producer;
    }

    private Run start(TestCluster cluster, Object start) {
        return cluster.upCold(
                "--job=metering",
                "--workers=1",
                "--partitions=1",
                "--worker-heap=256m",
                "--bootstrap=127.0.0.1:" + port,
                "--start=" + start);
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
