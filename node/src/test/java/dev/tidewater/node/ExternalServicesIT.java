package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.RemoteSavepoints;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One job on a Kafka and an S3 server that are not its own. Each test goes on from where the last left it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExternalServicesIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Deque<AutoCloseable> TO_CLOSE = new ArrayDeque<>();
    private static S3Server s3;
    private static StockKafka kafka;
    private static TestCluster cluster;
    private static Load load;
    private static String controller;
    private static Run earlyWorker;

    /** The worker starts before there is any Kafka or controller. */
    @BeforeAll
    static void start() throws Exception {
        int port = FreePorts.reserve();
        kafka = new StockKafka("127.0.0.1:" + port);
        controller = "127.0.0.1:" + FreePorts.reserve();
        s3 = closing(new S3Server(directory.resolve("s3")));
        earlyWorker = node("worker", "--id=early", "--dir=" + directory.resolve("early"));
        await().atMost(Run.PATIENCE).until(earlyWorker::output, text -> text.contains("Waiting: cannot reach Kafka"));
        closing(Run.tidewater(
                "broker",
                "--dir",
                directory.resolve("kafka"),
                "--port",
                port,
                "--controller-port",
                FreePorts.reserve()));
        cluster = closing(new TestCluster(directory.resolve("cluster")));
        load = new Load(kafka);
    }

    @AfterAll
    static void stop() throws Exception {
        while (!TO_CLOSE.isEmpty()) {
            TO_CLOSE.pop().close();
        }
    }

    @Test
    @Order(1)
    void aSecondWorkerIsKeptOffADirectory() {
        Run second = node("worker", "--id=second", "--dir=" + directory.resolve("early"));

        assertThat(second.failsInOneLine()).contains("another worker is using");
    }

    @Test
    @Order(2)
    void aControllerNamesAMissingTopicAndExits() {
        await().atMost(Run.PATIENCE).until(earlyWorker::output, text -> text.contains("Waiting: no controller"));

        assertThat(node("controller", "--listen=" + controller).failsInOneLine())
                .contains("no topic readings");
    }

    @Test
    @Order(3)
    void nodesStartedByHandRunTheJob() throws Exception {
        String http = "127.0.0.1:" + FreePorts.reserve();
        RemoteJob job = new RemoteJob(List.of("http://" + http));
        try (Run _ = node("controller", "--listen=" + controller, "--http=" + http, "--partitions=2")) {
            await().atMost(Run.PATIENCE)
                    .until(() -> !job.status(Run.PATIENCE).spares().isEmpty());
            Run.tidewater("rescale", 1, "--wait", "--url", "http://" + http).succeeds();

            load.during(() -> {});

            assertThat(job.status().workers()).map(Status.Worker::pid).containsExactly(earlyWorker.pid());
            await().atMost(Run.PATIENCE)
                    .until(() -> job.status().workers().getFirst().counters().snapshots() >= 2);
            assertThat(s3.objects()).isNotEmpty();
            assertThat(earlyWorker.output()).contains("The warm-up ended").doesNotContain("The warm-up failed");
        } finally {
            earlyWorker.close();
        }
    }

    @Test
    @Order(4)
    void aLocalClusterTakesTheJobOverFromItsSnapshotsInS3() throws Exception {
        load.during(() -> cluster.run(
                        "up",
                        "--job=metering",
                        "--workers=2",
                        "--controllers=2",
                        "--worker-heap=256m",
                        "--bootstrap=" + kafka.bootstrap(),
                        "--store=" + s3.location())
                .succeeds());

        assertThat(cluster.running()).containsExactlyInAnyOrder("c1", "c2", "w1", "w2");
        assertThat(cluster.directory().resolve("store")).doesNotExist();
    }

    @Test
    @Order(5)
    void commandsFindTheStandbyWhenTheLeadingControllerDies() throws Exception {
        String leader =
                "c" + (cluster.record().controllers().indexOf(cluster.status().controller()) + 1);

        load.during(() -> {
            cluster.kill(leader);
            cluster.run("rescale", 1, "--wait").succeeds();
        });

        assertThat(cluster.run("status").succeeds()).contains("1 worker,", leader + " is not running");
    }

    @Test
    @Order(6)
    void aSavepointInS3IsListedExportedStartedFromAndDeleted() throws Exception {
        String id = cluster.run("savepoint", "take", "--stop", "--label=kept")
                .succeeds()
                .lines()
                .toList()
                .getLast();
        String export = cluster.run("savepoint", "export", id).succeeds();
        assertThat(export.lines())
                .filteredOn(line -> line.startsWith("{\"type\":\"value\""))
                .hasSize(Load.METERS);
        cluster.run("down").succeeds();

        assertThat(inStore("list").succeeds()).containsPattern(id + " +complete .* kept");
        assertThat(inStore("export", id, "--job=metering").succeeds()).isEqualTo(export);

        try (TestCluster heir = new TestCluster(directory.resolve("heir"))) {
            load.during(() -> heir.upCold(
                            "--job=metering",
                            "--name=heir",
                            "--from-savepoint=" + id,
                            "--workers=1",
                            "--worker-heap=256m",
                            "--set=collection-interval=200ms",
                            "--bootstrap=" + kafka.bootstrap(),
                            "--store=" + s3.location())
                    .succeeds());

            inStore("detach", id).succeeds();
            RemoteSavepoints savepoints = new RemoteSavepoints(new LocalCluster(heir.directory()).job());
            await().atMost(Run.PATIENCE)
                    .until(() -> savepoints.find(id).usedBy().isEmpty());
            inStore("delete", id).succeeds();
            assertThat(s3.objects())
                    .hasSizeGreaterThan(2)
                    .filteredOn(name -> name.contains(id))
                    .satisfiesExactlyInAnyOrder(
                            tombstone -> assertThat(tombstone).isEqualTo("deleted-savepoint." + id),
                            note -> assertThat(note).matches("metering-[0-9a-f]+\\.stopped\\." + id));

            heir.kill("w1");
            heir.wipe("workers");
            load.during(() -> heir.upCold().succeeds());
        }
    }

    @Test
    @Order(7)
    void inputDeletedBeforeItWasReadIsReportedAndNotSkipped() throws Exception {
        cluster.run("down").succeeds();
        try (var producer = kafka.producer();
                var admin = kafka.admin()) {
            long lost = producer.send(new ProducerRecord<>("readings", 0, null, new byte[1]))
                    .get()
                    .offset();
            producer.send(new ProducerRecord<>("readings", 0, null, new byte[1]))
                    .get();
            admin.deleteRecords(Map.of(new TopicPartition("readings", 0), RecordsToDelete.beforeOffset(lost + 1)))
                    .all()
                    .get();
        }

        cluster.run("up", "--controllers=1").succeeds();

        cluster.awaitStatus(status -> status.workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .anyMatch(range -> range.partition() == 0 && range.problem().isPresent()));
        assertThat(cluster.run("status").succeeds()).contains("NOT healthy", "readings", "deleted");
        assertThat(kafka.read("rejects")).isEmpty();
    }

    private static Run node(Object... own) {
        Stream<String> shared = Stream.of(
                "--job=metering",
                "--bootstrap=" + kafka.bootstrap(),
                "--controllers=" + controller,
                "--store=" + s3.location(),
                "--set=snapshot-age=1s");
        return closing(Run.tidewater(Stream.concat(Stream.of(own), shared).toArray()));
    }

    private static Run inStore(Object... arguments) {
        return Run.tidewater(Stream.of(List.of("savepoint"), List.of(arguments), List.of("--store=" + s3.location()))
                .flatMap(List::stream)
                .toArray());
    }

    private static <T extends AutoCloseable> T closing(T resource) {
        TO_CLOSE.push(resource);
        return resource;
    }
}
