package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.examples.nexmark.Batch;
import dev.tidewater.examples.nexmark.DecimalCodec;
import dev.tidewater.examples.nexmark.Event;
import dev.tidewater.examples.nexmark.Generator;
import dev.tidewater.examples.nexmark.Nexmark;
import dev.tidewater.examples.nexmark.Timing;
import dev.tidewater.node.document.StageProgress;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The four queries run through rescales and kills, and are compared with a batch computation over what Kafka holds. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NexmarkIT {
    private static final int PARTITIONS = 2;
    private static final long END = 1_000_000_000;
    private static final Timing TIMING = Timing.of(Parameters.none());

    /** Event time runs ten times as fast as the clock, so that windows close during every step. */
    private static final Generator GENERATOR = new Generator(7, 0, 500, Duration.ofSeconds(3));

    private static final int EVENTS_PER_TENTH = 500;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;
    private static StockKafka kafka;
    private static List<List<Event>> log;
    private static Map<String, List<Object>> results;

    @BeforeAll
    static void runTheJob() throws Exception {
        cluster = new TestCluster(directory);
        cluster.run(
                        "up",
                        "--job=nexmark",
                        "--workers=2",
                        "--spares=2",
                        "--partitions=" + PARTITIONS,
                        "--worker-heap=256m",
                        "--unflushed",
                        "--set=snapshot-age=3s")
                .succeeds();
        kafka = new StockKafka(cluster.status().bootstrap());
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            AtomicLong next = new AtomicLong();
            try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
                Runnable sendSome = () -> IntStream.range(0, EVENTS_PER_TENTH)
                        .forEach(_ -> send(producer, GENERATOR.event(next.getAndIncrement())));
                clock.scheduleWithFixedDelay(sendSome, 0, 100, TimeUnit.MILLISECONDS);
                disturb();
            }
            closeAllWindows(producer);
        }
        log = readLog();
        Map<String, List<Object>> expected = answers(log);
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            results = readResults();
            expected.forEach((topic, rows) ->
                    assertThat(results.get(topic).size()).as("rows in " + topic).isGreaterThanOrEqualTo(rows.size()));
        });
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void everyResultAndEveryLateEventIsThatOfTheBatch() {
        assertThat(differences(answers(log), readResults())).isEmpty();
        assertThat(results).hasSize(5).allSatisfy((_, rows) -> assertThat(rows).isNotEmpty());
        assertThat(kafka.read(Nexmark.REJECTS)).isEmpty();
    }

    @Test
    void theStatusSaysHowFarEachStageHasComeAndWhichInputItWaitsFor() {
        Status status = cluster.awaitStatus(
                it -> it.stages().stream().allMatch(stage -> stage.watermark().orElse(0L) > END / 2));

        assertThat(status.stages())
                .extracting(StageProgress::name)
                .startsWith("auctions", "bids", "persons")
                .contains("q5-leaders");
        assertThat(status.workers())
                .flatExtracting(Status.Worker::ranges)
                .filteredOn(range -> range.partition() == PARTITIONS + 1)
                .extracting(range -> range.stage() + "-" + range.topicPartition())
                .containsOnly("bids-1");
        await().atMost(Run.PATIENCE)
                .untilAsserted(
                        () -> assertThat(cluster.run("status", "--ranges").succeeds())
                                .containsPattern(
                                        "q5-leaders +tidewater.nexmark.\\S+ +p\\d+-p\\d+ +1970-01-12T\\S+ +p[23]\\S* \\(partition [01] of bids\\)"));
    }

    /** Last, since it adds to the log. */
    @Test
    @Order(Integer.MAX_VALUE)
    void theStatusAndTheMetricsCountALateEventInItsStage() throws IOException {
        Status status = cluster.awaitStatus(it -> it.plan().finished());
        assertThat(metricsOf(status.http()))
                .containsPattern("tidewater_stage_watermark_seconds.stage=.q5-leaders.*} \\d+")
                .containsPattern("tidewater_stage_watermark_lag_seconds.stage=.q5-leaders.*} \\d+");
        long before = lateBids(status);

        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            send(producer, GENERATOR.event(10));
        }

        await().atMost(Run.PATIENCE).until(() -> lateBids(status) == before + 1);
        cluster.awaitStatus(it -> it.stages().stream()
                .anyMatch(stage -> stage.name().equals("bids") && stage.lateEvents() == before + 1));
    }

    @Test
    void theComparisonShowsLostEventsInEveryTopic() {
        List<List<Event>> lossy = log.stream()
                .map(events -> IntStream.range(0, events.size())
                        .filter(i -> i % 2 != 0)
                        .mapToObj(events::get)
                        .toList())
                .toList();
        assertThat(differences(answers(lossy), results)).containsOnlyKeys(results.keySet());
    }

    @Test
    void theComparisonShowsOneDoubledBid() {
        List<List<Event>> doubled = new ArrayList<>(log);
        doubled.add(List.of(GENERATOR.event(10)));
        assertThat(differences(answers(doubled), results)).containsKey("nexmark-q11");
    }

    private static long lateBids(Status status) throws IOException {
        double sum = 0;
        for (Status.Worker worker : status.workers()) {
            sum += metricsOf(worker.http())
                    .lines()
                    .filter(line -> line.startsWith("tidewater_late_events_total{stage=\"bids\"} "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
        }
        return Math.round(sum);
    }

    private static String metricsOf(String node) throws IOException {
        try (InputStream metrics = URI.create(node + "/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), UTF_8);
        }
    }

    private static void disturb() throws IOException {
        awaitMoreResults();
        cluster.run("rescale", 4, "--wait").succeeds();
        awaitMoreResults();
        killOne();
        awaitMoreResults();
        cluster.run("rescale", 2).succeeds();
        killOne();
        awaitMoreResults();
    }

    private static void killOne() throws IOException {
        String victim = cluster.status().workers().stream()
                .filter(worker -> worker.is(JobStatus.Role.ACTIVE))
                .findFirst()
                .orElseThrow()
                .id();
        cluster.kill(victim);
        cluster.wipe("workers/" + victim);
        cluster.awaitStatus(status -> status.running()
                && status.workers().stream().noneMatch(worker -> worker.id().equals(victim)));
    }

    /** Query 5's last stage moves only while every range of the two before it does. */
    private static void awaitMoreResults() {
        int before = kafka.read("nexmark-q5").size();
        await().atMost(Run.PATIENCE).until(() -> kafka.read("nexmark-q5").size() > before + 2);
    }

    private static void closeAllWindows(KafkaProducer<byte[], byte[]> producer) {
        for (int partition : IntStream.range(0, PARTITIONS).toArray()) {
            long key = LongStream.iterate(-1, id -> id - 1)
                    .filter(id -> partitionOf(DecimalCodec.ID.encode(id)) == partition)
                    .findFirst()
                    .orElseThrow();
            Event.TOPICS.forEach(topic -> send(producer, Generator.closing(topic, key, END)));
        }
    }

    private static int partitionOf(byte[] key) {
        return Keys.partition(Partitioner.MURMUR2, key, 0, key.length, PARTITIONS);
    }

    private static void send(KafkaProducer<byte[], byte[]> producer, Event event) {
        producer.send(new ProducerRecord<>(event.topic(), DecimalCodec.ID.encode(event.key()), Event.toJson(event)));
    }

    private static List<List<Event>> readLog() {
        return Event.TOPICS.stream()
                .flatMap(topic -> kafka.read(topic).stream()
                        .collect(Collectors.groupingBy(
                                ConsumerRecord::partition,
                                Collectors.mapping(
                                        record -> Event.fromJson(topic, record.value()), Collectors.toList())))
                        .values()
                        .stream())
                .toList();
    }

    private static Map<String, List<Object>> answers(List<List<Event>> partitions) {
        Batch batch = new Batch(partitions, TIMING, END / 2);
        Map<String, List<Object>> answers = new HashMap<>();
        batch.answers().forEach((output, rows) -> answers.put(output.topic(), List.copyOf(rows)));
        answers.put(
                Nexmark.LATE,
                batch.late().stream()
                        .<Object>map(event -> new String(Event.toJson(event), UTF_8))
                        .toList());
        return answers;
    }

    private static Map<String, List<Object>> readResults() {
        Map<String, List<Object>> rows = new HashMap<>();
        new Nexmark()
                .job(Parameters.none()).outputs().stream()
                        .filter(output -> !output.isInternal())
                        .forEach(output -> rows.put(output.topic(), read(output.topic(), output.valueCodec())));
        rows.put(Nexmark.LATE, read(Nexmark.LATE, Codecs.STRING));
        return rows;
    }

    private static List<Object> read(String topic, Codec<?> codec) {
        return kafka.read(topic).stream()
                .<Object>map(record -> codec.decode(record.value(), 0, record.value().length))
                .toList();
    }

    /** For each topic that differs, its rows that are wrong, with how many too many there are of each. */
    private static Map<String, Map<Object, Integer>> differences(
            Map<String, List<Object>> expected, Map<String, List<Object>> actual) {
        Map<String, Map<Object, Integer>> differences = new HashMap<>();
        expected.forEach((topic, rows) -> {
            Map<Object, Integer> surplus = new HashMap<>();
            actual.get(topic).forEach(row -> surplus.merge(row, 1, Integer::sum));
            rows.forEach(row -> surplus.merge(row, -1, Integer::sum));
            surplus.values().removeIf(count -> count == 0);
            if (!surplus.isEmpty()) {
                differences.put(topic, surplus);
            }
        });
        return differences;
    }
}
