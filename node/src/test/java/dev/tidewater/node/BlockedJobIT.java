package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.node.console.Browser;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real job that meets records which throw, are too large, are slow and hang: what an operator is told, and the ways out. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BlockedJobIT {
    private static final String KEY = "the-key";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestCluster cluster;
    private static StockKafka kafka;
    private static KafkaProducer<byte[], byte[]> producer;
    private static String controller;
    private static long soundEvents;

    @BeforeAll
    static void up() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"));
        Path jar = JobJar.write(directory.resolve("fragile.jar"), Fragile.class);
        cluster.upCold(
                        "--jar=" + jar,
                        "--workers=2",
                        "--partitions=2",
                        "--unflushed",
                        "--worker-heap=256m",
                        "--set=call-timeout=8s")
                .succeeds();
        Status status = cluster.status();
        controller = status.http();
        kafka = new StockKafka(status.bootstrap());
        producer = kafka.producer();
    }

    @AfterAll
    static void down() {
        if (producer != null) {
            producer.close();
        }
        cluster.close();
    }

    @Test
    @Order(1)
    void aRecordThatThrowsIsNamedAndGoesToTheDeadLettersOnlyWhenConfirmed() throws Exception {
        sendSound(5);
        long offset = send("null");
        sendSound(5);

        List<String> command = awaitAdvice("NullPointerException");
        assertThat(command).endsWith("--offset", Long.toString(offset));
        assertThat(cluster.run("status", "--check").exitCode()).isEqualTo(3);
        assertThat(metric("job_healthy")).isZero();
        assertThat(cluster.run("status").succeeds()).contains("docs/runbook.md explains: record-blocked");
        assertThat(metric("job_problems_by_code{code=\"record-blocked\"}")).isOne();
        assertThat(metric("job_problems_by_code{code=\"journal-lost\"}")).isZero();
        assertThat(metric("job_blocked_ranges")).isOne();
        assertThat(logs()).contains("NullPointerException: Cannot invoke", "(Fragile.java:");

        Run unconfirmed = run(command, "--dead-letter");
        assertThat(unconfirmed.exitCode()).isEqualTo(7);
        assertThat(unconfirmed.output()).contains("It goes to topic rejects", "Nothing has been changed");
        assertThat(run(command.subList(0, command.size() - 1), Long.toString(offset + 1), "--yes")
                        .failsInOneLine())
                .contains("no range is blocked on the record at offset " + (offset + 1));
        assertThat(cluster.status().health().healthy()).isFalse();

        run(command, "--dead-letter", "--yes").succeeds();
        awaitEverySoundEventOnce();
        assertThat(values("rejects")).containsExactly("null");
    }

    @Test
    @Order(2)
    void aRecordWhoseResultIsTooLargeCanBeDropped() throws Exception {
        send("huge");
        sendSound(5);

        run(awaitAdvice("bytes"), "--yes").succeeds();

        awaitEverySoundEventOnce();
        assertThat(values("rejects")).containsExactly("null");
    }

    @Test
    @Order(3)
    void aSlowCallGetsNobodyFenced() throws Exception {
        long plan = cluster.status().plan().number();

        send("slow");
        soundEvents++;

        awaitEverySoundEventOnce();
        assertThat(cluster.status().plan().number()).isEqualTo(plan);
    }

    @Test
    @Order(4)
    void aRecordThatHangsCostsOneWorkerAndThenBlocksOnlyItsRange() throws Exception {
        long offset = send("hang");

        assertThat(awaitAdvice("is stuck in the job's code")).endsWith("--offset", Long.toString(offset));
        sendSound(100);

        assertThat(awaitAdvice("blocked at offset " + offset + ": the job's code hung"))
                .endsWith(Long.toString(offset));
        await().atMost(Run.PATIENCE).until(() -> runningWorkers().size() == 1);
        assertThat(logs()).contains("the job's code on the record at offset " + offset, "LockSupport.park");
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            assertThat(metric("job_lag_records")).isEqualTo(101);
            assertThat(metric("job_behind_seconds")).isGreaterThan(5);
            assertThat(metric("job_blocked_ranges")).isOne();
            assertThat(metric("job_stalled_ranges{waits_for=\"call\"}")).isOne();
        });
        assertThat(metric("job_healthy")).isZero();
        assertThat(cluster.status().stages().getFirst().eventsPerSecond()).isZero();

        // It has no key, so the range that gets it shows that it is at work by rejecting it.
        int other = 1 - Utils.toPositive(Utils.murmur2(KEY.getBytes(UTF_8))) % 2;
        producer.send(new ProducerRecord<>("events", other, null, "elsewhere".getBytes(UTF_8)))
                .get();
        await().atMost(Run.PATIENCE).until(() -> values("rejects").contains("elsewhere"));
    }

    @Test
    @Order(5)
    void theConsoleAgreesWithTheStatus() throws IOException {
        try (Browser browser = new Browser()) {
            browser.open(controller + "/");

            browser.awaitText("#health", "Not healthy");
            browser.awaitText("#problems", "the job's code hung", "Fragile.java", "retry-record", "skip-record");
            browser.awaitText("#blocked", "101");
            browser.awaitText("#lag", "101");
            browser.takeScreenshot("a-stalled-job");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    @Order(6)
    void aRetryThatHangsTheOnlyWorkerIsNamedAndItsRangeStaysBlockedWhenEveryNodeRestarts() throws IOException {
        List<String> retry = new ArrayList<>(awaitAdvice("the job's code hung"));
        retry.set(0, "retry-record");
        assertThat(run(retry).exitCode()).isEqualTo(7);

        run(retry, "--yes").succeeds();

        await().atMost(Run.PATIENCE).until(() -> runningWorkers().isEmpty());
        awaitAdvice("the job's code hung");
        cluster.kill("c1");
        cluster.upCold().succeeds();
        awaitAdvice("blocked at offset");
        assertThat(runningWorkers()).hasSize(2);
    }

    @Test
    @Order(7)
    void aSkipOutlastsEveryNode() throws IOException {
        List<String> command = awaitAdvice("the job's code hung");
        cluster.kill("w1");
        cluster.kill("w2");
        run(command, "--yes").succeeds();
        cluster.kill("c1");

        cluster.upCold().succeeds();

        awaitEverySoundEventOnce();
    }

    private static List<String> runningWorkers() throws IOException {
        return cluster.running().stream().filter(id -> id.startsWith("w")).toList();
    }

    /** The arguments of the command that the status advises for the problem with these words. */
    private static List<String> awaitAdvice(String words) {
        Predicate<String> fits = problem -> problem.contains(words) && problem.contains("tidewater skip-record");
        String problem = cluster
                .awaitStatus(status -> status.problems().stream().anyMatch(fits))
                .problems()
                .stream()
                .filter(fits)
                .findFirst()
                .orElseThrow();
        return List.of(problem.substring(problem.indexOf("skip-record")).split(" "));
    }

    private static Run run(List<String> command, String... more) {
        return cluster.run(Stream.concat(command.stream(), Stream.of(more)).toArray());
    }

    /** A skipped call has left no trace in the key's count. */
    private static void awaitEverySoundEventOnce() {
        List<String> expected =
                LongStream.rangeClosed(1, soundEvents).mapToObj(Long::toString).toList();
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(values("numbered")).isEqualTo(expected));
        cluster.awaitStatus(status ->
                status.health().healthy() && status.stages().getFirst().lag() == 0);
    }

    private static void sendSound(int count) throws Exception {
        for (int i = 0; i < count; i++) {
            send("sound");
            soundEvents++;
        }
    }

    private static long send(String value) throws Exception {
        return producer.send(new ProducerRecord<>("events", KEY.getBytes(UTF_8), value.getBytes(UTF_8)))
                .get()
                .offset();
    }

    private static List<String> values(String topic) {
        return kafka.read(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    private static String logs() throws IOException {
        Path logs = cluster.directory().resolve("logs");
        return Files.readString(logs.resolve("w1.log")) + Files.readString(logs.resolve("w2.log"));
    }

    private static double metric(String series) throws IOException {
        String start = "tidewater_" + series + " ";
        try (InputStream body = URI.create(controller + "/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(start))
                    .mapToDouble(line -> Double.parseDouble(line.substring(start.length())))
                    .findFirst()
                    .orElse(Double.NaN);
        }
    }
}
