package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker that keeps its producers for a week. It tells their age by the stamp of their last batch. */
@Timeout(180)
class OldProducerStateIT {
    @Test
    void aSearchBelievesWhatTheBrokerHasRememberedForTwoDays(@TempDir Path directory) throws Exception {
        String expiry = "producer.id.expiration.ms=" + Duration.ofDays(7).toMillis();
        try (KafkaFixture kafka = new KafkaFixture(directory, 1, expiry)) {
            assertThat(traceOfABatchFrom(Duration.ofHours(12), kafka).remembered())
                    .isTrue();

            ProducerTrace trace = traceOfABatchFrom(Duration.ofHours(48), kafka);

            assertThat(trace.remembered()).isTrue();
        }
    }

    private static ProducerTrace traceOfABatchFrom(Duration ago, KafkaFixture kafka) throws Exception {
        TopicPartition name = new TopicPartition(kafka.createTopic(1), 0);
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            long millis = System.currentTimeMillis() - ago.toMillis();
            producer.send(new ProducerRecord<>(name.topic(), 0, millis, "key", "value"))
                    .get();
        }
        long producerId = kafka.admin
                .describeProducers(List.of(name))
                .partitionResult(name)
                .get()
                .activeProducers()
                .getFirst()
                .producerId();
        Partition partition = new Partition(name.topic(), 0);
        Result<ProducerTrace> found = await().atMost(Duration.ofSeconds(60))
                .until(
                        () -> kafka.<ProducerTrace>call(
                                then -> kafka.log.traceProducer(partition, producerId, Position.BEGINNING, then)),
                        Result.Ok.class::isInstance);
        return ((Result.Ok<ProducerTrace>) found).value();
    }
}
