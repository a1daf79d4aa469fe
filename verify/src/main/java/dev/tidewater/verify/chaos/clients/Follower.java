package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.record.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A stock consumer of some topics from their start. It follows them while the faults happen, so that the record holds what
 * a user would have seen, and not just what was left at the end.
 */
public final class Follower implements AutoCloseable {
    /** Is given each record, always on the same thread. */
    interface Taker {
        void take(ConsumerRecord<String, String> record);
    }

    private final KafkaConsumer<String, String> consumer;
    private final List<TopicPartition> assignment;
    private final Map<TopicPartition, Long> positions = new ConcurrentHashMap<>();
    private final Routine routine;

    Follower(Kafka kafka, Stream<String> topics, int partitions, Taker taker) {
        this.consumer = new KafkaConsumer<>(kafka.settings(Map.of(
                "isolation.level",
                "read_committed",
                // Skipping over a truncated log would hide it.
                "auto.offset.reset",
                "none",
                "request.timeout.ms",
                3000,
                "key.deserializer",
                StringDeserializer.class,
                "value.deserializer",
                StringDeserializer.class,
                "deserializer.encoding",
                ISO_8859_1.name())));
        this.assignment = topics.flatMap(
                        topic -> IntStream.range(0, partitions).mapToObj(index -> new TopicPartition(topic, index)))
                .toList();
        consumer.assign(assignment);
        consumer.seekToBeginning(assignment);
        this.routine = new Routine(
                "consumer",
                () -> consumer.poll(Duration.ofMillis(100)).forEach(record -> {
                    taker.take(record);
                    positions.put(new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
                }));
    }

    public List<TopicPartition> assignment() {
        return assignment;
    }

    /** Names a partition that has not been read up to these offsets. */
    public Optional<String> shortOf(Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .filter(end -> positions.getOrDefault(end.getKey(), 0L) < end.getValue())
                .map(end -> end.getKey() + " has not been read up to " + end.getValue())
                .findFirst();
    }

    @Override
    public void close() {
        try (consumer) {
            routine.close();
        }
    }

    static Entry.Input inputOf(ConsumerRecord<String, String> record) {
        return new Entry.Input(number(record, Producer.ID_HEADER), record.offset(), record.key(), record.value());
    }

    static long number(ConsumerRecord<String, String> record, String name) {
        return header(record, name)
                .filter(text -> text.matches("[0-9]{1,18}"))
                .map(Long::parseLong)
                .orElse(-1L);
    }

    static Optional<String> header(ConsumerRecord<String, String> record, String name) {
        return Optional.ofNullable(record.headers().lastHeader(name))
                .map(header -> header.value())
                .map(bytes -> new String(bytes, ISO_8859_1));
    }
}
