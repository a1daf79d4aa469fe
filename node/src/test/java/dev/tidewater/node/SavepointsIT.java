package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.api.JobProvider;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.RemoteSavepoints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

/** One job's life under steady load: it is saved, upgraded and read, and a second job takes over from its savepoint. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SavepointsIT {
    private static final int CUSTOMERS = 20;
    private static final int ITEMS = 7;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final AtomicInteger ROUNDS = new AtomicInteger();
    private static TestCluster cluster;
    private static StockKafka kafka;
    private static KafkaProducer<byte[], byte[]> producer;
    private static ScheduledExecutorService clock;
    private static String savepoint;
    private static Map<Object, Long> soldAtSavepoint;

    @BeforeAll
    static void up() throws IOException {
        cluster = new TestCluster(directory.resolve("first"));
        cluster.upCold(
                        "--jar",
                        jarOf(Shop.class),
                        "--workers=2",
                        "--partitions=2",
                        "--unflushed",
                        "--worker-heap=256m",
                        "--set=snapshot-age=2s")
                .succeeds();
        kafka = new StockKafka(cluster.status().bootstrap());
        producer = kafka.producer();
        clock = Executors.newSingleThreadScheduledExecutor();
        var _ = clock.scheduleWithFixedDelay(SavepointsIT::sendRound, 0, 20, TimeUnit.MILLISECONDS);
        await().atMost(Run.PATIENCE).until(() -> !kafka.read("sales").isEmpty());
    }

    @AfterAll
    static void down() {
        clock.close();
        producer.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void aSavepointTakenAcrossAMoveHasNothingInFlightBetweenItsStages() throws IOException {
        Run split = cluster.run("repartition", "split");
        savepoint = cluster.run("savepoint", "take", "--label=first")
                .succeeds()
                .lines()
                .toList()
                .getLast();
        split.succeeds();

        List<Map<String, Object>> lines = new ArrayList<>();
        for (String line :
                cluster.run("savepoint", "export", savepoint).succeeds().lines().toList()) {
            lines.add(JSON.std.mapFrom(line));
        }
        soldAtSavepoint = valuesOf("sold", lines);
        long ordered = valuesOf("count", lines).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        assertThat(ordered).isPositive();
        assertThat(soldAtSavepoint.values().stream().mapToLong(Long::longValue).sum())
                .isEqualTo(ordered);
        assertThat(lines)
                .filteredOn(line -> "history".equals(line.get("state")))
                .hasSize((int) ordered);
        assertThat(lines)
                .filteredOn(line -> "restock".equals(line.get("tag")))
                .extracting(line -> line.get("key"))
                .containsExactlyInAnyOrderElementsOf(soldAtSavepoint.keySet());
    }

    @Test
    @Order(2)
    void codeThatCannotReadTheStateIsRefusedAndChangesNothing() throws IOException {
        Status before = cluster.status();
        Blueprint blueprint = cluster.record().blueprint();

        assertThat(cluster.runCold("upgrade", "--jar", jarOf(Shop.Incompatible.class))
                        .failsInOneLine())
                .contains("nothing was changed", "reads the state 'count' as 'count/3', but it is stored as 'count/1'");
        assertThat(cluster.runCold("upgrade", "--jar", jarOf(Shop.Careless.class))
                        .failsInOneLine())
                .contains("nothing was changed", "hand-written codec that has changed");
        assertThat(cluster.runCold("upgrade", "--jar", jarOf(Shop.Careless.class), "--same-fields=count")
                        .failsInOneLine())
                .contains("nothing was changed", "cannot decode a stored sample of the state 'count'");

        assertThat(cluster.status().plan().number()).isEqualTo(before.plan().number());
        assertThat(cluster.record().blueprint()).isEqualTo(blueprint);
    }

    @Test
    @Order(3)
    void anUpgradeReplacesEveryWorkerByDrainsAloneAndLosesNothing() throws IOException {
        List<Long> oldPids =
                cluster.status().workers().stream().map(Status.Worker::pid).toList();

        Blueprint before = cluster.record().blueprint();
        Path second = jarOf(Shop.Second.class);
        // This one is killed as its first worker starts, and its savepoint must do for the next.
        try (Run _ = cluster.runCold("upgrade", "--jar", second)) {
            await().atMost(Run.PATIENCE)
                    .until(() -> !cluster.record().blueprint().equals(before));
        }

        cluster.runCold("upgrade", "--jar", second).succeeds();
        clock.close();
        producer.flush();

        Status after = cluster.awaitStatus(Status::running);
        assertThat(after.workers()).extracting(Status.Worker::pid).hasSize(2).doesNotContainAnyElementsOf(oldPids);
        assertThat(after.history()).extracting(PastPlan::reason).doesNotContain("failover");
        awaitSales("sales", Map.of());

        // The first version cannot read the second's format, so this is the only way back.
        RemoteSavepoints savepoints = new RemoteSavepoints(new LocalCluster(cluster.directory()).job());
        List<SavepointInfo> taken = savepoints.list().stream()
                .filter(info -> info.label().equals("before an upgrade"))
                .toList();
        assertThat(taken).singleElement().matches(SavepointInfo::isComplete);
        savepoints.delete(taken.getFirst().id(), false);
    }

    @Test
    @Order(4)
    void readsValuesMapsAndListsOfSeveralKeysAndStages() throws IOException {
        assertThat(results("--state=count", "c0", "nobody", "c1"))
                .extracting(result -> result.get("value"))
                .containsExactly(ROUNDS.get(), null, ROUNDS.get());

        RemoteJob job = new LocalCluster(cluster.directory()).job();
        assertThat(new String(readState(job, "name=history&key=c2&from=3&limit=2"), UTF_8))
                .contains("""
                        "entries":[{"at":3,"value":"i5"},{"at":4,"value":"i6"}],"next":5}""");
        assertThat(new String(readState(job, "name=items&key=c2&from=i2&until=i4"), UTF_8))
                .containsPattern("\"entries\":\\[\\{\"at\":\"i2\",\"value\":\\d+},\\{\"at\":\"i3\",\"value\":\\d+}]}");
        assertThat(new String(readState(job, "stage=by-item&name=sold&key=i0"), UTF_8))
                .contains("\"value\":" + soldInAll(0) + "}");
        assertThatThrownBy(() -> readState(job, "name=cuont&key=c0"))
                .hasMessageContaining("orders [count, items, history], by-item [sold]");
        assertThatThrownBy(() -> readState(job, "name=count" + "&key=c0".repeat(1001)))
                .hasMessageContaining("from 1 to 1000 keys");
    }

    @Test
    @Order(4)
    void scansOneStateOfEveryKeyAndExportsOneStateOfASavepoint() throws IOException {
        List<String> counts = cluster.run("scan", "count").succeeds().lines().toList();
        assertThat(counts).hasSize(CUSTOMERS).allMatch(line -> line.endsWith("\"value\":" + ROUNDS.get() + "}"));
        assertThat(cluster.run("scan", "sold", "--prefix=i0").succeeds())
                .hasLineCount(1)
                .contains("\"key\":\"i0\"", "\"value\":" + soldInAll(0) + "}");

        RemoteJob job = new LocalCluster(cluster.directory()).job();
        Map<String, Object> first = JSON.std.mapFrom(job.scan(query("name=count&limit=7"), Optional.empty()));
        job.repartition(new Repartition("split", Optional.empty(), Optional.empty()));
        List<Object> keys = new ArrayList<>();
        for (Map<String, Object> page = first; ; ) {
            assertThat((List<?>) page.get("results")).hasSizeLessThanOrEqualTo(7);
            ((List<?>) page.get("results")).forEach(result -> keys.add(((Map<?, ?>) result).get("key")));
            if (!page.containsKey("next")) {
                break;
            }
            Query next = query("name=count&limit=7&cursor=" + page.get("next"));
            page = JSON.std.mapFrom(Poll.whileUnavailable(Run.PATIENCE, () -> job.scan(next, Optional.empty())));
        }
        assertThat(keys).hasSize(CUSTOMERS).doesNotHaveDuplicates();

        assertThat(cluster.run("scan", "cuont").failsInOneLine()).contains("orders [count, items, history]");
        assertThat(cluster.run("scan", "items", "--cursor=" + first.get("next")).failsInOneLine())
                .contains("not one that this scan gave");
        assertThat(cluster.run("scan", "items", "--cursor=%").failsInOneLine()).contains("not one that this scan gave");
        assertThatThrownBy(() -> job.scan(query("name=count&limit=0"), Optional.empty()))
                .hasMessageContaining("from 1 to 10000");

        assertThat(cluster.run("savepoint", "export", savepoint, "--state=sold").succeeds())
                .hasLineCount(soldAtSavepoint.size() + 2);
        assertThat(cluster.run("savepoint", "export", savepoint, "--stage=ordres")
                        .failsInOneLine())
                .contains("no stage called 'ordres'", "orders=");
    }

    private static byte[] readState(RemoteJob job, String parameters) {
        return job.readState(query(parameters));
    }

    private static Query query(String parameters) {
        Query query = new Query();
        Stream.of(parameters.split("&", -1))
                .map(pair -> pair.split("=", 2))
                .forEach(pair -> query.with(pair[0], pair[1]));
        return query;
    }

    @Test
    @Order(5)
    void freshInputIsRefusedOnTheTopicThatTheSavepointHasRead() throws IOException {
        try (TestCluster again = new TestCluster(directory.resolve("again"))) {
            Run run = again.upCold(
                    "--jar=" + jarOf(Shop.Third.class),
                    "--name=again",
                    "--param=sales=sales-again",
                    "--from-savepoint=" + savepoint,
                    "--fresh-input",
                    "--store=" + cluster.directory().resolve("store"),
                    "--bootstrap=" + kafka.bootstrap(),
                    "--workers=1",
                    "--worker-heap=256m",
                    "--set=collection-interval=200ms");
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.output()).contains("would count their records twice", "--skip-lost-input");
            assertThat(new RemoteSavepoints(new LocalCluster(cluster.directory()).job())
                            .find(savepoint)
                            .usedBy())
                    .isEmpty();
        }
    }

    @Test
    @Order(5)
    void upGoesOnWithARunningClusterThoughItLeavesOutWhatWasVouchedFor() throws IOException {
        try (TestCluster vouched = new TestCluster(directory.resolve("vouched"))) {
            vouched.upCold(
                            "--jar=" + jarOf(Shop.Third.class),
                            "--same-fields=count",
                            "--skip-trial=count",
                            "--workers=1",
                            "--worker-heap=256m")
                    .succeeds();
            Blueprint before = vouched.record().blueprint();

            vouched.upCold().succeeds();

            assertThat(vouched.record().blueprint()).isEqualTo(before);
        }
    }

    @Test
    @Order(6)
    void aJobOfAnotherSizeGoesOnFromTheSavepointAndThenLetsGoOfIt() throws IOException {
        Path store = cluster.directory().resolve("store");
        for (String id : cluster.running()) {
            if (!id.equals("broker")) {
                cluster.kill(id);
            }
        }
        try (Stream<Path> files = Files.list(store)) {
            for (Path run : files.filter(file -> file.getFileName().toString().startsWith("shop-"))
                    .toList()) {
                Files.delete(run);
            }
        }
        assertThat(Run.tidewater("savepoint", "list", "--store", store).succeeds())
                .containsPattern(savepoint + " +complete .* first");

        try (TestCluster second = new TestCluster(directory.resolve("second"))) {
            second.upCold(
                            "--jar",
                            jarOf(Shop.Third.class),
                            "--name=heir",
                            "--param=sales=later-sales",
                            "--from-savepoint",
                            savepoint,
                            "--store",
                            store,
                            "--bootstrap",
                            kafka.bootstrap(),
                            "--workers=1",
                            "--worker-heap=256m",
                            "--set=collection-interval=200ms")
                    .succeeds();
            awaitSales("later-sales", soldAtSavepoint);
            assertThat(second.run("get", "--state=last", "c0").succeeds())
                    .containsPattern("\"value\":\"i\\d\",\"expires\":\\d+");

            second.run("savepoint", "detach", savepoint).succeeds();
            RemoteSavepoints savepoints = new RemoteSavepoints(new LocalCluster(second.directory()).job());
            await().atMost(Run.PATIENCE)
                    .until(() -> savepoints.find(savepoint).usedBy().isEmpty());
            second.run("savepoint", "delete", savepoint).succeeds();
            assertThat(savepoints.list()).isEmpty();
        }
    }

    private static void sendRound() {
        int round = ROUNDS.getAndIncrement();
        for (int customer = 0; customer < CUSTOMERS; customer++) {
            var _ = producer.send(new ProducerRecord<>(
                    "orders", ("c" + customer).getBytes(UTF_8), ("i" + (round + customer) % ITEMS).getBytes(UTF_8)));
        }
    }

    private static long soldInAll(int item) {
        return IntStream.range(0, ROUNDS.get() * CUSTOMERS)
                .filter(n -> (n / CUSTOMERS + n % CUSTOMERS) % ITEMS == item)
                .count();
    }

    /** Each item's sales must count up one by one, from where the job started to the last order. */
    private static void awaitSales(String topic, Map<Object, Long> atStart) {
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            Map<String, List<Long>> sales = new HashMap<>();
            kafka.read(topic)
                    .forEach(record -> sales.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                            .add(Long.valueOf(new String(record.value(), UTF_8))));
            for (int item = 0; item < ITEMS; item++) {
                assertThat(sales.get("i" + item))
                        .isEqualTo(LongStream.rangeClosed(atStart.getOrDefault("i" + item, 0L) + 1, soldInAll(item))
                                .boxed()
                                .toList());
            }
        });
    }

    private static Map<Object, Long> valuesOf(String state, List<Map<String, Object>> lines) {
        return lines.stream()
                .filter(line -> state.equals(line.get("state")))
                .collect(Collectors.toMap(line -> line.get("key"), line -> ((Number) line.get("value")).longValue()));
    }

    @SuppressWarnings("unchecked") // JSON objects have text for keys.
    private static List<Map<String, Object>> results(Object... arguments) throws IOException {
        String answer = cluster.run(
                        Stream.concat(Stream.of("get"), Stream.of(arguments)).toArray())
                .succeeds();
        return (List<Map<String, Object>>) JSON.std.mapFrom(answer).get("results");
    }

    @Test
    @Order(100)
    void theOldCodeStartsFromTheSavepointOfAnUpgradeThoughTheJobWasAWorkerShort() throws IOException {
        Path first = jarOf(Shop.class);
        try (TestCluster shortOfOne = new TestCluster(directory.resolve("short"));
                TestCluster back = new TestCluster(directory.resolve("back"))) {
            shortOfOne
                    .upCold("--jar", first, "--workers=2", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            shortOfOne.kill("w2");
            shortOfOne.awaitStatus(
                    status -> status.running() && status.workers().size() == 1);

            shortOfOne.runCold("upgrade", "--jar", jarOf(Shop.Second.class)).succeeds();

            List<SavepointInfo> taken = new RemoteSavepoints(new LocalCluster(shortOfOne.directory()).job()).list();
            assertThat(taken).hasSize(1);
            back.upCold(
                            "--jar=" + first,
                            "--name=back",
                            "--from-savepoint=" + taken.getFirst().id(),
                            "--allow-repeats",
                            "--store=" + shortOfOne.directory().resolve("store"),
                            "--bootstrap=" + shortOfOne.status().bootstrap(),
                            "--partitions=2",
                            "--workers=1",
                            "--worker-heap=256m")
                    .succeeds();
        }
    }

    @Test
    @Order(101)
    void anUpgradeOfAJobWithNoWorkerSaysThatItCanTakeNoSavepoint() throws IOException {
        try (TestCluster idle = new TestCluster(directory.resolve("idle"))) {
            idle.upCold(
                            "--jar",
                            jarOf(Shop.class),
                            "--workers=1",
                            "--partitions=2",
                            "--unflushed",
                            "--worker-heap=256m")
                    .succeeds();
            idle.kill("w1");

            assertThat(idle.runCold("upgrade", "--jar", jarOf(Shop.Second.class))
                            .failsInOneLine())
                    .contains("nothing was changed", "no worker", "--no-savepoint");

            idle.runCold("upgrade", "--jar", jarOf(Shop.Second.class), "--no-savepoint")
                    .succeeds();
        }
    }

    private static Path jarOf(Class<? extends Shop> version) throws IOException {
        Path jar = directory.resolve(version.getSimpleName() + ".jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> type : Shop.class.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                out.putNextEntry(new JarEntry(name));
                try (InputStream in = Shop.class.getResourceAsStream("/" + name)) {
                    in.transferTo(out);
                }
            }
            out.putNextEntry(new JarEntry("META-INF/services/" + JobProvider.class.getName()));
            out.write(version.getName().getBytes(UTF_8));
        }
        return jar;
    }
}
