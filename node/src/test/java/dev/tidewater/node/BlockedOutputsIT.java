package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.document.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One job whose output topics are too small, purged, re-created and unwilling. Each test has a key of its own. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BlockedOutputsIT {
    private static final TopicPartition OUTPUT = new TopicPartition("numbered", 0);
    private static final int EXIT_UNCONFIRMED = 7;

    @TempDir
    static Path directory;

    private static Run broker;
    private static StockKafka kafka;
    private static Admin admin;
    private static KafkaProducer<String, String> producer;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws Exception {
        int port = FreePorts.reserve();
        broker = Run.tidewater(
                "broker",
                "--dir=" + directory.resolve("kafka"),
                "--port=" + port,
                "--controller-port=" + FreePorts.reserve(),
                "--set=log.flush.interval.messages=" + Long.MAX_VALUE);
        kafka = new StockKafka("127.0.0.1:" + port);
        admin = kafka.admin();
        create("numbered", Map.of());
        create("rejects", Map.of("max.message.bytes", "100000"));
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap(), "max.request.size", 4 << 20, "linger.ms", 0),
                new StringSerializer(),
                new StringSerializer());
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.upCold(
                        "--bootstrap=" + kafka.bootstrap(),
                        "--jar=" + NumberingJar.writeTo(directory),
                        "--workers=1",
                        "--spares=0",
                        "--partitions=1",
                        "--worker-heap=256m")
                .succeeds();
    }

    @AfterAll
    static void down() {
        cluster.close();
        producer.close();
        admin.close();
        broker.close();
    }

    @Test
    @Order(1)
    void aLargeBadRecordIsTruncatedAndALargeGoodOnePassesBetweenStages() {
        send("large", "bad" + noise(1_000_000));
        send("large", noise(1_900_000));
        send("large", "small");

        awaitNumbers("large", 1, 2);
        ConsumerRecord<byte[], byte[]> letter = await().until(() -> kafka.read("rejects"), all -> !all.isEmpty())
                .getFirst();
        assertThat(letter.value()).hasSizeBetween(95_000, 100_000);
        assertThat(letter.headers().lastHeader("truncated").value()).asString().isEqualTo("true");
        assertThat(letter.headers().lastHeader("value-bytes").value())
                .asString()
                .isEqualTo("1000003");
    }

    @Test
    @Order(2)
    void batchesAreSplitWhenTheLimitIsLowered() throws Exception {
        configure("numbered", "max.message.bytes", "8000");

        for (int i = 0; i < 1_000; i++) {
            send("split", "wide" + noise(1_000 + i));
        }

        awaitNumbers("split", 1, 1_000);
    }

    @Test
    @Order(3)
    void aPurgedOutputNeedsNoOperatorAndDoublesNothing() throws Exception {
        long sent = killWorkerUnderLoad("purged");
        List<Long> before = numbersOf("purged");
        admin.deleteRecords(Map.of(OUTPUT, RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();

        cluster.upCold().succeeds();

        awaitNumbers("purged", before.size() + 1, sent);
    }

    @Test
    @Order(4)
    void aRecreatedOutputBlocksTheFailoverUntilAnOperatorConfirms() throws Exception {
        // With the topic gone, the worker surely dies with a record that may or may not have been written.
        admin.deleteTopics(List.of("numbered")).all().get();
        send("recreated", "first");
        awaitProblem("cannot publish to numbered-0");
        cluster.kill("w1");
        create("numbered", Map.of());

        try (Run _ = cluster.upCold()) {
            Status status = awaitProblem("deleted and created again");
            assertThat(status.problems().toString()).contains("resume-output").doesNotContain("start more");
            Run dryRun = cluster.run("resume-output", "--topic=numbered", "--resend");
            assertThat(dryRun.exitCode()).isEqualTo(EXIT_UNCONFIRMED);
            assertThat(dryRun.output()).contains("may duplicate up to 1 record of numbered");
            assertThat(numbersOf("recreated")).isEmpty();

            cluster.run("resume-output", "--topic=numbered", "--resend", "--yes")
                    .succeeds();

            send("recreated", "second");
            awaitNumbers("recreated", 1, 2);
        }
    }

    @Test
    @Order(5)
    void aLiveWorkerSkipsARecordThatItsTopicWillNeverTake() throws Exception {
        // A compacted topic takes no record without a key.
        configure("rejects", "cleanup.policy", "compact");
        send("before", "bad");
        send(null, "bad");
        send("after", "bad");
        awaitProblem("refuses a record");

        assertThat(cluster.run("resume-output", "--topic=rejects", "--resend", "--yes")
                        .failsInOneLine())
                .contains("skip the record");
        assertThat(cluster.run("resume-output", "--topic=rejects", "--skip", "--yes")
                        .succeeds())
                .contains("may lose up to 1 record of rejects");

        send("split", "last");
        awaitNumbers("split", 1_001, 1_001);
        assertThat(kafka.read("rejects"))
                .extracting(letter -> new String(letter.key(), UTF_8))
                .containsExactly("large", "before", "after");
        cluster.awaitStatus(status -> status.problems().isEmpty());
    }

    @Test
    @Order(6)
    void anOutputThatCouldTakeALateBatchTwiceIsGuardedOrElseBlocksTheJob() throws Exception {
        String limit = "message.timestamp.before.max.ms";
        assertThat(setting("rejects", limit)).as("the operator's output").isEqualTo("300000");
        assertThat(setting("lines", limit)).as("the input").isEqualTo(Long.toString(Long.MAX_VALUE));

        configure("numbered", "message.timestamp.type", "LogAppendTime");
        awaitProblem("set message.timestamp.type=CreateTime");
        send("guarded", "first");
        configure("numbered", "message.timestamp.type", "CreateTime");

        awaitNumbers("guarded", 1, 1);
        cluster.awaitStatus(status -> status.problems().isEmpty());
    }

    private static String setting(String topic, String name) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return admin.describeConfigs(List.of(resource))
                .all()
                .get()
                .get(resource)
                .get(name)
                .value();
    }

    /** Returns how many records were sent. */
    private static long killWorkerUnderLoad(String key) throws Exception {
        AtomicBoolean sending = new AtomicBoolean(true);
        CompletableFuture<Long> sent = CompletableFuture.supplyAsync(() -> {
            long count = 0;
            for (; sending.get(); count++) {
                send(key, "x");
                producer.flush();
            }
            return count;
        });
        await().atMost(Run.PATIENCE).until(() -> numbersOf(key).size() > 200);
        cluster.kill("w1");
        send(key, "after the kill");
        sending.set(false);
        return sent.get() + 1;
    }

    private static void send(String key, String value) {
        producer.send(new ProducerRecord<>("lines", key, value));
    }

    private static void awaitNumbers(String key, long first, long last) {
        await().atMost(Run.PATIENCE).until(() -> numbersOf(key).contains(last));
        assertThat(numbersOf(key))
                .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
    }

    private static List<Long> numbersOf(String key) {
        List<Long> numbers = new ArrayList<>();
        for (ConsumerRecord<byte[], byte[]> record : kafka.read("numbered")) {
            if (new String(record.key(), UTF_8).equals(key)) {
                numbers.add(Long.parseLong(new String(record.value(), UTF_8).split(" ", 2)[0]));
            }
        }
        return numbers;
    }

    private static Status awaitProblem(String text) {
        return cluster.awaitStatus(status -> status.problems().toString().contains(text));
    }

    private static void create(String topic, Map<String, String> settings) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings)))
                .all()
                .get();
    }

    private static void configure(String topic, String name, String value) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
        await().during(Duration.ofMillis(300))
                .until(() -> admin.describeConfigs(List.of(resource))
                        .all()
                        .get()
                        .get(resource)
                        .get(name)
                        .value()
                        .equals(value));
    }

    /** Text that does not compress, since Kafka's limits count compressed bytes. */
    private static String noise(int length) {
        return new String(new Random(length).ints(length, '!', '~').toArray(), 0, length);
    }
}
