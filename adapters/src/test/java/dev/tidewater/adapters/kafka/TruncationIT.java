package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker that comes back without the end of a log stands in for an unclean election. */
@Timeout(120)
class TruncationIT {
    @Test
    void aReaderIsToldThatWhatItReadIsGoneEvenOnceTheLogHasGrownPastIt(@TempDir Path directory) throws IOException {
        assumeFalse(BrokerProcess.isKafka39(), "a lone Kafka 3.9 broker keeps its leader epoch through a restart");
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            append(kafka, partition, 2);
            Path segment = segmentOf(partition, directory);
            long keptBytes = Files.size(segment);
            append(kafka, partition, 3);
            assertThat(read(kafka, partition, 0).map(Records::nextOffset)).isEqualTo(Result.ok(5L));
            assertThat(read(kafka, partition, 0).map(Records::seal))
                    .as("this broker's epochs are enough")
                    .isEqualTo(Result.ok(Records.Seal.NONE));
            int lostEpoch =
                    ((Result.Ok<Records>) read(kafka, partition, 0)).value().leaderEpoch();

            kafka.brokers.getFirst().kill();
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.truncate(keptBytes);
            }
            kafka.brokers.getFirst().restart();
            append(kafka, partition, 6);

            assertThat(read(kafka, partition, 5))
                    .isEqualTo(Result.failed(
                            Result.Fault.TRUNCATED,
                            partition + " was cut back to offset 2 after it had been read up to 5"));

            Map<String, Object> config =
                    Map.of("bootstrap.servers", kafka.brokers.getFirst().address(), "auto.offset.reset", "none");
            try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                TopicPartition copied = new TopicPartition(partition.topic(), 0);
                consumer.assign(List.of(copied));
                consumer.pause(List.of(copied));
                assertThat(UnreadCopy.lostTail(consumer, copied, new LeaderEpochEnd(5, lostEpoch)))
                        .isPresent();
                assertThat(UnreadCopy.lostTail(consumer, copied, new LeaderEpochEnd(2, lostEpoch)))
                        .isEmpty();
            }

            // The client has now forgotten what it read, so this is what a new owner is told.
            assertThat(readOn(kafka, partition, 5, lostEpoch))
                    .isEqualTo(Result.failed(
                            Result.Fault.TRUNCATED,
                            partition + " was cut back to offset 2 after it had been read up to 5"));
            assertThat(readOn(kafka, partition, 0, lostEpoch).map(Records::nextOffset))
                    .as("a read stops where an epoch does")
                    .isEqualTo(Result.ok(2L));
            Records later = ((Result.Ok<Records>) readOn(kafka, partition, 2, lostEpoch)).value();
            assertThat(later.nextOffset()).isEqualTo(8);
            assertThat(later.leaderEpoch()).isGreaterThan(lostEpoch);
        }
    }

    @Test
    void aReceiptShowsALostTailButNoCleanRestart(@TempDir Path directory) throws IOException {
        assumeFalse(BrokerProcess.isKafka39(), "a lone Kafka 3.9 broker keeps its leader epoch through a restart");
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            long producer = eventually(() -> kafka.<Long>call(kafka.log::newProducerId));
            Receipt kept = publish(kafka, partition, producer, 0);
            Path segment = segmentOf(partition, directory);
            long keptBytes = Files.size(segment);
            Receipt lost = publish(kafka, partition, producer, 1);

            kafka.brokers.getFirst().kill();
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.truncate(keptBytes);
            }
            kafka.brokers.getFirst().restart();
            assertThat(hasLost(kafka, lost)).as("in a shorter log").isTrue();
            append(kafka, partition, 3);
            Receipt later = publish(kafka, partition, producer, 1);
            Position underAnOldEpoch = new Position(
                    later.end().topicId(), later.end().offset(), kept.end().leaderEpoch());

            assertThat(hasLost(kafka, lost)).as("in a log that has grown again").isTrue();
            assertThat(hasLost(kafka, new Receipt(partition, lost.end(), Optional.empty())))
                    .isTrue();
            assertThat(hasLost(kafka, kept)).isFalse();
            assertThat(hasLost(kafka, new Receipt(partition, underAnOldEpoch, later.batch())))
                    .as("for a writer that had not heard of the new leader")
                    .isFalse();
        }
    }

    static Receipt publish(KafkaFixture kafka, Partition partition, long producer, int sequence) {
        ByteWriter record = new ByteWriter(16);
        OutputRecords.write(record, new byte[1], new byte[1]);
        Position end = eventually(() -> kafka.<Position>call(then -> kafka.log.publish(
                partition,
                producer,
                sequence,
                1,
                record.toArray(),
                Log.Compression.QUICK,
                kafka.log.nowMillis(),
                then)));
        return new Receipt(partition, end, Optional.of(new Receipt.Batch(producer, sequence)));
    }

    static boolean hasLost(KafkaFixture kafka, Receipt receipt) {
        return eventually(() -> kafka.<Boolean>call(then -> kafka.log.hasLost(receipt, then)));
    }

    private static <T> T eventually(Callable<Result<T>> call) {
        return ((Result.Ok<T>) await().atMost(Duration.ofMinutes(1)).until(call, Result.Ok.class::isInstance)).value();
    }

    private static void append(KafkaFixture kafka, Partition partition, int records) {
        for (int i = 0; i < records; i++) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> kafka.<Long>call(then -> kafka.log.append(partition, new byte[1], then))
                            instanceof Result.Ok);
        }
    }

    private static Result<Records> read(KafkaFixture kafka, Partition partition, long offset) {
        return answerTo(() -> kafka.call(then -> kafka.log.read(partition, offset, 1 << 20, then)));
    }

    private static Result<Records> readOn(KafkaFixture kafka, Partition partition, long offset, int epoch) {
        return answerTo(() -> kafka.call(then -> kafka.log.readOn(partition, offset, epoch, 1 << 20, then)));
    }

    private static Result<Records> answerTo(Callable<Result<Records>> read) {
        return await().until(
                        read,
                        result -> !(result instanceof Result.Failed<Records> failed
                                && failed.fault() == Result.Fault.UNAVAILABLE));
    }

    private static Path segmentOf(Partition partition, Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.endsWith(partition + "/00000000000000000000.log"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
