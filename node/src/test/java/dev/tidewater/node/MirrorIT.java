package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.OffsetsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/another-region.md with two Kafkas and Apache Kafka's MirrorMaker. {@code verify/another-region.sh} fetches that, and runs this. */
@EnabledIfEnvironmentVariable(
        named = MirrorIT.CLASSPATH,
        matches = ".+",
        disabledReason = "it takes minutes; run verify/another-region.sh")
class MirrorIT {
    static final String CLASSPATH = "MIRROR_MAKER_CLASSPATH";

    private static final String STAMP_LIMIT = "message.timestamp.before.max.ms";
    private static final int DELETED_ROUNDS = 7;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aJobGoesOnInAnotherRegionWithEveryVisitCountedOnce() throws Exception {
        Path jar = JobJar.write(directory.resolve("growing.jar"), Growing.class);
        Path backup = Files.createDirectories(directory.resolve("backup"));
        Path offsets = directory.resolve("offsets.txt");
        Endpoint address = Endpoint.reserve();
        StockKafka west = new StockKafka(address.toString());
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir",
                        directory.resolve("west-kafka"),
                        "--port",
                        address.port(),
                        "--controller-port",
                        Endpoint.reserve().port());
                TestCluster first = new TestCluster(directory.resolve("east"));
                TestCluster second = new TestCluster(directory.resolve("west"))) {
            first.upCold("--jar", jar, "--workers=1", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka east = new StockKafka(first.status().bootstrap());
            countAndDeleteSomeVisits(east);
            first.run("repartition", "split", "p0", "--wait").succeeds();

            String savepoint;
            int rounds;
            try (Run _ = startMirrorMaker(east, west, settingsInTheDocs());
                    Visitors visitors = new Visitors(east)) {
                await().atMost(Run.PATIENCE)
                        .ignoreExceptions()
                        .until(() -> west.read("counts").size() > 2 * DELETED_ROUNDS * Visitors.KEYS);
                savepoint = first.run("savepoint", "take")
                        .succeeds()
                        .lines()
                        .toList()
                        .getLast();
                Run.tidewater(
                                "savepoint",
                                "copy",
                                savepoint,
                                "--store",
                                first.directory().resolve("store"),
                                "--to",
                                backup)
                        .succeeds();
                Files.writeString(
                        offsets,
                        Run.tidewater(
                                        "savepoint",
                                        "translate",
                                        savepoint,
                                        "--store",
                                        backup,
                                        "--bootstrap",
                                        east.bootstrap(),
                                        "--mirror",
                                        west.bootstrap())
                                .succeeds());
                rounds = visitors.stop();
                await().atMost(Run.PATIENCE).until(() -> west.read("visits").size() == rounds * Visitors.KEYS);
                Run swapped = Run.tidewater(
                        "savepoint",
                        "translate",
                        savepoint,
                        "--store=" + backup,
                        "--bootstrap=" + west.bootstrap(),
                        "--mirror=" + east.bootstrap());
                assertThat(swapped.failsInOneLine()).contains("is not the topic that the job has read");
            }
            assertThat(stampLimitOf(west, "counts")).isGreaterThan(stampLimitOf(east, "counts"));
            first.close();
            assertThat(offsets).content().startsWith("TOPIC");
            assertThat(OffsetsFile.read(offsets).get("visits"))
                    .allMatch(offset -> offset.offset() < offset.saved().orElseThrow());

            List<Object> start = List.of(
                    "--jar",
                    jar,
                    "--from-savepoint",
                    savepoint,
                    "--store",
                    backup,
                    "--bootstrap",
                    west.bootstrap(),
                    "--workers=1",
                    "--worker-heap=256m",
                    "--name=growing-west",
                    "--allow-repeats");
            Run untranslated = second.upCold(start.toArray());
            assertThat(untranslated.exitCode()).isNotZero();
            assertThat(untranslated.output()).contains("savepoint translate");
            second.upCold(Stream.concat(start.stream(), Stream.of("--start=offsets:" + offsets))
                            .toArray())
                    .succeeds();
            try (Visitors visitors = new Visitors(west)) {
                second.runCold("rescale", 2, "--wait").succeeds();
                second.kill("w1");
                long visits = DELETED_ROUNDS + rounds + visitors.stop();
                await().atMost(Run.PATIENCE).until(() -> isAt(west, visits));
                second.awaitStatus(
                        status -> status.running() && status.stages().getFirst().lag() == 0);
                // Results since the savepoint come again, so the numbers go back once. None is ever beyond the truth.
                assertThat(Visitors.numbersIn(west, "counts"))
                        .allSatisfy((_, numbers) -> assertThat(Set.copyOf(numbers))
                                .isEqualTo(LongStream.rangeClosed(1, visits)
                                        .boxed()
                                        .collect(Collectors.toSet())));
            }
        }
    }

    @Test
    void withoutTheSettingMirrorMakerCopiesTheLimitOnTimestampsAndFailsOnAnOldResult() throws Exception {
        Endpoint eastAddress = Endpoint.reserve();
        Endpoint westAddress = Endpoint.reserve();
        StockKafka east = new StockKafka(eastAddress.toString());
        StockKafka west = new StockKafka(westAddress.toString());
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir",
                        directory.resolve("east"),
                        "--port",
                        eastAddress.port(),
                        "--controller-port",
                        Endpoint.reserve().port());
                Run _ = Run.tidewater(
                        "broker",
                        "--dir",
                        directory.resolve("west"),
                        "--port",
                        westAddress.port(),
                        "--controller-port",
                        Endpoint.reserve().port())) {
            for (String topic : List.of("counts", "visits")) {
                writeAnHourAgoAndGuard(east, topic);
            }
            String settings = settingsInTheDocs();
            try (Run unprepared = startMirrorMaker(
                    east,
                    west,
                    settings.replaceAll("(?m)^.*(config.properties.exclude|\\.topics).*$", "")
                            + "\neast->west.topics = counts")) {
                await().atMost(Run.PATIENCE).until(() -> unprepared.output().contains("InvalidTimestampException"));
                assertThat(west.read("counts")).isEmpty();
            }
            try (Run _ = startMirrorMaker(
                    east,
                    west,
                    settings.replaceAll("(?m)^.*\\.topics.*$", "").replace("east", "again")
                            + "\nagain->west.topics = visits")) {
                await().atMost(Run.PATIENCE)
                        .ignoreExceptions()
                        .until(() -> west.read("visits").size() == 1);

                abortOneVisitAndCommitAnother(east);
                await().atMost(Run.PATIENCE).until(() -> keysIn(west).contains("committed"));
                assertThat(keysIn(west)).doesNotContain("aborted");
            }
        }
    }

    private static void abortOneVisitAndCommitAnother(StockKafka kafka) throws Exception {
        try (var producer = kafka.producer(Map.of("transactional.id", "visitor"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("visits", "aborted".getBytes(UTF_8), new byte[1]))
                    .get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("visits", "committed".getBytes(UTF_8), new byte[1]))
                    .get();
            producer.commitTransaction();
        }
    }

    private static List<String> keysIn(StockKafka kafka) {
        return kafka.read("visits").stream()
                .map(record -> new String(record.key(), UTF_8))
                .toList();
    }

    /** As an output is an hour after a job has written to it. */
    private static void writeAnHourAgoAndGuard(StockKafka kafka, String topic) throws Exception {
        try (Admin admin = kafka.admin();
                var producer = kafka.producer()) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
            producer.send(new ProducerRecord<>(
                            topic, 0, System.currentTimeMillis() - 3_600_000, new byte[1], new byte[1]))
                    .get();
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry(STAMP_LIMIT, "300000"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
        }
    }

    private static boolean isAt(StockKafka kafka, long visits) {
        return Visitors.numbersIn(kafka, "counts").values().stream().allMatch(numbers -> numbers.contains(visits));
    }

    /** The mirror then has other offsets than the original. */
    private static void countAndDeleteSomeVisits(StockKafka kafka) throws Exception {
        try (Admin admin = kafka.admin();
                var producer = kafka.producer()) {
            for (int visit = 0; visit < DELETED_ROUNDS * Visitors.KEYS; visit++) {
                producer.send(new ProducerRecord<>(
                                "visits", ("k" + visit % Visitors.KEYS).getBytes(UTF_8), new byte[1]))
                        .get();
            }
            Visitors.awaitCounts(kafka, "counts", 1, DELETED_ROUNDS);
            RecordsToDelete all = RecordsToDelete.beforeOffset(-1);
            admin.deleteRecords(Map.of(new TopicPartition("visits", 0), all, new TopicPartition("visits", 1), all))
                    .all()
                    .get();
        }
    }

    private static String settingsInTheDocs() throws IOException {
        Matcher block = Pattern.compile("```properties\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Run.HOME.resolve("docs/another-region.md")));
        assertThat(block.find()).isTrue();
        return block.group(1).replace("readings, usage", "visits, counts");
    }

    /** Later lines replace earlier ones, so these add the addresses and what a lone broker needs. */
    private Run startMirrorMaker(StockKafka from, StockKafka to, String settings) throws IOException {
        String source = settings.contains("again") ? "again" : "east";
        String own = Stream.of(
                        "",
                        "checkpoints.topic.",
                        "heartbeats.topic.",
                        "offset-syncs.topic.",
                        "offset.storage.",
                        "status.storage.",
                        "config.storage.")
                .map(topic -> topic + "replication.factor = 1\n")
                .collect(Collectors.joining());
        Path file = Files.writeString(
                Files.createTempFile(directory, "mirror-maker", ".properties"),
                "%s%n%s%s.bootstrap.servers = %s%nwest.bootstrap.servers = %s%noffset.flush.interval.ms = 200%nlisteners = http://127.0.0.1:0%n"
                        .formatted(settings, own, source, from.bootstrap(), to.bootstrap()));
        return new Run(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx512m",
                "-cp",
                System.getenv(CLASSPATH),
                "org.apache.kafka.connect.mirror.MirrorMaker",
                file,
                "--clusters",
                "west");
    }

    private static long stampLimitOf(StockKafka kafka, String topic) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = kafka.admin()) {
            return Long.parseLong(admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get(STAMP_LIMIT)
                    .value());
        }
    }
}
