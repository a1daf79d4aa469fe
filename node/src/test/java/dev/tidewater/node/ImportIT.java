package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** State is imported, and a job starts from it and is rescaled and struck under load. Then it goes round through an export. */
class ImportIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final AtomicInteger rounds = new AtomicInteger();

    @Test
    void aJobAdoptsImportedStateAndAnswersRightThroughARescaleAndAKill() throws IOException {
        String jar = "--jar=" + JobJar.write(directory.resolve("tabs.jar"), Tabs.class);
        String store = "--store=" + directory.resolve("store");
        String generator = "--generator=" + Tabs.Opening.class.getName();
        for (String shard : List.of("--shard=0/2", "--shard=1/2")) {
            Run.tidewater(
                            "savepoint",
                            "import",
                            jar,
                            store,
                            generator,
                            "--partitions=3",
                            "--start=earliest",
                            "--id=opening",
                            shard)
                    .succeeds();
        }
        Run.tidewater("savepoint", "finish-import", "opening", store).succeeds();

        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.upCold(
                            jar,
                            store,
                            "--from-savepoint=opening",
                            "--workers=1",
                            "--spares=2",
                            "--controller-option=--savepoint-every=3s",
                            "--controller-option=--keep-savepoints=1",
                            "--unflushed",
                            "--worker-heap=256m",
                            "--set=collection-interval=200ms")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());
            try (KafkaProducer<byte[], byte[]> producer = kafka.producer();
                    ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
                var _ = clock.scheduleWithFixedDelay(() -> sendRound(producer), 0, 200, TimeUnit.MILLISECONDS);
                await().atMost(Run.PATIENCE).until(() -> !kafka.read("tabs").isEmpty());
                cluster.run("rescale", "2").succeeds();
                cluster.kill(cluster.status().workers().getFirst().id());
                int atKill = rounds.get();
                await().atMost(Run.PATIENCE).until(() -> rounds.get() > atKill + 10);
            }
            await().atMost(Run.PATIENCE).untilAsserted(() -> assertEveryAnswer(kafka));

            assertThat(cluster.run("savepoint", "list").succeeds())
                    .contains("complete, in use", "until compaction has replaced its files");
            assertThat(cluster.run("savepoint", "delete", "opening").failsInOneLine())
                    .contains("savepoint detach");
            cluster.run("savepoint", "detach", "opening").succeeds();
            await().atMost(Run.PATIENCE)
                    .until(() -> cluster.run("savepoint", "delete", "opening").exitCode() == 0);

            String taken =
                    cluster.run("savepoint", "take").succeeds().lines().toList().getLast();
            assertThat(Run.tidewater("savepoint", "verify", taken, store).succeeds())
                    .contains("are sound");
            String export = cluster.run("savepoint", "export", taken).succeeds();
            assertThat(export).contains("standing").doesNotContain("stale");
            assertThat(cluster.run("savepoint", "list").succeeds()).contains("scheduled by");
            Path second = Files.createDirectory(directory.resolve("second"));
            Run.tidewater("savepoint", "copy", taken, store, "--to=" + second).succeeds();
            assertThat(stateIn(Run.tidewater("savepoint", "export", taken, jar, "--store=" + second)
                            .succeeds()))
                    .isEqualTo(stateIn(export));
            Path file = Files.writeString(directory.resolve("state.jsonl"), export);
            Run.tidewater("savepoint", "import", file, jar, store, "--partitions=3", "--start=exported", "--id=again")
                    .succeeds();
            String latest = Run.tidewater(
                            "savepoint",
                            "import",
                            file,
                            jar,
                            store,
                            "--partitions=3",
                            "--start=latest",
                            "--bootstrap=" + kafka.bootstrap())
                    .succeeds()
                    .lines()
                    .toList()
                    .getLast();
            for (String id : List.of("again", latest)) {
                assertThat(stateIn(cluster.run("savepoint", "export", id).succeeds()))
                        .isEqualTo(stateIn(export));
            }
        }
    }

    @Test
    void anImportAtTheLatestOffsetsLoadsATableThatItLacks() throws Exception {
        String jar = "--jar=" + JobJar.write(directory.resolve("plans.jar"), PlanLookUp.class);
        String store = "--store=" + directory.resolve("store");
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            first.upCold(jar, "--workers=1", "--spares=0", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(first.status().bootstrap());
            String bootstrap = "--bootstrap=" + kafka.bootstrap();
            send(kafka, "customers", "gold");
            send(kafka, "uses", "before");

            Path nothing = Files.createFile(directory.resolve("nothing.jsonl"));
            List<String> printed = Run.tidewater(
                            "savepoint", "import", nothing, jar, store, bootstrap, "--partitions=2", "--start=latest")
                    .succeeds()
                    .lines()
                    .toList();
            send(kafka, "uses", "after");
            second.upCold(
                            jar,
                            store,
                            bootstrap,
                            "--from-savepoint=" + printed.getLast(),
                            "--name=again",
                            "--param=out=again",
                            "--workers=1",
                            "--spares=0",
                            "--worker-heap=256m")
                    .succeeds();

            await().atMost(Run.PATIENCE).until(() -> !kafka.read("again").isEmpty());
            assertThat(byKey(kafka, "again")).isEqualTo(Map.of("ann", List.of("gold")));
        }
    }

    private static void send(StockKafka kafka, String topic, String value) throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            producer.send(new ProducerRecord<>(topic, "ann".getBytes(UTF_8), value.getBytes(UTF_8)))
                    .get();
        }
    }

    private void sendRound(KafkaProducer<byte[], byte[]> producer) {
        byte[] order = Integer.toString(rounds.getAndIncrement()).getBytes(UTF_8);
        for (int guest = 0; guest < Tabs.GUESTS; guest++) {
            var _ = producer.send(new ProducerRecord<>("guests", ("g" + guest).getBytes(UTF_8), order));
        }
    }

    private void assertEveryAnswer(StockKafka kafka) {
        Map<String, List<String>> tabs = byKey(kafka, "tabs");
        Map<String, List<String>> calls = byKey(kafka, "calls");
        IntStream.range(0, Tabs.GUESTS).forEach(guest -> {
            assertThat(tabs.get("g" + guest))
                    .isEqualTo(IntStream.range(0, rounds.get())
                            .mapToObj(order -> Tabs.answer(guest, order))
                            .toList());
            assertThat(calls.get("g" + guest)).containsExactly("wake");
        });
    }

    private static Map<String, List<String>> byKey(StockKafka kafka, String topic) {
        Map<String, List<String>> values = new HashMap<>();
        kafka.read(topic)
                .forEach(record -> values.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                        .add(new String(record.value(), UTF_8)));
        return values;
    }

    /** Values and entries, each with its key's offset. */
    private static List<String> stateIn(String export) {
        return export.lines()
                .filter(line -> line.contains("\"state\":"))
                .sorted()
                .toList();
    }
}
