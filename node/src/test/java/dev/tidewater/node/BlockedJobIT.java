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
import java.util.List;
import java.util.function.Predicate;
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

/** A real job that meets records which throw, are too large and hang: what an operator is told, and the ways out. */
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
        cluster.upCold("--jar=" + jar, "--workers=2", "--partitions=2", "--unflushed", "--worker-heap=256m")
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
    void aRecordThatHangsEveryWorkerIsNamedWhileTheLagGrows() throws Exception {
        long offset = send("hang");
        Status stuck = cluster.awaitStatus(status -> status.problems().stream()
                        .filter(problem -> problem.contains("is stuck in the job's code"))
                        .count()
                == 2);
        assertThat(stuck.problems()).noneMatch(problem -> problem.contains("start more"));
        assertThat(logs()).contains("in the job's code on the record at offset " + offset, "LockSupport.park");

        sendSound(100);
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            assertThat(metric("job_lag_records")).isEqualTo(101);
            assertThat(metric("job_behind_seconds")).isGreaterThan(5);
            assertThat(metric("job_stalled_ranges{waits_for=\"call\"}")).isEqualTo(2);
        });
        assertThat(metric("job_healthy")).isZero();
        assertThat(cluster.status().stages().getFirst().eventsPerSecond()).isZero();

        run(awaitAdvice("is stuck in the job's code"), "--yes").succeeds();
    }

    @Test
    @Order(4)
    void theConsoleAgreesWithTheStatus() throws IOException {
        try (Browser browser = new Browser()) {
            browser.open(controller + "/");
            browser.awaitText("#health", "Not healthy");
            browser.awaitText("#problems", "is stuck in the job's code", "has been skipped, so restart w1");
            browser.awaitText("#blocked", "stalled, waiting for the job's code", "101");
            browser.awaitText("#lag", "101");
            browser.takeScreenshot("a-stalled-job");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    @Order(5)
    void theSkipOutlastsEveryNode() throws IOException {
        for (String node : List.of("c1", "w1", "w2")) {
            cluster.kill(node);
        }
        cluster.upCold().succeeds();

        awaitEverySoundEventOnce();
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
