package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One job gains stages, inputs, outputs and its first window under load, and loses them again. */
class ChangingGraphIT {
    private static final Pattern ADVICE = Pattern.compile("--(drop|abandon-state) (\\S+)");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void everyVisitCountsOnceThroughTwoChangesARescaleAndAKill() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            StockKafka kafka = start(cluster, 2);
            try (Admin admin = kafka.admin();
                    Visitors visitors = new Visitors(kafka)) {
                fillTheNewInputs(kafka, admin);
                assertThat(cluster.run("upgrade", "--param=graph=large", "--dry-run")
                                .succeeds())
                        .contains(
                                "kept     state count of stage visits",
                                "new      stage again",
                                "new      timers of stage visits",
                                "Nothing has changed");
                assertThat(admin.listTopics().names().get()).doesNotContain("recounts");

                Run upgrade = cluster.runCold(
                        "upgrade",
                        "--param=graph=large",
                        "--start=extras=group:old",
                        "--start=" + Instant.ofEpochSecond(3));
                awaitTheFirstGuestsChange(cluster);
                cluster.kill("c1");
                upgrade.succeeds();
                cluster.runCold("rescale", 2).succeeds();
                await().atMost(Run.PATIENCE)
                        .until(() -> !kafka.read("seconds").isEmpty()
                                && kafka.read("copies").size() >= 5);
                assertThat(Visitors.numbersIn(kafka, "copies"))
                        .isEqualTo(Map.of("extras", List.of(2L, 3L, 4L), "recent", List.of(3L, 4L)));

                upgradeAsAdvised(cluster, "--param=graph=timed");
                assertThat(Visitors.numbersIn(kafka, "recounts"))
                        .hasSize(Visitors.KEYS)
                        .allSatisfy((_, numbers) -> assertThat(numbers)
                                .isEqualTo(LongStream.rangeClosed(1, numbers.size())
                                        .boxed()
                                        .toList()));
                admin.deleteTopics(List.of(
                                "extras", "recent", "copies", "recounts", "seconds", "tidewater.growing.to.again"))
                        .all()
                        .get();
                cluster.kill(cluster.status().workers().getFirst().id());
                cluster.run("rescale", 1).succeeds();

                Visitors.awaitCounts(kafka, "counts", 1, visitors.stop());
                cluster.awaitStatus(status -> status.health().healthy());
                System.out.println("The longest pauses between results, in ms: " + longestPauses(kafka));
            }
        }
    }

    @Test
    void aChangeThatWasInterruptedIsFinishedByTheSameCommand() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            StockKafka kafka = start(cluster, 1);
            try (Visitors visitors = new Visitors(kafka)) {
                Run interrupted = cluster.runCold("upgrade", "--param=graph=timed", "--no-savepoint");
                await().atMost(Run.PATIENCE).until(() -> cluster.running().contains("c-new1"));
                interrupted.terminate();
                assertThat(interrupted.exitCode()).isNotZero();
                awaitTheFirstGuestsChange(cluster);

                cluster.runCold("upgrade", "--param=graph=timed", "--no-savepoint")
                        .succeeds();

                assertThat(cluster.running()).noneMatch(id -> id.startsWith("c-new"));
                assertThat(cluster.status().features().orElseThrow().controllers())
                        .as("the controllers that the feature level waits for")
                        .hasSameSizeAs(cluster.running().stream()
                                .filter(id -> id.startsWith("c"))
                                .toList());
                Visitors.awaitCounts(kafka, "counts", 1, visitors.stop());
            }
        }
    }

    private StockKafka start(TestCluster cluster, int partitions) throws IOException {
        Path jar = JobJar.write(directory.resolve("growing.jar"), Growing.class);
        cluster.upCold("--jar", jar, "--workers=1", "--partitions=" + partitions, "--unflushed", "--worker-heap=256m")
                .succeeds();
        return new StockKafka(cluster.status().bootstrap());
    }

    private static void awaitTheFirstGuestsChange(TestCluster cluster) {
        Path log = cluster.directory().resolve("logs/c-new1.log");
        await().atMost(Run.PATIENCE)
                .ignoreExceptions()
                .until(() -> Files.readString(log).contains("Changing to graph"));
    }

    /** Adds to the command what each refusal says to give. */
    private static void upgradeAsAdvised(TestCluster cluster, String change) {
        List<String> arguments = new ArrayList<>(List.of(change, "--no-savepoint"));
        Run run = cluster.runCold("upgrade", arguments.toArray());
        assertThat(run.failsInOneLine()).contains("nothing was changed");
        while (run.exitCode() != 0) {
            cluster.awaitStatus(status -> status.health().healthy());
            List<String> advised = ADVICE.matcher(run.output())
                    .results()
                    .map(option -> "--" + option.group(1) + "=" + option.group(2))
                    .toList();
            assertThat(advised).as(run.output()).isNotEmpty().noneMatch(arguments::contains);
            arguments.addAll(advised);
            run = cluster.runCold("upgrade", arguments.toArray());
        }
        assertThat(arguments).contains("--drop=again", "--drop=extras", "--drop=visits:timers");
    }

    /** Each gets the numbers 0 to 4, stamped with that second, and a group has read the first two of one. */
    private static void fillTheNewInputs(StockKafka kafka, Admin admin) throws Exception {
        try (var producer = kafka.producer()) {
            for (String topic : List.of("extras", "recent")) {
                admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(Map.of("retention.ms", "-1"))))
                        .all()
                        .get();
                for (int i = 0; i < 5; i++) {
                    producer.send(new ProducerRecord<>(
                                    topic,
                                    0,
                                    1_000L * i,
                                    topic.getBytes(UTF_8),
                                    String.valueOf(i).getBytes(UTF_8)))
                            .get();
                }
            }
        }
        admin.alterConsumerGroupOffsets("old", Map.of(new TopicPartition("extras", 0), new OffsetAndMetadata(2)))
                .all()
                .get();
    }

    private static List<Long> longestPauses(StockKafka kafka) {
        long[] stamps = kafka.read("counts").stream()
                .mapToLong(ConsumerRecord::timestamp)
                .sorted()
                .toArray();
        return IntStream.range(1, stamps.length)
                .mapToObj(i -> stamps[i] - stamps[i - 1])
                .sorted(Comparator.reverseOrder())
                .limit(4)
                .toList();
    }
}
