package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.document.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job whose client id has a quota that its load exceeds, first for writes and then for reads. */
class QuotaIT {
    @Test
    void aQuotaSlowsTheJobAndIsNamedButOnlyAKilledWorkerIsFenced(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.upCold("--job=metering", "--partitions=4", "--workers=3", "--spares=0")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());

            new Load(kafka).during(() -> {
                setQuota(kafka, "producer_byte_rate", 30_000.0);
                awaitThrottling(cluster, "producer_byte_rate");
                killAndAwaitFailover(cluster, "w1");
                setQuota(kafka, "producer_byte_rate", null);

                setQuota(kafka, "consumer_byte_rate", 20_000.0);
                awaitThrottling(cluster, "consumer_byte_rate");
                killAndAwaitFailover(cluster, "w2");
                setQuota(kafka, "consumer_byte_rate", null);
            });

            assertThat(Files.readAllLines(directory.resolve("logs/c1.log")))
                    .filteredOn(line -> line.contains("Fencing"))
                    .satisfiesExactly(
                            first -> assertThat(first).contains("Fencing w1"),
                            second -> assertThat(second).contains("Fencing w2"));
        }
    }

    private static void awaitThrottling(TestCluster cluster, String quota) {
        cluster.awaitStatus(status -> !status.health().healthy()
                && status.problems().stream().anyMatch(it -> it.contains("throttled by Kafka") && it.contains(quota)));
    }

    private static void killAndAwaitFailover(TestCluster cluster, String id) throws Exception {
        cluster.kill(id);
        cluster.awaitStatus(status -> status.running()
                && status.workers().stream().map(Status.Worker::id).noneMatch(id::equals));
    }

    private static void setQuota(StockKafka kafka, String name, @Nullable Double value) throws Exception {
        ClientQuotaEntity job = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "tidewater"));
        try (Admin admin = kafka.admin()) {
            var change = new ClientQuotaAlteration(job, List.of(new ClientQuotaAlteration.Op(name, value)));
            admin.alterClientQuotas(List.of(change)).all().get();
        }
    }
}
