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
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A job whose hand-written codec reads a setting is upgraded, rescaled, killed and restored under load. */
class CodecExamplesIT {
    private static final int KEYS = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final AtomicInteger rounds = new AtomicInteger();

    @Test
    void aChangedSettingNeverReachesTheStateAndSoundCodeCountsOn() throws IOException {
        String jar = "--jar=" + JobJar.write(directory.resolve("masked.jar"), MaskedCounts.class);
        Path setting = Files.writeString(directory.resolve("mask"), "1");
        String mask = "--param=mask=" + setting;
        String second = "--param=version=2";
        try (TestCluster cluster = new TestCluster(directory.resolve("first"));
                TestCluster heir = new TestCluster(directory.resolve("heir"))) {
            cluster.upCold(jar, mask, "--workers=1", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());
            try (KafkaProducer<byte[], byte[]> producer = kafka.producer();
                    ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
                var _ = clock.scheduleWithFixedDelay(() -> sendRound(producer), 0, 20, TimeUnit.MILLISECONDS);
                await().atMost(Run.PATIENCE).until(() -> !kafka.read("counts").isEmpty());
                String savepoint = cluster.run("savepoint", "take")
                        .succeeds()
                        .lines()
                        .toList()
                        .getLast();

                Files.writeString(setting, "2");
                assertThat(cluster.runCold("upgrade", mask, second, "--same-fields=proven")
                                .failsInOneLine())
                        .contains("misreads the stored bytes of the example 'ten' of proven: it reads them as 9");
                Run restore = heir.upCold(
                        jar,
                        mask,
                        "--name=heir",
                        "--from-savepoint=" + savepoint,
                        "--allow-repeats",
                        "--store=" + cluster.directory().resolve("store"),
                        "--bootstrap=" + kafka.bootstrap(),
                        "--workers=1",
                        "--worker-heap=256m");
                assertThat(restore.exitCode()).isNotZero();
                assertThat(restore.output()).contains("cannot start from savepoint", "misreads");

                Files.writeString(setting, "1");
                String words = "--same-fields bare --same-fields events:undeclared";
                assertThat(cluster.runCold("upgrade", mask, second).failsInOneLine())
                        .contains(words);
                cluster.runCold(
                                "upgrade",
                                Stream.concat(Stream.of(mask, second), Stream.of(words.split(" ", -1)))
                                        .toArray())
                        .succeeds();
                cluster.run("rescale", 2, "--wait").succeeds();
                cluster.kill(cluster.status().workers().getFirst().id());
                cluster.awaitStatus(
                        status -> status.running() && status.workers().size() == 1);
            }
            awaitEveryCount(kafka);
        }
    }

    private void sendRound(KafkaProducer<byte[], byte[]> producer) {
        rounds.incrementAndGet();
        for (int key = 0; key < KEYS; key++) {
            var _ = producer.send(new ProducerRecord<>("events", ("k" + key).getBytes(UTF_8), new byte[0]));
        }
    }

    private void awaitEveryCount(StockKafka kafka) {
        List<String> expected = IntStream.rangeClosed(1, rounds.get())
                .mapToObj(n -> n + " " + n + " " + n)
                .toList();
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            Map<String, List<String>> counts = new HashMap<>();
            kafka.read("counts")
                    .forEach(record -> counts.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                            .add(new String(record.value(), UTF_8)));
            assertThat(counts.values()).hasSize(KEYS).allSatisfy(lines -> {
                assertThat(lines).map(line -> line.substring(2)).isEqualTo(expected);
                assertThat(lines.getLast()).startsWith("2 ");
            });
        });
    }
}
