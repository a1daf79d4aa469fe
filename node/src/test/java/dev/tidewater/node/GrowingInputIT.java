package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A job's inputs gain partitions while it is rescaled and loses a worker. */
class GrowingInputIT {
    private static final int KEYS = 30;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** What the results must be. */
    private final List<String> events = new ArrayList<>();

    private final Map<String, Integer> numbers = new HashMap<>();
    private final Map<String, Integer> seconds = new HashMap<>();
    private long millis = 1000;

    @Test
    void everyEventCountsOnceInItsProducersOrderAndEveryWindowIsWhole() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            StockKafka kafka = start(cluster, ProducerOrders.class);
            try (Admin admin = kafka.admin();
                    KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
                send(producer, "quick", 4);
                awaitEvents(kafka);

                grow(admin, "events", 6);
                send(producer, "quick", 4, 6);
                send(producer, "slow", 4);
                awaitEventsOrFollow(cluster, kafka);

                cluster.run("rescale", "3").succeeds();
                grow(admin, "events", 12);
                send(producer, "quick", 6, 12);
                send(producer, "slow", 4);
                awaitEventsOrFollow(cluster, kafka);
                cluster.kill("w1");
                send(producer, "slow", 4, 12);
                String advice = "follow-input --stage events --all-producers-use 12 --yes";
                assertThat(outputOf(cluster.run("status"))).contains("'tidewater " + advice + "'");
                cluster.run((Object[]) advice.split(" ", -1)).succeeds();
                send(producer, "slow", 12);
                awaitEvents(kafka);

                assertThat(outputOf(cluster.run("status"))).doesNotContain("--all-producers-use");
                grow(admin, "events", 16);
                send(producer, "quick", 12, 16);
                cluster.awaitStatus(status -> status.problems().toString().contains("has 16 partitions but had 12"));
                assertThat(outputOf(cluster.run("status"))).contains("'tidewater follow-input --stage events'");
                Run unconfirmed = cluster.run("follow-input", "--stage", "events");
                assertThat(unconfirmed.exitCode()).isEqualTo(7);
                assertThat(unconfirmed.output()).contains("back in a partition", "Nothing has been changed");
                cluster.run("follow-input", "--partition-counts=16", "--yes").succeeds();
                awaitEvents(kafka);

                List<String> windows = seconds.entrySet().stream()
                        .map(each -> each.getKey() + " " + each.getValue())
                        .toList();
                millis += 1000;
                for (int partition = 0; partition < 16; partition++) {
                    send(producer, "last", keyIn(partition, 16), 16, millis);
                }
                assertThat(awaitResults(kafka, "second", windows.size())).containsExactlyInAnyOrderElementsOf(windows);
                assertThat(kafka.read("rejects")).isEmpty();
            }
        }
    }

    @Test
    void eachEventSeesTheRowOfItsTimeWhileBothSidesOfAJoinGrow() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            StockKafka kafka = start(cluster, PlanLookUp.class);
            try (Admin admin = kafka.admin();
                    KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
                changeAndUse(producer, 4, 4, "first");
                awaitJoined(kafka);

                grow(admin, "customers", 5);
                changeAndUse(producer, 4, 4, "by-the-old-number");
                changeAndUse(producer, 5, 4, "second");
                grow(admin, "uses", 5);
                cluster.run("rescale", "3").succeeds();
                changeAndUse(producer, 5, 5, null);
                cluster.kill("w1");
                changeAndUse(producer, 5, 5, "third");
                awaitJoined(kafka);
            }
        }
    }

    /** Sets or deletes every key's row, and then has each looked up. */
    private void changeAndUse(KafkaProducer<byte[], byte[]> producer, int ofTable, int ofStream, @Nullable String row)
            throws Exception {
        sendToEveryKey(producer, "customers", ofTable, row);
        sendToEveryKey(producer, "uses", ofStream, "use");
        IntStream.range(0, KEYS).forEach(key -> events.add("k" + key + " " + (row == null ? "none" : row)));
    }

    private static void sendToEveryKey(
            KafkaProducer<byte[], byte[]> producer, String topic, int count, @Nullable String value) throws Exception {
        for (int key = 0; key < KEYS; key++) {
            producer.send(new ProducerRecord<>(
                            topic,
                            partitionOf("k" + key, count),
                            ("k" + key).getBytes(UTF_8),
                            value == null ? null : value.getBytes(UTF_8)))
                    .get();
        }
    }

    private void awaitJoined(StockKafka kafka) {
        Collector<String, ?, Map<String, List<String>>> byKey =
                Collectors.groupingBy(result -> result.split(" ", -1)[0]);
        List<String> joined = await().atMost(Run.PATIENCE)
                .until(() -> read(kafka, "out").toList(), all -> all.size() >= events.size());
        assertThat(joined.stream().collect(byKey)).isEqualTo(events.stream().collect(byKey));
    }

    private StockKafka start(TestCluster cluster, Class<? extends JobProvider> job) throws Exception {
        Path jar = JobJar.write(directory.resolve("job.jar"), job);
        cluster.upCold("--jar", jar, "--workers=2", "--spares=1", "--partitions=4", "--unflushed", "--worker-heap=256m")
                .succeeds();
        return new StockKafka(cluster.status().bootstrap());
    }

    /** Every key once by each number of partitions in turn, as a producer does that learns of a growth between two records. */
    private void send(KafkaProducer<byte[], byte[]> producer, String name, int... counts) throws Exception {
        for (int key = 0; key < KEYS; key++) {
            for (int count : counts) {
                millis += 20;
                send(producer, name, "k" + key, count, millis);
            }
        }
    }

    private void send(KafkaProducer<byte[], byte[]> producer, String name, String key, int count, long atMillis)
            throws Exception {
        int number = numbers.merge(name + key, 1, Integer::sum);
        byte[] value = (name + " " + number + " " + atMillis).getBytes(UTF_8);
        producer.send(new ProducerRecord<>("events", partitionOf(key, count), key.getBytes(UTF_8), value))
                .get();
        events.add(key + " event " + name + " " + number + " after " + (number - 1));
        seconds.merge(key + " second " + atMillis / 1000, 1, Integer::sum);
    }

    /** On a crowded machine the workers may not have looked for so long that the job asks. */
    private void awaitEventsOrFollow(TestCluster cluster, StockKafka kafka) {
        await().atMost(Run.PATIENCE).until(() -> {
            boolean isDone = resultsOf(kafka, "event").size() >= events.size();
            if (!isDone && outputOf(cluster.run("follow-input")).contains("may have missed")) {
                cluster.run("follow-input", "--yes");
            }
            return isDone;
        });
        awaitEvents(kafka);
    }

    /** Whatever its exit code is. */
    private static String outputOf(Run run) {
        var _ = run.exitCode();
        return run.output();
    }

    private void awaitEvents(StockKafka kafka) {
        assertThat(awaitResults(kafka, "event", events.size())).containsExactlyInAnyOrderElementsOf(events);
    }

    private static List<String> awaitResults(StockKafka kafka, String kind, int count) {
        return await().atMost(Run.PATIENCE).until(() -> resultsOf(kafka, kind), results -> results.size() >= count);
    }

    private static List<String> resultsOf(StockKafka kafka, String kind) {
        return read(kafka, "results")
                .filter(result -> result.contains(" " + kind + " "))
                .toList();
    }

    private static Stream<String> read(StockKafka kafka, String topic) {
        return kafka.read(topic).stream()
                .map(record -> new String(record.key(), UTF_8) + " " + new String(record.value(), UTF_8));
    }

    private static void grow(Admin admin, String topic, int count) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                .all()
                .get();
    }

    private static String keyIn(int partition, int count) {
        return IntStream.iterate(0, key -> key + 1)
                .mapToObj(key -> "k" + key)
                .filter(key -> partitionOf(key, count) == partition)
                .findFirst()
                .orElseThrow();
    }

    private static int partitionOf(String key, int count) {
        byte[] bytes = key.getBytes(UTF_8);
        return Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, count);
    }
}
