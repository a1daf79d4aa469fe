package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One windowed job's life, while its input is created again, loses unread records, and doubles its partitions. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ChangingInputIT {
    private static final int KEYS = 40;

    /** {@link GrowingInputIT} has the job that goes on by itself. */
    private static final String ASK_ON_GROWTH = "--controller-option=--ask-on-growth";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static Path jar;
    private static TestCluster cluster;
    private static StockKafka kafka;
    private static Admin admin;
    private static String lastSavepoint;

    @BeforeAll
    static void up() throws IOException {
        jar = directory.resolve("seconds.jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            String name = SecondCounts.class.getName().replace('.', '/') + ".class";
            out.putNextEntry(new JarEntry(name));
            try (InputStream in = SecondCounts.class.getResourceAsStream("/" + name)) {
                in.transferTo(out);
            }
            out.putNextEntry(new JarEntry("META-INF/services/" + JobProvider.class.getName()));
            out.write(SecondCounts.class.getName().getBytes(UTF_8));
        }
        cluster = new TestCluster(directory.resolve("first"));
        cluster.upCold(
                        "--jar",
                        jar,
                        "--workers=2",
                        "--partitions=2",
                        "--unflushed",
                        "--worker-heap=256m",
                        ASK_ON_GROWTH)
                .succeeds();
        kafka = new StockKafka(cluster.status().bootstrap());
        admin = kafka.admin();
    }

    @AfterAll
    static void down() {
        admin.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void anInputThatIsCreatedAgainBlocksTheJobUntilItIsAccepted() throws Exception {
        send("ticks", 2, 1, 2);
        awaitCountsThrough(1);
        cluster.run("repartition", "split", "p0").succeeds();
        awaitCaughtUp();

        admin.deleteTopics(List.of("ticks")).all().get();
        create("ticks", 2);
        send("ticks", 2, 3, 9);
        awaitAllBlocked("created again");

        Run unconfirmed = cluster.run("reset-input", "--stage=ticks", "--to=earliest");
        assertThat(unconfirmed.exitCode()).isEqualTo(7);
        assertThat(unconfirmed.output())
                .contains("ticks-0: whatever the deleted topic had", "ticks-1: ", "Nothing has been changed");
        assertThat(counts()).hasSize(1);

        cluster.run("reset-input", "--stage=ticks", "--to=earliest", "--yes").succeeds();
        awaitCountsThrough(8);
        assertThat(cluster.run("reset-input", "--stage=ticks", "--to=latest", "--yes")
                        .failsInOneLine())
                .contains("no range is blocked");
    }

    @Test
    @Order(2)
    void inputThatIsDeletedUnreadIsSkippedOnlyWhenAnOperatorSaysSo() throws Exception {
        awaitCaughtUp();
        cluster.kill("w1");
        cluster.kill("w2");
        long read = kafka.read("ticks").stream()
                .filter(record -> record.partition() == 1)
                .count();
        loseFiveRecords("ticks", 1, read);
        send("ticks", 2, 10, 11);
        try (Run _ = cluster.upCold()) {
            cluster.awaitStatus(status ->
                    status.problems().stream().anyMatch(problem -> problem.contains("deleted before it was read")));

            assertThat(cluster.run("reset-input", "--stage=ticks", "--to=1=" + (read + 5), "--yes")
                            .succeeds())
                    .contains("ticks-1: offsets " + read + " to " + (read + 4) + " are never processed")
                    .doesNotContain("ticks-0");
            awaitCountsThrough(10);
        }
    }

    @Test
    @Order(3)
    void afterGrowthNothingWrongComesOutAndANewJobGoesOnWithTheState() throws Exception {
        admin.createPartitions(Map.of("ticks", NewPartitions.increaseTo(4)))
                .all()
                .get();
        await().atMost(Run.PATIENCE).until(() -> partitionsOf("ticks") == 4);
        send("ticks", 4, 12, 13);
        // A producer that has not heard of the growth yet.
        send("ticks", 2, 14, 14);
        awaitAllBlocked("has 4 partitions but had 2");
        assertThat(counts()).hasSize(10);
        String savepoint = cluster.run("savepoint", "take", "--stop")
                .succeeds()
                .lines()
                .toList()
                .getLast();
        Path store = cluster.directory().resolve("store");
        List<Object> restore = List.of(
                "--jar",
                jar,
                "--from-savepoint",
                savepoint,
                "--store",
                store,
                "--bootstrap",
                kafka.bootstrap(),
                "--partitions=3",
                "--workers=1",
                "--worker-heap=256m");

        try (TestCluster refused = new TestCluster(directory.resolve("refused"))) {
            Run run = refused.upCold(Stream.concat(restore.stream(), Stream.of("--name=refused", ASK_ON_GROWTH))
                    .toArray());
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.output()).contains("is unread, and with 4 partitions its key belongs in", "copy-unread");
        }

        create("more-ticks", 6);
        admin.createTopics(List.of(new NewTopic("restamped", 6, (short) 1)
                        .configs(Map.of("message.timestamp.type", "LogAppendTime"))))
                .all()
                .get();
        List<String> copy = List.of(savepoint, "--store=" + store, "--bootstrap=" + kafka.bootstrap());
        assertThat(Run.tidewater((Object[]) with(copy, "savepoint", "copy-unread", "--to=more-ticks"))
                        .failsInOneLine())
                .contains("is in doubt", "--key-order");
        assertThat(Run.tidewater((Object[])
                                with(copy, "savepoint", "copy-unread", "--to=restamped", "--key-order=timestamps"))
                        .failsInOneLine())
                .contains("message.timestamp.type=CreateTime");
        assertThat(Run.tidewater(
                                "savepoint",
                                "copy-unread",
                                savepoint,
                                "--to=more-ticks",
                                "--key-order=timestamps",
                                "--store",
                                store,
                                "--bootstrap",
                                kafka.bootstrap())
                        .succeeds())
                .contains("Copied " + 3 * KEYS + " records");
        send("more-ticks", 6, 15, 16);
        limitStamps("more-ticks", 3_600_000);
        try (TestCluster lax = new TestCluster(directory.resolve("unlimited"))) {
            Run run = lax.upCold(Stream.concat(
                            restore.stream(), Stream.of("--name=second", "--param=input=more-ticks", "--fresh-input"))
                    .toArray());
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.output()).contains("topic more-ticks", "message.timestamp.after.max.ms=120000");
        }
        limitStamps("more-ticks", 120_000);
        try (TestCluster second = new TestCluster(directory.resolve("second"))) {
            second.upCold(Stream.concat(
                                    restore.stream(),
                                    Stream.of("--name=second", "--param=input=more-ticks", "--fresh-input"))
                            .toArray())
                    .succeeds();
            awaitCountsThrough(15);
            awaitCaughtUp(second, "more-ticks", 6);
            lastSavepoint = second.run("savepoint", "take", "--stop")
                    .succeeds()
                    .lines()
                    .toList()
                    .getLast();
        }
    }

    /** The window of second 16 is open in the savepoint, so any of its records that was read again would be counted twice. */
    @Test
    @Order(4)
    void aSavepointThatRetentionHasPassedKeepsEveryOffsetThatTheLogStillHas() throws Exception {
        long read = kafka.read("more-ticks").stream()
                .filter(record -> record.partition() == 1)
                .count();
        loseFiveRecords("more-ticks", 1, read);
        admin.createPartitions(Map.of("more-ticks", NewPartitions.increaseTo(9)))
                .all()
                .get();
        await().atMost(Run.PATIENCE).until(() -> partitionsOf("more-ticks") == 9);
        loseFiveRecords("more-ticks", 7, 0);
        send("more-ticks", 9, 17, 18);
        String[] losses = {
            "more-ticks-1: offsets " + read + " to " + (read + 4) + " were deleted unread",
            "more-ticks-7: offsets 0 to 4 were deleted unread"
        };
        List<String> where =
                List.of("--store=" + cluster.directory().resolve("store"), "--bootstrap=" + kafka.bootstrap());

        create("rest", 6);
        List<String> copy = List.of(with(where, "savepoint", "copy-unread", lastSavepoint, "--to=rest"));
        Run refusedCopy = Run.tidewater(copy.toArray());
        assertThat(refusedCopy.exitCode()).isNotZero();
        assertThat(refusedCopy.output()).contains(losses).contains("--skip-lost-input");
        assertThat(notesOfUnfinishedCopies()).isOne();
        assertThat(Run.tidewater(Stream.concat(copy.stream(), Stream.of("--skip-lost-input"))
                                .toArray())
                        .succeeds())
                .contains(losses)
                .contains("Copied " + 2 * KEYS + " records");
        assertThat(notesOfUnfinishedCopies()).isZero();

        List<String> restore = List.of(with(
                where,
                "--jar=" + jar,
                "--from-savepoint=" + lastSavepoint,
                "--param=input=more-ticks",
                "--workers=1",
                "--partitions=3",
                "--worker-heap=256m"));
        try (TestCluster refused = new TestCluster(directory.resolve("unasked"))) {
            Run run = refused.upCold((Object[]) with(restore, "--name=unasked"));
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.output())
                    .contains(losses)
                    .contains("--skip-lost-input")
                    .doesNotContain("--fresh-input");
        }
        try (TestCluster third = new TestCluster(directory.resolve("third"))) {
            third.upCold((Object[]) with(restore, "--name=third", "--skip-lost-input"))
                    .succeeds();
            awaitCountsThrough(17);
        }
    }

    private long notesOfUnfinishedCopies() throws IOException {
        try (Stream<Path> files = Files.list(cluster.directory().resolve("store"))) {
            return files.map(Path::toString)
                    .filter(name -> name.contains(lastSavepoint) && name.endsWith(".copying"))
                    .count();
        }
    }

    @Test
    @Order(5)
    void theCopyIsRefusedWhileATransactionHidesTheEndOfTheInput() throws Exception {
        create("after-transaction", 6);
        Object[] copy = {
            "savepoint",
            "copy-unread",
            lastSavepoint,
            "--to=after-transaction",
            "--skip-lost-input",
            "--store=" + cluster.directory().resolve("store"),
            "--bootstrap=" + kafka.bootstrap()
        };
        Map<String, Object> config = Map.of("bootstrap.servers", kafka.bootstrap(), "transactional.id", "slow");
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("more-ticks", 0, null, "open".getBytes(UTF_8)))
                    .get();
            send("more-ticks", 9, 19, 19);

            Run refused = Run.tidewater(copy);
            assertThat(refused.exitCode()).isNotZero();
            assertThat(refused.output()).contains("more-ticks-0 has an open transaction");
            producer.abortTransaction();
        }
        assertThat(Run.tidewater(copy).succeeds()).contains("Copied " + 3 * KEYS + " records");
    }

    @Test
    @Order(6)
    void aNewJobsInputTakesNoRecordThatIsStampedInTheFuture() throws Exception {
        create("lax", 1);
        limitStamps("lax", 3_600_000);
        List<String> options = List.of(
                "--jar=" + jar,
                "--bootstrap=" + kafka.bootstrap(),
                "--workers=1",
                "--worker-heap=256m",
                "--name=timed");
        try (TestCluster refused = new TestCluster(directory.resolve("lax"))) {
            Run run = refused.upCold((Object[]) with(options, "--param=input=lax"));
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.output()).contains("topic lax", "message.timestamp.after.max.ms=120000");
        }

        try (TestCluster timed = new TestCluster(directory.resolve("strict"));
                var producer = kafka.producer()) {
            timed.upCold((Object[]) with(options, "--param=input=strict")).succeeds();
            long millis = System.currentTimeMillis() + 30 * 60_000;
            var sent =
                    producer.send(new ProducerRecord<>("strict", 0, millis, "k".getBytes(UTF_8), "1".getBytes(UTF_8)));
            assertThatThrownBy(sent::get).hasCauseInstanceOf(InvalidTimestampException.class);

            limitStamps("strict", 3_600_000);
            timed.awaitStatus(ChangingInputIT::asksForALimit);
            limitStamps("strict", 120_000);
            timed.awaitStatus(status -> !asksForALimit(status));
        }
    }

    private static boolean asksForALimit(Status status) {
        return status.problems().toString().contains("message.timestamp.after.max.ms=120000");
    }

    private static void limitStamps(String topic, long millis) throws Exception {
        ConfigEntry limit = new ConfigEntry("message.timestamp.after.max.ms", Long.toString(millis));
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private static String[] with(List<String> options, String... first) {
        return Stream.concat(Stream.of(first), options.stream()).toArray(String[]::new);
    }

    /** Deletes them together with all before them. */
    private static void loseFiveRecords(String topic, int partition, long end) throws Exception {
        try (var producer = kafka.producer()) {
            IntStream.range(0, 5)
                    .forEach(_ -> producer.send(new ProducerRecord<>(topic, partition, null, "lost".getBytes(UTF_8))));
        }
        admin.deleteRecords(Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(end + 5)))
                .all()
                .get();
    }

    /** Every key once for each second, to where it belongs among so many partitions. */
    private static void send(String topic, int partitions, int firstSecond, int lastSecond) throws Exception {
        try (var producer = kafka.producer()) {
            for (int second = firstSecond; second <= lastSecond; second++) {
                for (int i = 0; i < KEYS; i++) {
                    byte[] key = ("k" + i).getBytes(UTF_8);
                    int partition = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
                    producer.send(new ProducerRecord<>(
                                    topic,
                                    partition,
                                    key,
                                    Integer.toString(second).getBytes(UTF_8)))
                            .get();
                }
            }
        }
    }

    private static void create(String topic, int partitions) {
        await().atMost(Run.PATIENCE)
                .ignoreExceptions()
                .until(() -> admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1)
                                        .configs(Map.of("message.timestamp.after.max.ms", "120000"))))
                                .all()
                                .get()
                        == null);
        await().atMost(Run.PATIENCE).ignoreExceptions().until(() -> partitionsOf(topic) == partitions);
    }

    private static int partitionsOf(String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .size();
    }

    private static List<String> counts() {
        return kafka.read("counts").stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    private static void awaitCountsThrough(int lastSecond) {
        assertThat(await().atMost(Run.PATIENCE).until(ChangingInputIT::counts, counts -> counts.size() >= lastSecond))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, lastSecond)
                        .mapToObj(second -> second + ":" + KEYS)
                        .toList());
        assertThat(kafka.read("rejects")).isEmpty();
    }

    private static void awaitCaughtUp() {
        awaitCaughtUp(cluster, "ticks", 2);
    }

    private static void awaitCaughtUp(TestCluster job, String topic, int count) {
        List<Integer> partitions =
                kafka.read(topic).stream().map(ConsumerRecord::partition).toList();
        job.awaitStatus(status -> firstStageOf(status, count)
                .allMatch(range -> range.offset() == Collections.frequency(partitions, range.partition())));
    }

    private static void awaitAllBlocked(String cause) {
        cluster.awaitStatus(status -> firstStageOf(status, 2)
                .allMatch(range -> range.problem().orElse("").contains(cause)));
    }

    private static Stream<Status.Range> firstStageOf(Status status, int partitions) {
        return status.workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .filter(range -> range.partition() < partitions);
    }
}
