package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.node.console.Browser;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.metrics.Promtool;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, the console and the logs of one real cluster, while 400 events a second flow, half of them to one key. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
    private static final String READING = "{\"ts\":0,\"wh\":1,\"volts\":230}";
    private static final Pattern METRIC = Pattern.compile("\\b(tidewater|jvm|process)_[a-z_]+");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;
    private static KafkaProducer<byte[], byte[]> producer;
    private static ScheduledExecutorService clock;
    private static String controller;
    private static Status.Worker first;

    @BeforeAll
    static void up() {
        cluster = new TestCluster(directory);
        String printed = cluster.run(
                        "up",
                        "--job=metering",
                        "--workers=1",
                        "--spares=1",
                        "--partitions=2",
                        "--unflushed",
                        "--worker-heap=256m",
                        "--set=snapshot-age=1s")
                .succeeds();
        Status status = cluster.status();
        controller = status.http();
        first = status.workers().getFirst();
        assertThat(printed).containsPattern("Console: +" + controller + "/");
        producer = new StockKafka(status.bootstrap()).producer();
        clock = Executors.newSingleThreadScheduledExecutor();
        clock.scheduleAtFixedRate(
                () -> IntStream.range(0, 40).forEach(i -> send(i % 2 == 0 ? "busy/meter" : "meter-" + i, READING)),
                0,
                100,
                TimeUnit.MILLISECONDS);
        send("broken", "not JSON");
    }

    @AfterAll
    static void down() {
        if (clock != null) {
            clock.close();
            producer.close();
        }
        cluster.close();
    }

    @Test
    @Order(1)
    void theMetricsTellWhatWasSent() throws IOException {
        assertThat(get(controller + "/metrics")).contains("tidewater_job_savepoint_age_seconds +Inf");
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            assertThat(valueOf("tidewater_rejects_total", first.http())).isEqualTo(1);
            assertThat(valueOf("tidewater_latency_seconds_count", first.http())).isGreaterThan(400);
            assertThat(valueOf("tidewater_job_events_per_second", controller)).isBetween(300.0, 500.0);
            assertThat(valueOf("tidewater_job_hottest_key_events_per_second", controller))
                    .isBetween(150.0, 250.0);
            assertThat(valueOf("tidewater_stage_latency_seconds_count{stage=\"readings\"}", first.http()))
                    .isGreaterThan(400);
            assertThat(valueOf("tidewater_stage_busy_seconds_total{stage=\"readings\"}", first.http()))
                    .isPositive();
            assertThat(valueOf("tidewater_job_busy_ratio", controller)).isStrictlyBetween(0.0, 1.0);
            assertThat(valueOf("tidewater_job_end_to_end_p99_seconds", controller))
                    .isPositive();
        });
    }

    @Test
    @Order(2)
    void everyNodeIsHealthyAndPassesPromtool() throws Exception {
        for (String node : List.of(
                controller, first.http(), cluster.status().spares().getFirst().http())) {
            assertThat(get(node + "/v1/health")).isEqualTo("{}");
            Promtool.accepts(get(node + "/metrics"), "check", "metrics");
        }
    }

    @Test
    @Order(3)
    void theAlertsAndTheDashboardNameOnlyMetricsThatExistAndTheDocsNameThemAll() throws IOException {
        String samples = (get(controller + "/metrics") + get(first.http() + "/metrics")).replaceAll("(?m)^#.*", "");
        Set<String> exported = metricsIn(samples);
        for (String file : List.of("alerts.yml", "alerts-test.yml", "dashboard.json")) {
            assertThat(metricsIn(Files.readString(Promtool.MONITORING.resolve(file))))
                    .as(file)
                    .isNotEmpty()
                    // This job has no event time. NexmarkIT looks for those.
                    .filteredOn(name -> !name.matches("tidewater_(stage_watermark|late_events)_.*"))
                    .isSubsetOf(exported);
        }
        assertThat(Files.readString(Run.HOME.resolve("docs/monitoring.md")))
                .contains(exported.stream()
                        .filter(name -> name.startsWith("tidewater_"))
                        .map(name -> "`" + name.replaceAll("^tidewater_|_(bucket|count|sum)$", ""))
                        .toList());
    }

    @Test
    @Order(4)
    void anOperatorFindsAHotKeyAndRescalesFromTheConsole() throws IOException {
        try (Browser browser = new Browser()) {
            browser.open(controller + "/");
            browser.awaitText("#rejects", "broken");
            browser.awaitText("#graph", "reads readings", "%");
            browser.awaitText("#savepoints", "None.");
            assertThat(browser.find("#version").getText()).matches("\\d+\\.\\d+.*");
            browser.awaitText("#hot-keys", "busy/meter");
            browser.find("#hot-keys td button").click();
            browser.awaitText("#lookup-view", "\"total_wh\": ");
            browser.type("#lookup-key", "meter-1\n");
            browser.awaitText("#lookup-view", "\"digest\": ");
            browser.type("#lookup-state", "meter\n");
            browser.awaitText("#lookup-view", "\"key\": \"meter-1\"");

            browser.type("#rescale-workers", "2\n");
            browser.awaitText("#preview", "On 2 workers", "would move");
            assertThat(cluster.status().plan().number()).as("after a preview").isEqualTo(1);
            browser.find("#preview-confirm").click();
            browser.awaitText("#plans", "rescale to 2");
            browser.awaitText("#summary", "2 workers");
            browser.takeScreenshot("after-a-rescale");

            assertThat(browser.complaints()).isEmpty();
            assertThat(browser.run("return performance.getEntriesByType('resource').map((entry) => entry.name)"))
                    .asInstanceOf(InstanceOfAssertFactories.list(String.class))
                    .allMatch(url -> url.startsWith(controller + "/"));
        }
    }

    @Test
    @Order(5)
    void aFailoverIsInTheHistoryAndItsRangesCanBeFollowedThroughTheLogs() throws IOException {
        cluster.run("rescale", 2, "--wait").succeeds();
        Status.Range lost = cluster.status().workers().stream()
                .filter(worker -> worker.id().equals(first.id()))
                .flatMap(worker -> worker.ranges().stream())
                .findFirst()
                .orElseThrow();
        cluster.kill(first.id());
        Status after = cluster.awaitStatus(it -> it.history().getLast().reason().equals("failover"));

        PastPlan failover = after.history().getLast();
        assertThat(failover.bytes()).isPositive().isEqualTo(after.plan().bytesLanded());
        String epoch = " e" + lost.epoch();
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            assertThat(log("c1"))
                    .contains(lost.range() + epoch + " is closed at offset", "goes from " + first.id() + " to ")
                    .contains("Plan " + failover.number() + " (failover) has landed after");
            assertThat(log(after.workers().getFirst().id()))
                    .containsPattern(" e\\d+ begins at offset \\d+, having waited .* for" + epoch + "\\b");
        });
    }

    @Test
    @Order(6)
    void noKeyIsInAMetricOrALog() throws IOException {
        Status.Worker worker = cluster.status().workers().getFirst();
        assertThat(List.of(
                        get(controller + "/metrics"),
                        get(worker.http() + "/metrics"),
                        log("c1"),
                        log(first.id()),
                        log(worker.id())))
                .allSatisfy(text -> assertThat(text).isNotEmpty().doesNotContain("busy/meter", "meter-1", "broken"));
    }

    @Test
    @Order(7)
    void theLastSavepointHasAnAge() throws IOException {
        cluster.run("savepoint", "take").succeeds();

        assertThat(valueOf("tidewater_job_savepoint_age_seconds", controller))
                .isBetween(0.0, (double) Run.PATIENCE.toSeconds());
    }

    private static void send(String key, String value) {
        producer.send(new ProducerRecord<>("readings", key.getBytes(UTF_8), value.getBytes(UTF_8)));
    }

    private static String log(String node) throws IOException {
        return Files.readString(directory.resolve("logs/" + node + ".log"));
    }

    private static Set<String> metricsIn(String text) {
        return METRIC.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    private static double valueOf(String metric, String node) throws IOException {
        return get(node + "/metrics")
                .lines()
                .filter(line -> line.startsWith(metric + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
                .findFirst()
                .orElse(Double.NaN);
    }

    private static String get(String url) throws IOException {
        try (InputStream body = URI.create(url).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
