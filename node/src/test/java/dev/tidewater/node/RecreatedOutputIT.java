package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.remote.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * An output is deleted and created again under load. No consumer can tell what the old topic took in its last moments, so
 * this keeps hard links to the brokers' segment files, and reads those.
 */
class RecreatedOutputIT {
    private static final String OUTPUT = "numbered";
    private static final int BROKERS = 3;
    private static final int PARTITIONS = 3;
    private static final int KEYS = 20;
    private static final Pattern PRICE = Pattern.compile("may (?:duplicate|lose) up to (\\d+) record");

    private record Result(String key, long number) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Run> brokers = new ArrayList<>();
    private final List<Path> deletedSegments = new ArrayList<>();
    private final AtomicLong sentToEachKey = new AtomicLong();
    private StockKafka kafka;
    private Admin admin;
    private TestCluster cluster;

    @BeforeEach
    void up() throws Exception {
        List<Integer> ports = reservePorts();
        List<Integer> quorum = reservePorts();
        String voters = IntStream.range(0, BROKERS)
                .mapToObj(index -> (index + 1) + "@127.0.0.1:" + quorum.get(index))
                .collect(Collectors.joining(","));
        for (int index = 0; index < BROKERS; index++) {
            brokers.add(Run.tidewater(
                    "broker",
                    "--id=" + (index + 1),
                    "--dir=" + directory.resolve("kafka/" + index),
                    "--port=" + ports.get(index),
                    "--controller-port=" + quorum.get(index),
                    "--trust-empty-disk",
                    "--voters=" + voters));
        }
        kafka = new StockKafka("127.0.0.1:" + ports.getFirst());
        admin = kafka.admin();
        await().atMost(Run.PATIENCE)
                .ignoreExceptions()
                .until(() -> admin.describeCluster().nodes().get().size() == BROKERS);
        createOutput();
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.upCold(
                        "--bootstrap=" + kafka.bootstrap(),
                        "--jar=" + NumberingJar.writeTo(directory),
                        "--workers=2",
                        "--partitions=" + PARTITIONS,
                        "--worker-heap=256m")
                .succeeds();
    }

    @AfterEach
    void down() {
        cluster.close();
        admin.close();
        brokers.forEach(Run::close);
    }

    @Test
    void eachResultIsInAnOldTopicOrTheNewOneUnlessTheOperatorGaveItUp() throws Exception {
        recreateUnderLoad("--resend", () -> {});
        recreateUnderLoad("--resend", this::awaitRefusal);
        recreateUnderLoad("--resend", this::killAWorker);
        assertThat(missing()).isEmpty();

        long givenUp = recreateUnderLoad("--skip", this::killAWorker);
        assertThat(missing()).hasSizeLessThanOrEqualTo((int) givenUp);
    }

    /** Returns when the job has caught up, with the number of records that {@code resume-output} warned of. */
    private long recreateUnderLoad(String choice, Load.Step whileItIsGone) throws Exception {
        long before = sentToEachKey.get();
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
                clock.scheduleWithFixedDelay(() -> sendToEachKey(producer), 0, 10, TimeUnit.MILLISECONDS);
                await().atMost(Run.PATIENCE).until(() -> allHaveReached(before + 100));
                keepSegments();
                admin.deleteTopics(List.of(OUTPUT)).all().get();
                whileItIsGone.run();
                createOutput();
                long created = sentToEachKey.get();
                await().atMost(Run.PATIENCE).until(() -> sentToEachKey.get() > created + 100);
            }
        }
        AtomicLong warnedOf = new AtomicLong();
        try (Run _ = cluster.upCold()) {
            await().atMost(Run.PATIENCE)
                    .ignoreException(UnavailableException.class)
                    .until(() -> {
                        warnedOf.addAndGet(resumeIfAdvised(choice));
                        return allHaveReached(sentToEachKey.get())
                                && cluster.status().health().healthy();
                    });
        }
        assertThat(published()).doesNotHaveDuplicates();
        System.out.printf(
                "%s warned of %d records; of %d, %d are missing%n",
                choice, warnedOf.get(), sentToEachKey.get() * KEYS, missing().size());
        return warnedOf.get();
    }

    private void awaitRefusal() {
        cluster.awaitStatus(status -> status.problems().toString().contains("cannot publish to " + OUTPUT));
    }

    private void killAWorker() throws IOException {
        cluster.kill(cluster.status().workers().getFirst().id());
    }

    private long resumeIfAdvised(String choice) {
        if (!cluster.status().problems().toString().contains("resume-output")) {
            return 0;
        }
        Run run = cluster.run("resume-output", "--topic=" + OUTPUT, choice, "--yes");
        // The doubt may have settled itself meanwhile.
        boolean confirmed = run.exitCode() == 0;
        Matcher price = PRICE.matcher(run.output());
        return confirmed && price.find() ? Long.parseLong(price.group(1)) : 0;
    }

    private void sendToEachKey(KafkaProducer<byte[], byte[]> producer) {
        keys().forEach(key -> producer.send(new ProducerRecord<>("lines", key.getBytes(UTF_8), new byte[] {'x'})));
        sentToEachKey.incrementAndGet();
    }

    private boolean allHaveReached(long number) {
        return published().stream()
                        .filter(result -> result.number() >= number)
                        .map(Result::key)
                        .distinct()
                        .count()
                == KEYS;
    }

    private List<Result> missing() throws IOException {
        Set<Result> written = new HashSet<>(published());
        for (Path segment : deletedSegments) {
            MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(segment)))
                    .records()
                    .forEach(record -> written.add(resultOf(record.key(), record.value())));
        }
        return keys().flatMap(
                        key -> LongStream.rangeClosed(1, sentToEachKey.get()).mapToObj(it -> new Result(key, it)))
                .filter(result -> !written.contains(result))
                .toList();
    }

    private List<Result> published() {
        return kafka.read(OUTPUT).stream()
                .map(record -> resultOf(ByteBuffer.wrap(record.key()), ByteBuffer.wrap(record.value())))
                .toList();
    }

    private void keepSegments() throws IOException {
        for (int broker = 0; broker < BROKERS; broker++) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                Path segment =
                        directory.resolve("kafka/%d/log/%s-%d/%020d.log".formatted(broker, OUTPUT, partition, 0));
                deletedSegments.add(Files.createLink(directory.resolve("segment-" + deletedSegments.size()), segment));
            }
        }
    }

    private void createOutput() throws Exception {
        // A skip behind a dead worker waits twice this long.
        Map<String, String> settings = Map.of("message.timestamp.before.max.ms", "25000");
        admin.createTopics(List.of(new NewTopic(OUTPUT, PARTITIONS, (short) BROKERS).configs(settings)))
                .all()
                .get();
    }

    private static Result resultOf(ByteBuffer key, ByteBuffer value) {
        String number = UTF_8.decode(value).toString().split(" ", 2)[0];
        return new Result(UTF_8.decode(key).toString(), Long.parseLong(number));
    }

    private static Stream<String> keys() {
        return IntStream.range(0, KEYS).mapToObj(number -> "k" + number);
    }

    private static List<Integer> reservePorts() {
        return Stream.generate(FreePorts::reserve).limit(BROKERS).toList();
    }
}
