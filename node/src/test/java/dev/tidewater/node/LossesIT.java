package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One job loses its files, its journal and its control log. Each test goes on from where the last left it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LossesIT {
    private static final Topics TOPICS = new Topics("metering");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;
    private static Load load;

    @BeforeAll
    static void start() throws Exception {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.upCold(
                        "--job=metering",
                        "--workers=1",
                        "--partitions=2",
                        "--unflushed",
                        "--worker-heap=512m",
                        "--set=snapshot-age=1s",
                        "--set=collection-interval=500ms")
                .succeeds();
        load = new Load(new StockKafka(cluster.record().bootstrap()));
        load.during(() -> await().atMost(Run.PATIENCE).until(() -> !runs().isEmpty()));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(0)
    void aWorkerThatWasNeverRestartedMendsLostRunsAndThenARestartedOneMendsDamagedOnes() throws Exception {
        Path store = cluster.directory().resolve("store");
        Path log = cluster.directory().resolve("logs/w1.log");
        for (String run : runs()) {
            Files.deleteIfExists(store.resolve(run));
        }
        await().atMost(Run.PATIENCE).until(() -> Files.readString(log).contains("which the store had lost"));
        awaitStoreHas(runsOnTheDisk());

        cluster.kill("w1");
        for (String run : runs()) {
            try (FileChannel file = FileChannel.open(store.resolve(run), StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}), 8);
            } catch (NoSuchFileException _) {
                // It was garbage.
            }
        }
        Map<String, byte[]> good = runsOnTheDisk();
        cluster.upCold().succeeds();
        awaitStoreHas(good);

        cluster.kill("w1");
        cluster.wipe("workers/w1");
        load.during(() -> cluster.upCold().succeeds());
    }

    private static Map<String, byte[]> runsOnTheDisk() {
        return await().atMost(Run.PATIENCE)
                .ignoreExceptions()
                .until(
                        () -> {
                            Map<String, byte[]> runs = new HashMap<>();
                            try (Stream<Path> files =
                                    Files.walk(cluster.directory().resolve("workers/w1"))) {
                                for (Path file : files.filter(
                                                it -> it.toString().endsWith(".run"))
                                        .toList()) {
                                    runs.put(file.getFileName().toString(), Files.readAllBytes(file));
                                }
                            }
                            return runs;
                        },
                        runs -> !runs.isEmpty());
    }

    /** Those of them that the worker still needs. */
    private static void awaitStoreHas(Map<String, byte[]> good) {
        await().atMost(Run.PATIENCE).ignoreException(NoSuchFileException.class).untilAsserted(() -> {
            Set<String> needed = runsOnTheDisk().keySet();
            for (Map.Entry<String, byte[]> run : good.entrySet()) {
                if (needed.contains(run.getKey())) {
                    assertThat(Files.readAllBytes(
                                    cluster.directory().resolve("store").resolve(run.getKey())))
                            .isEqualTo(run.getValue());
                }
            }
        });
    }

    @Test
    @Order(1)
    void aWorkerWithAnotherStoreIsRefused() throws IOException {
        try (Run odd = Run.tidewater(
                "worker",
                "--job=metering",
                "--id=odd",
                "--warm-up=0",
                "--dir=" + directory.resolve("odd"),
                "--store=" + directory.resolve("not-mounted"),
                "--bootstrap=" + cluster.record().bootstrap(),
                "--controllers=" + cluster.record().controllers().getFirst())) {
            Status status = awaitProblem("worker odd cannot join: the store " + directory.resolve("not-mounted"));

            assertThat(status.spares()).isEmpty();
            await().until(odd::output, text -> text.contains("Correct --store"));
        }
    }

    @Test
    @Order(2)
    void aRestartedWorkerFillsAnEmptiedStoreAgain() throws Exception {
        cluster.kill("c1");
        cluster.kill("w1");
        cluster.wipe("store");
        Path log = cluster.directory().resolve("logs/w1.log");
        int logged = Files.readString(log).length();
        try (Run up = restart()) {
            awaitProblem("tidewater accept-store");
            assertThat(cluster.run("accept-store", "--yes").succeeds()).contains("Done.");
            up.succeeds();
        }

        await().atMost(Run.PATIENCE)
                .until(() -> Files.readString(log).substring(logged).contains("which the store had lost"));
        load.during(() -> cluster.awaitStatus(status -> status.health().healthy()));
    }

    @Test
    @Order(3)
    void aDeletedJournalIsReplacedWithNothingLost() throws Exception {
        load.during(() -> {
            delete(TOPICS.journal());
            awaitProblem("has been deleted");
            cluster.kill("c1");
            try (Run up = restart()) {
                awaitProblem("Run 'tidewater replace-journal'");
                assertThat(cluster.run("replace-journal", "--yes").succeeds()).contains("Done.");
                up.succeeds();
            }
        });
        cluster.awaitStatus(status -> status.health().healthy());

        cluster.kill("w1");
        cluster.wipe("workers/w1");
        load.during(() -> cluster.upCold().succeeds());
    }

    @Test
    @Order(4)
    void aDeletedControlLogIsRecoveredWithNothingLost() throws Exception {
        String instance = SstName.parse(runs().getFirst()).orElseThrow().instance();
        cluster.kill("c1");
        List<String> earlier = objects(ControlCopies::isCopy);
        cluster.upCold().succeeds();
        await().atMost(Run.PATIENCE).until(() -> !earlier.containsAll(objects(ControlCopies::isCopy)));
        cluster.kill("c1");
        cluster.kill("w1");
        delete(TOPICS.control());
        cluster.run("down").succeeds();

        cluster.upCold("--recover-job=" + instance).succeeds();

        load.during(() -> cluster.awaitStatus(status -> status.health().healthy()));
    }

    @Test
    @Order(5)
    void withoutItsControlLogTheJobStartsOnlyWhenTheOldOneIsGivenUp() throws Exception {
        String instance = SstName.parse(runs().getFirst()).orElseThrow().instance();
        cluster.kill("c1");
        cluster.kill("w1");
        delete(TOPICS.control());
        delete(TOPICS.journal());

        assertThat(cluster.upCold().failsInOneLine()).contains("refuses to start", "--abandon-job " + instance);

        cluster.run("down").succeeds();
        cluster.upCold("--abandon-job=" + instance).succeeds();
        assertThat(cluster.directory().resolve("logs/c1.log")).content().contains("files named " + instance + ".*");
    }

    /** The command does not end while the job is blocked. */
    private static Run restart() {
        Run up = cluster.upCold();
        await().atMost(Run.PATIENCE).until(() -> cluster.running().contains("c1"));
        return up;
    }

    private static Status awaitProblem(String text) {
        return cluster.awaitStatus(status -> status.problems().stream().anyMatch(problem -> problem.contains(text)));
    }

    private static List<String> runs() throws IOException {
        return objects(name -> name.endsWith(".run"));
    }

    private static List<String> objects(Predicate<String> wanted) throws IOException {
        try (Stream<Path> files = Files.list(cluster.directory().resolve("store"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(wanted)
                    .toList();
        }
    }

    private static void delete(String topic) throws Exception {
        try (Admin admin =
                Admin.create(Map.of("bootstrap.servers", cluster.record().bootstrap()))) {
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }
}
