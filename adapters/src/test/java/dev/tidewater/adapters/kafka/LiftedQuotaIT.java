package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker has paused a connection for many minutes, and then the quota is lifted. */
class LiftedQuotaIT {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @Test
    void writesGoOnLongBeforeThePauseIsOver(@TempDir Path directory) throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            byte[] record = new byte[500_000];
            new Random(1).nextBytes(record);
            setQuota(kafka, 1_000);
            await().atMost(PATIENCE).until(() -> {
                Result<Long> _ = append(kafka, partition, record);
                return kafka.log.throttling().isPresent();
            });
            assertThat(kafka.log.throttling().orElseThrow()).containsPattern("for \\d{6,} ms");

            setQuota(kafka, 1e12);

            assertThat(append(kafka, partition, record)).isInstanceOf(Result.Ok.class);
            await().atMost(PATIENCE).until(() -> kafka.log.throttling().isEmpty());
        }
    }

    private static Result<Long> append(KafkaFixture kafka, Partition partition, byte[] record) {
        CompletableFuture<Result<Long>> answer = new CompletableFuture<>();
        kafka.loop.execute(() -> kafka.log.append(partition, record, answer::complete));
        return answer.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    private static void setQuota(KafkaFixture kafka, double bytesPerSecond) throws Exception {
        ClientQuotaEntity job = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "tidewater"));
        var quota = new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond);
        kafka.admin
                .alterClientQuotas(List.of(new ClientQuotaAlteration(job, List.of(quota))))
                .all()
                .get();
    }
}
