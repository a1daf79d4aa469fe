package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Brokers that forget a producer after a minute, and a compacted output that moves from one to the other. */
@Timeout(240)
class RebuiltReplicaIT {
    private static final Duration EXPIRY = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String CHECK_INTERVAL = "producer.id.expiration.check.interval.ms=";
    private static final Partition OUTPUT = new Partition("compacted", 0);
    private static final TopicPartition NAME = new TopicPartition(OUTPUT.topic(), 0);

    @Test
    void aSearchDoesNotBelieveWhatANewReplicaRemembersOfAnExpiredProducer(@TempDir Path directory) throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(
                directory,
                2,
                "log.cleaner.backoff.ms=100",
                "producer.id.expiration.ms=" + EXPIRY.toMillis(),
                CHECK_INTERVAL + 100)) {
            // This stands for the ten minutes that usually pass between a broker's looks for expired producers.
            BrokerProcess second = kafka.brokers.getLast();
            second.kill();
            second.launch("--set=" + CHECK_INTERVAL + Duration.ofDays(1).toMillis());
            second.awaitServing();
            long producerId = eventually(kafka, kafka.log::newProducerId);
            compactAwayTheLastBatchOnceExpired(kafka, producerId);

            moveToTheSecondBroker(kafka);
            Awaitility.await()
                    .atMost(PATIENCE)
                    .ignoreExceptions()
                    .until(
                            () -> kafka
                                    .admin
                                    .describeProducers(List.of(NAME))
                                    .partitionResult(NAME)
                                    .get()
                                    .activeProducers()
                                    .stream()
                                    .anyMatch(state -> state.producerId() == producerId && state.lastSequence() == 0));

            ProducerTrace trace = trace(kafka, producerId);
            assertThat(trace.remembered()).isFalse();
            assertThat(trace.deletedOffsets()).isPositive();
        }
    }

    private static void compactAwayTheLastBatchOnceExpired(KafkaFixture kafka, long producerId) throws Exception {
        Map<String, String> settings = Map.of(
                "cleanup.policy",
                "compact",
                "segment.ms",
                "100",
                "min.cleanable.dirty.ratio",
                "0",
                "min.insync.replicas",
                "1");
        kafka.admin
                .createTopics(List.of(new NewTopic(OUTPUT.topic(), Map.of(0, List.of(1))).configs(settings)))
                .all()
                .get();
        publishLongAgo(kafka, producerId, 0, "kept");
        publishLongAgo(kafka, producerId, 1, "replaced");
        try (KafkaProducer<String, String> other = kafka.producer(Map.of())) {
            Awaitility.await().atMost(PATIENCE).until(() -> {
                other.send(new ProducerRecord<>(OUTPUT.topic(), "replaced", "newer"))
                        .get();
                return trace(kafka, producerId).lastSequence().equals(OptionalInt.of(0));
            });
        }
    }

    private static void moveToTheSecondBroker(KafkaFixture kafka) throws Exception {
        kafka.admin
                .alterPartitionReassignments(Map.of(NAME, Optional.of(new NewPartitionReassignment(List.of(2)))))
                .all()
                .get();
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> kafka.admin
                        .listPartitionReassignments()
                        .reassignments()
                        .get()
                        .isEmpty());
    }

    private static void publishLongAgo(KafkaFixture kafka, long producerId, int sequence, String key) {
        ByteWriter record = new ByteWriter(32);
        OutputRecords.write(record, key.getBytes(UTF_8), new byte[1]);
        long stampMillis = System.currentTimeMillis() - 2 * EXPIRY.toMillis();
        RebuiltReplicaIT.<Position>eventually(
                kafka,
                then -> kafka.log.publish(
                        OUTPUT, producerId, sequence, 1, record.toArray(), Compression.QUICK, stampMillis, then));
    }

    private static ProducerTrace trace(KafkaFixture kafka, long producerId) {
        return eventually(kafka, then -> kafka.log.traceProducer(OUTPUT, producerId, Position.BEGINNING, then));
    }

    private static <T> T eventually(KafkaFixture kafka, Consumer<Consumer<Result<T>>> call) {
        Result<T> result = Awaitility.await()
                .pollDelay(Duration.ZERO)
                .atMost(PATIENCE)
                .until(() -> kafka.call(call), it -> it instanceof Result.Ok);
        return ((Result.Ok<T>) result).value();
    }
}
