package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.SecondStage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads the results of the job's second stage, on one thread. An account's meters are in any lanes. */
final class AccountResults {
    private static final Duration POLL = Duration.ofMillis(100);

    final SecondStage checker;
    final List<TopicPartition> partitions;

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Long> checkedOffsets = new ConcurrentHashMap<>();

    AccountResults(int meters, List<Integer> numbers, Kafka kafka, Findings findings) {
        this.checker = new SecondStage(meters, numbers.size(), findings);
        this.partitions = Kafka.partitions(numbers, Kafka.ACCOUNTS, Kafka.HOURS);
        this.consumer = kafka.consumer(partitions);
    }

    void step() {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        long nowMicros = WallClock.micros();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.topic().equals(Kafka.ACCOUNTS)) {
                checker.receivedTotals(record.partition(), record.key(), record.value(), nowMicros);
            } else {
                checker.receivedHour(record.partition(), record.key(), record.value());
            }
        }
        records.nextOffsets().forEach((partition, next) -> checkedOffsets.put(partition, next.offset()));
    }

    /** For each partition, the offset before which every record has been checked. */
    Map<TopicPartition, Long> checkedOffsets() {
        return checkedOffsets;
    }

    void close() {
        consumer.close();
        checker.settle();
    }
}
