package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.node.document.CheckResult;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A job on a Kafka that caps messages at 1 MiB, limits settings and names, and wants a login from a plug-in. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HostedKafkaIT {
    private static final List<String> KEYS = List.of("a", "b", "c", "d");

    @TempDir
    static Path directory;

    private static HostedKafka kafka;
    private static Path jar;

    private int rounds;

    @BeforeAll
    static void startKafka() throws Exception {
        kafka = new HostedKafka(directory);
        jar = JobJar.write(directory.resolve("job.jar"), Hoarding.class);
        try (Admin admin = kafka.stock().admin()) {
            admin.createTopics(List.of(new NewTopic("events", 4, (short) 1), new NewTopic("counts", 2, (short) 1)))
                    .all()
                    .get();
        }
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    @Order(1)
    void checkListsEveryObjectionAtOnceAndNothingThatIsRefusedChangesATopic() throws Exception {
        Path file = Files.writeString(directory.resolve("file"), "");
        Run frugal = onKafka("check", "--topic-prefix=frugal.", "--store", file.resolve("store"), "--json");
        Run usual = onKafka("check", "--store", directory);
        Run refused = onKafka("up", "--topic-prefix=frugal.", "--workers=1", "--dir", directory.resolve("refused"));

        assertThat(frugal.exitCode()).isOne();
        CheckResult found = Json.read(frugal.output().getBytes(UTF_8), CheckResult.class);
        assertThat(found.objections())
                .satisfiesExactly(
                        first -> assertThat(first)
                                .contains("frugal.hoarding.control needs message.timestamp.type=LogAppendTime"),
                        second -> assertThat(second)
                                .contains("frugal.hoarding.journal needs message.timestamp.type=LogAppendTime"),
                        third -> assertThat(third).contains("cannot be created in " + file));
        assertThat(found.notes())
                .anyMatch(note -> note.contains("will set message.timestamp.before.max.ms=300000 on topic counts"));
        assertThat(usual.exitCode()).isOne();
        assertThat(usual.output()).contains("must begin with its team's", "2 objections");
        assertThat(refused.failsInOneLine()).contains("frugal.hoarding.control", "frugal.hoarding.journal");
        try (Admin admin = kafka.stock().admin()) {
            assertThat(admin.listTopics().names().get()).containsExactlyInAnyOrder("events", "counts");
        }
        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files).noneMatch(left -> left.getFileName().toString().startsWith("check-"));
        }
    }

    @Test
    @Order(2)
    void largeCommitsOffsetsCountersAndResourcesAreRightThroughARescaleAndAKill() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            String started = onKafka(
                            "up", "--topic-prefix=billing.", "--workers=1", "--spares=1", "--dir", cluster.directory())
                    .succeeds();
            assertThat(started)
                    .contains(
                            "Note: the job will set message.timestamp.before.max.ms=300000 on topic counts",
                            "keeps records for 90 days");
            sendToEveryKey();
            awaitEveryCount();
            assertThat(kafka.stock().read("billing.hoarding.journal"))
                    .anyMatch(record -> JournalRecord.FORMAT.decode(record.value()) instanceof JournalRecord.Part);

            awaitGroupOffsets();
            await().atMost(Run.PATIENCE).until(() -> countHoards(cluster), count -> count == KEYS.size());

            // Either may have joined first.
            assertThat(cluster.status().workers()).hasSize(1);
            String first = cluster.status().workers().getFirst().id();
            String second = first.equals("w1") ? "w2" : "w1";

            sendToEveryKey();
            cluster.run("rescale", 2, "--wait").succeeds();
            sendToEveryKey();
            awaitEveryCount();
            sendToEveryKey();
            cluster.kill(first);
            cluster.wipe("workers/" + first);
            cluster.awaitStatus(status -> status.running()
                    && status.workers().stream().map(Status.Worker::id).noneMatch(first::equals));
            sendToEveryKey();
            awaitEveryCount();

            awaitGroupOffsets();
            assertThat(countHoards(cluster)).isBetween((double) KEYS.size(), (double) (rounds - 1) * KEYS.size());
            int tokens = kafka.tokensGiven.get();
            Run check = onKafka(
                    "check",
                    "--topic-prefix=billing.",
                    "--store",
                    cluster.directory().resolve("store"));
            assertThat(check.succeeds()).contains("Nothing was found").doesNotContain("will set");
            assertThat(kafka.tokensGiven.get()).isGreaterThan(tokens);

            cluster.run("down").succeeds();
            assertThat(Files.readString(cluster.directory().resolve("logs/" + first + ".log")))
                    .containsOnlyOnce("The hoard is open")
                    .doesNotContain("closed");
            assertThat(Files.readString(cluster.directory().resolve("logs/" + second + ".log")))
                    .containsOnlyOnce("The hoard is open")
                    .containsOnlyOnce("The hoard is closed");
            assertThat(Files.readString(cluster.directory().resolve("logs/c1.log")))
                    .doesNotContain("The hoard");
        }
    }

    private void sendToEveryKey() {
        rounds++;
        try (KafkaProducer<byte[], byte[]> producer = kafka.stock().producer()) {
            KEYS.forEach(key -> {
                var _ = producer.send(new ProducerRecord<>("events", key.getBytes(UTF_8), new byte[1]));
            });
        }
    }

    /** As a lag exporter asks. */
    private void awaitGroupOffsets() {
        try (Admin admin = kafka.stock().admin()) {
            await().atMost(Run.PATIENCE).untilAsserted(() -> {
                var offsets = admin.listConsumerGroupOffsets("billing.hoarding")
                        .partitionsToOffsetAndMetadata()
                        .get();
                assertThat(offsets.keySet())
                        .extracting(TopicPartition::topic)
                        .containsExactly("events", "events", "events", "events");
                assertThat(offsets.values().stream()
                                .mapToLong(OffsetAndMetadata::offset)
                                .sum())
                        .isEqualTo((long) rounds * KEYS.size());
            });
        }
    }

    private static double countHoards(TestCluster cluster) throws IOException {
        double sum = 0;
        for (Status.Worker worker : cluster.status().workers()) {
            try (InputStream in = URI.create(worker.http() + "/metrics").toURL().openStream()) {
                sum += new String(in.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("tidewater_user_hoards_total "))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                        .sum();
            }
        }
        return sum;
    }

    private void awaitEveryCount() {
        var results = await().atMost(Run.PATIENCE)
                .until(() -> kafka.stock().read("counts"), all -> all.size() >= rounds * KEYS.size());
        for (String key : KEYS) {
            assertThat(results)
                    .filteredOn(result -> new String(result.key(), UTF_8).equals(key))
                    .map(result -> new String(result.value(), UTF_8))
                    .isEqualTo(IntStream.rangeClosed(1, rounds)
                            .mapToObj(Integer::toString)
                            .toList());
        }
    }

    private static Run onKafka(Object... arguments) throws IOException {
        Stream<Object> usual = Stream.of(
                "--jar",
                jar,
                "--bootstrap",
                kafka.jobAddress(),
                "--kafka-config",
                kafka.clientSettings,
                "--partitions=4");
        return new Run(
                Map.of("TIDEWATER_PLUGINS", kafka.plugins.toString(), "TIDEWATER_WARM_UP", "0"),
                Run.HOME.resolve("tidewater"),
                Stream.concat(Stream.of(arguments), usual).toArray());
    }
}
