package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.time.ticks.Tick;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A join's only worker is dead while plans change and are used. */
class JoinAfterACrashIT {
    private static final String TICKS = "tidewater.plans.ticks";
    private static final Duration SLOW_CLOCK = Duration.ofSeconds(3);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private StockKafka kafka;
    private long sent;

    @Test
    void itReadsTheOrderFromTheTicksAndGoesByStampsOnceTheyAreGone() throws Exception {
        Path jar = JobJar.write(directory.resolve("plans.jar"), PlanLookUp.class);
        Object[] options = {"--jar", jar, "--workers=1", "--spares=0", "--partitions=4", "--unflushed"};
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.upCold(options).succeeds();
            kafka = new StockKafka(cluster.status().bootstrap());
            cluster.run("order-join", "--stage=plan", "--by=arrival", "--yes").succeeds();
            changeAndUse("0", Duration.ZERO);
            awaitPlans("0");

            cluster.kill("w1");
            for (String plan : List.of("1", "2", "3")) {
                changeAndUse(plan, SLOW_CLOCK);
                awaitTwoTicksOfAllThatWasSent();
            }
            cluster.upCold(options).succeeds();
            awaitPlans("0", "1", "2", "3");

            cluster.kill("w1");
            try (Admin admin = kafka.admin()) {
                admin.deleteTopics(List.of(TICKS)).all().get();
            }
            List.of("4", "5").forEach(plan -> changeAndUse(plan, Duration.ZERO));
            cluster.upCold(options).succeeds();
            awaitPlans("0", "1", "2", "3", "4", "5");
            assertThat(Run.tidewater("check", "--jar", jar, "--bootstrap", kafka.bootstrap(), "--store", directory)
                            .succeeds())
                    .contains("a controller will create " + TICKS);
        }
    }

    private void changeAndUse(String plan, Duration clockError) {
        byte[] key = "ann".getBytes(UTF_8);
        try (var producer = kafka.producer()) {
            var _ = producer.send(new ProducerRecord<>("customers", key, plan.getBytes(UTF_8)));
            producer.flush();
            long stampMillis = System.currentTimeMillis() - clockError.toMillis();
            var _ = producer.send(new ProducerRecord<>("uses", null, stampMillis, key, key));
        }
        sent += 2;
    }

    /** What is sent after the second lies in a later window. */
    private void awaitTwoTicksOfAllThatWasSent() {
        await().atMost(Run.PATIENCE)
                .until(() -> kafka.read(TICKS).stream()
                                .map(record -> Tick.FORMAT.decode(record.value()))
                                .filter(tick -> recordsIn(tick) == sent)
                                .count()
                        >= 2);
    }

    private static long recordsIn(Tick tick) {
        return tick.inputs().stream()
                .flatMap(ends -> ends.offsets().stream())
                .mapToLong(Long::longValue)
                .sum();
    }

    private void awaitPlans(String... plans) {
        var results = await().atMost(Run.PATIENCE).until(() -> kafka.read("out"), all -> all.size() >= plans.length);
        assertThat(results).map(record -> new String(record.value(), UTF_8)).containsExactly(plans);
    }
}
