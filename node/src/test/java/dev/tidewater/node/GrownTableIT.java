package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A new job loads a table whose topic went from four partitions to six. */
class GrownTableIT {
    private static final int KEYS = 300_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void itAsksAboutDoubtfulRowsAndThenLoadsAllThroughARescaleAndAKill() throws Exception {
        Path jar = JobJar.write(directory.resolve("plans.jar"), PlanLookUp.class);
        try (TestCluster first = new TestCluster(directory.resolve("first"))) {
            first.upCold("--jar", jar, "--workers=1", "--partitions=4", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(first.status().bootstrap());
            first.kill("w1");
            writeThePast(kafka);
            List<Object> options = List.of(
                    "--jar",
                    jar,
                    "--bootstrap",
                    kafka.bootstrap(),
                    "--param=out=joined",
                    "--workers=1",
                    "--spares=2",
                    "--partitions=4",
                    "--worker-heap=256m");

            try (TestCluster refused = new TestCluster(directory.resolve("refused"))) {
                Run run = refused.upCold(with(options, "--name=refused"));
                assertThat(run.exitCode()).isNotZero();
                assertThat(run.output()).contains("may be out of date", "--accept-old-rows customers");
            }
            try (TestCluster job = new TestCluster(directory.resolve("job"))) {
                job.upCold(with(options, "--name=second", "--accept-old-rows=customers"))
                        .succeeds();
                job.kill("w1");
                job.run("rescale", "2").succeeds();

                var results = await().atMost(Run.PATIENCE).until(() -> kafka.read("joined"), all -> all.size() >= KEYS);
                assertThat(results.stream()
                                .map(record ->
                                        new String(record.key(), UTF_8) + " " + new String(record.value(), UTF_8))
                                .sorted()
                                .toList())
                        .isEqualTo(IntStream.range(0, KEYS)
                                .mapToObj(key -> "k" + key + " "
                                        + List.of("new", "none", "old").get(key % 3))
                                .sorted()
                                .toList());
            }
        }
    }

    private static void writeThePast(StockKafka kafka) throws Exception {
        try (Admin admin = kafka.admin()) {
            send(kafka, "customers", _ -> true, "old");
            admin.createPartitions(Map.of("customers", NewPartitions.increaseTo(6)))
                    .all()
                    .get();
            try (var producer = kafka.producer()) {
                producer.send(new ProducerRecord<>("customers", 5, "other".getBytes(UTF_8), null))
                        .get();
            }
            // Nothing then shows whose tombstone that was.
            admin.deleteRecords(Map.of(new TopicPartition("customers", 5), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
            send(kafka, "customers", key -> key % 3 == 0, "new");
            send(kafka, "customers", key -> key % 3 == 1, null);
            send(kafka, "uses", _ -> true, "use");
        }
    }

    private static void send(StockKafka kafka, String topic, IntPredicate keys, @Nullable String value) {
        try (var producer = kafka.producer()) {
            IntStream.range(0, KEYS).filter(keys).forEach(key -> {
                var _ = producer.send(new ProducerRecord<>(
                        topic, ("k" + key).getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8)));
            });
        }
    }

    private static Object[] with(List<Object> options, String... more) {
        return Stream.concat(options.stream(), Stream.of(more)).toArray();
    }
}
