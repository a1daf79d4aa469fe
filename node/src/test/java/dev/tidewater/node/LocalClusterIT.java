package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The life of one local cluster. Starting one is slow, so each test goes on from where the last left it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LocalClusterIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;
    private static StockKafka kafka;
    private static Vectors vectors;
    private static Load load;

    @BeforeAll
    static void up() throws IOException {
        cluster = new TestCluster(directory);
        cluster.run(
                        "up",
                        "--job=metering",
                        "--workers=2",
                        "--spares=1",
                        "--partitions=" + Vectors.PARTITIONS,
                        "--worker-heap=256m",
                        "--set=snapshot-age=3s")
                .succeeds();
        kafka = new StockKafka(cluster.status().bootstrap());
        vectors = new Vectors(kafka);
        load = new Load(kafka);
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    @Order(1)
    void describesItselfToPeopleAndToScripts() throws IOException {
        assertThat(cluster.run("status").succeeds())
                .startsWith("metering is healthy: 2 workers, 1 spare, 4 partitions.");

        var json = JSON.std.mapFrom(
                Run.tidewater("status", "--json", "--url", cluster.status().http())
                        .succeeds());
        assertThat(json)
                .containsKeys("bootstrap", "http")
                .containsEntry("running", true)
                .containsEntry("wanted_workers", 2);
        assertThat((List<?>) json.get("workers"))
                .hasSize(2)
                .allSatisfy(worker -> assertThat(Set.<Object>copyOf(((Map<?, ?>) worker).keySet()))
                        .contains("id", "pid", "dir", "address", "ranges"));
    }

    @Test
    @Order(2)
    void passesTheVectorsWithARescaleInTheMiddle() throws Exception {
        vectors.send(vectors.left() / 3);
        vectors.verifyTopics();
        Run rescale = cluster.run("rescale", 3, "--wait");
        vectors.send(vectors.left() / 2);
        rescale.succeeds();
        vectors.send(vectors.left());

        vectors.verifyTopics();
        assertThat(cluster.running())
                .as("the spare was used")
                .containsExactlyInAnyOrder("broker", "c1", "w1", "w2", "w3");
        for (var process : cluster.record().processes()) {
            if (process.http().isPresent()) {
                vectors.verifyReads(process.http().get());
            }
        }
        assertThat(JSON.std.anyFrom(cluster.run("get", "basic").succeeds())).isEqualTo(vectors.usageOf("basic"));
        assertThat(cluster.run("get", "nobody").failsInOneLine()).contains("'nobody'");
    }

    @Test
    @Order(3)
    void growsPastThePartitionCount() throws Exception {
        long plan = cluster.status().plan().number();

        load.during(() -> cluster.run("rescale", 5, "--wait").succeeds());

        assertThat(cluster.status().plan().number()).as("one plan did it all").isEqualTo(plan + 1);
        assertThat(cluster.status().workers())
                .hasSize(5)
                .allSatisfy(worker -> assertThat(worker.ranges()).isNotEmpty());
    }

    @Test
    @Order(4)
    void shrinksAndItsReleasedWorkersHaveExitedByTheEndOfTheWait() throws Exception {
        load.during(() -> {
            cluster.run("rescale", 3, "--wait").succeeds();
            assertThat(cluster.running()).filteredOn(id -> id.startsWith("w")).hasSize(3);
        });
    }

    @Test
    @Order(5)
    void endsAtTheLastSizeWhenRescalesOvertakeEachOther() throws Exception {
        load.during(() -> {
            cluster.run("rescale", 2).succeeds();
            cluster.run("rescale", 3, "--wait").succeeds();
            cluster.awaitStatus(status -> status.plan().finished() && status.activeWorkers() == 3);
        });
    }

    @Test
    @Order(6)
    void splitsMergesAndRebalances() throws Exception {
        load.during(() -> {
            Status.Range whole = cluster.status().workers().getFirst().ranges().getFirst();
            cluster.run("repartition", "split", whole.range(), "--wait").succeeds();
            assertThat(rangesOf(whole.partition())).hasSizeGreaterThan(1).doesNotContain(whole.range());

            cluster.run("repartition", "merge", whole.partition(), "--wait").succeeds();
            assertThat(rangesOf(whole.partition())).containsExactly("p" + whole.partition());

            assertThat(cluster.run("repartition", "rebalance", "--wait").succeeds())
                    .contains("finished");
        });
    }

    @Test
    @Order(7)
    void drainsANamedWorker() throws Exception {
        assertThat(cluster.run("repartition", "drain", "w99").failsInOneLine()).contains("w99");
        String drained = cluster.status().workers().getFirst().id();

        load.during(() -> cluster.run("repartition", "drain", drained, "--wait").succeeds());

        assertThat(cluster.running()).doesNotContain(drained);
        assertThat(cluster.status().workers()).map(Status.Worker::id).hasSize(2).doesNotContain(drained);
    }

    @Test
    @Order(8)
    void carriesOnWhenAWorkerIsKilledAndItsDiskIsLost() throws Exception {
        String victim = cluster.status().workers().getFirst().id();

        load.during(() -> {
            cluster.kill(victim);
            cluster.wipe("workers/" + victim);
            cluster.awaitStatus(status -> status.running() && status.workers().size() == 1);
        });

        assertThat(cluster.run("status").succeeds()).startsWith("metering is NOT healthy: 1 worker");
        assertThat(cluster.run("repartition", "drain", victim).failsInOneLine()).contains("left or been fenced");
        assertThat(cluster.run("repartition", "rebalance").succeeds())
                .contains("1 worker short")
                .doesNotContain("not joined");
    }

    @Test
    @Order(9)
    void comesBackAtAnotherSizeWithEveryWorkersDiskWiped() throws Exception {
        String worker = cluster.status().workers().getFirst().id();
        cluster.run("down").succeeds();
        assertThat(cluster.directory().resolve("logs/" + worker + ".log"))
                .content()
                .contains("Asked to stop");
        assertThat(cluster.running()).isEmpty();
        assertThat(cluster.run("status").failsInOneLine()).contains("tidewater up");
        cluster.wipe("workers");
        assertThat(cluster.run("up", "--from-savepoint=another").failsInOneLine())
                .contains("exists already");

        cluster.run("up", "--workers=1", "--spares=1").succeeds();

        Status status = cluster.status();
        assertThat(status.activeWorkers()).isEqualTo(1);
        assertThat(status.spares()).hasSize(1);
        vectors.verifyReads(status.http());
        load.during(() -> {});
        vectors.verifyTopics();
    }

    @Test
    @Order(10)
    void upStartsAKilledControllerAgainAndLeavesTheRestAlone() throws Exception {
        List<Long> pids = cluster.status().workersAndSpares().stream()
                .map(Status.Worker::pid)
                .toList();
        List<PastPlan> history = cluster.status().history();

        load.during(() -> {
            cluster.kill("c1");
            cluster.run("up").succeeds();
        });

        assertThat(history).isNotEmpty();
        assertThat(cluster.status().history()).containsSequence(history);
        assertThat(cluster.status().workersAndSpares())
                .map(Status.Worker::pid)
                .containsExactlyInAnyOrderElementsOf(pids);
    }

    @Test
    @Order(11)
    void upKeepsASizeThatWasSetFromElsewhereAndRefusesOtherPartitions() {
        String url = "--url=" + cluster.status().http();
        assertThat(Run.tidewater("rescale", 3, url, "--wait").succeeds()).contains("  ! ");
        Run.tidewater("rescale", 2, url, "--wait").succeeds();

        cluster.run("up").succeeds();

        assertThat(cluster.status().activeWorkers()).isEqualTo(2);
        assertThat(cluster.run("up", "--partitions=99").failsInOneLine()).contains(Vectors.PARTITIONS + " partitions");
    }

    @Test
    @Order(12)
    void goesOnWhenItsInputGainsPartitions() throws Exception {
        int rejects = kafka.read("rejects").size();
        try (var admin = kafka.admin()) {
            admin.createPartitions(Map.of("readings", NewPartitions.increaseTo(7)))
                    .all()
                    .get();
            // Kafka answers before its broker has heard, and a producer would keep the old count for minutes.
            await().atMost(Run.PATIENCE)
                    .until(() -> admin.describeTopics(List.of("readings"))
                                    .allTopicNames()
                                    .get()
                                    .get("readings")
                                    .partitions()
                                    .size()
                            == 7);
        }
        try (var producer = kafka.producer()) {
            byte[] bill = "{\"ts\":0,\"bill\":true}".getBytes(StandardCharsets.UTF_8);
            for (int meter = 0; meter < 50; meter++) {
                producer.send(
                        new ProducerRecord<>("readings", ("new-" + meter).getBytes(StandardCharsets.UTF_8), bill));
            }
            // A range stops at its first displaced key, and a narrow one may get none of the fifty.
            cluster.status().workers().stream()
                    .flatMap(worker -> worker.ranges().stream())
                    .forEach(
                            range -> producer.send(new ProducerRecord<>("readings", keyDisplacedInto(range, 7), bill)));
        }

        await().atMost(Run.PATIENCE)
                .until(() -> kafka.read("usage").stream()
                                .map(record -> new String(record.key(), StandardCharsets.UTF_8))
                                .filter(key -> key.startsWith("new-"))
                                .distinct()
                                .count()
                        == 50);
        cluster.awaitStatus(status -> status.problems().isEmpty());
        assertThat(kafka.read("rejects")).hasSize(rejects);
    }

    /** A key that comes to this range only because the input has grown. */
    private static byte[] keyDisplacedInto(Status.Range range, int grownTo) {
        return IntStream.range(0, Integer.MAX_VALUE)
                .mapToObj(meter -> ("displaced-" + meter).getBytes(StandardCharsets.UTF_8))
                .filter(key -> partitionOf(key, grownTo) == range.partition())
                .filter(key -> partitionOf(key, Vectors.PARTITIONS) != range.partition())
                .filter(key -> range.from() <= Keys.hash(key) && Keys.hash(key) < range.until())
                .findFirst()
                .orElseThrow();
    }

    private static int partitionOf(byte[] key, int partitions) {
        return Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
    }

    private static List<String> rangesOf(int partition) {
        return cluster.status().workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .filter(range -> range.partition() == partition)
                .map(Status.Range::range)
                .toList();
    }
}
