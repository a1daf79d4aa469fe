package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.verify.chaos.check.InputRules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * A stock consumer of some topics from their start. It follows them while the faults happen, so that the record holds what
 * a user would have seen, and not just what was left at the end.
 */
public final class Follower implements AutoCloseable {
    /** Is given each record, always on the same thread. */
    interface Taker {
        void take(ConsumerRecord<String, String> record);
    }

    /** Marks a record that the checker itself wrote to an output. */
    static final String FOREIGN_HEADER = "chaos-foreign";

    /** More than the batches that a worker can have in flight to one partition. */
    private static final int TAIL_RECORDS = 2000;

    private final Map<TopicPartition, Deque<ConsumerRecord<String, String>>> tails = new HashMap<>();
    private final Kafka kafka;
    private final Taker taker;
    private final Map<TopicPartition, Long> positions = new ConcurrentHashMap<>();
    private volatile List<TopicPartition> assignment;
    private volatile Predicate<ConsumerRecord<String, String>> diverted = _ -> false;
    private KafkaConsumer<String, String> consumer;
    private Routine routine;

    Follower(Kafka kafka, Stream<String> topics, int partitions, Taker taker) {
        this.kafka = kafka;
        this.taker = taker;
        assignment = partitionsOf(topics.toList(), 0, partitions);
        consumer = connect(kafka);
        routine = follow();
    }

    public static List<TopicPartition> partitionsOf(List<String> topics, int from, int until) {
        return topics.stream()
                .flatMap(topic -> IntStream.range(from, until).mapToObj(index -> new TopicPartition(topic, index)))
                .toList();
    }

    public static boolean isForeign(ConsumerRecord<String, String> record) {
        return record.headers().lastHeader(FOREIGN_HEADER) != null;
    }

    public List<TopicPartition> assignment() {
        return assignment;
    }

    /** How far it has read these topics. Nothing beyond may be deleted, or a loss or a duplicate could hide there. */
    public Map<TopicPartition, Long> positions(Collection<String> topics) {
        return assignment.stream()
                .filter(partition -> topics.contains(partition.topic()))
                .collect(toMap(partition -> partition, partition -> positions.getOrDefault(partition, 0L)));
    }

    /** Waits until it has read all that these topics hold now, and returns their ends. */
    public Map<TopicPartition, Long> readToTheEnd(List<String> topics, Administrator administrator) {
        Map<TopicPartition, Long> ends = administrator.ends(positions(topics).keySet());
        Administrator.until("the consumer reads " + topics, () -> shortOf(ends).isEmpty());
        return ends;
    }

    /** Stops while these partitions are made, and then goes on, with them from their start. */
    public void followNew(List<TopicPartition> partitions, Runnable making) {
        close();
        making.run();
        partitions.forEach(positions::remove);
        assignment = Stream.concat(assignment.stream(), partitions.stream())
                .distinct()
                .toList();
        consumer = connect(kafka);
        routine = follow();
    }

    /** Starts again after {@link #close}, and goes back to these offsets, at which Kafka has cut some logs short. */
    public void goOnFrom(Map<TopicPartition, Long> offsets) {
        positions.putAll(offsets);
        consumer = connect(kafka);
        routine = follow();
    }

    /** From now on the taker gets no record for which this says yes. */
    public void divert(Predicate<ConsumerRecord<String, String>> other) {
        diverted = other;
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
        try (var _ = consumer) {
            routine.close();
        }
    }

    static KafkaConsumer<String, String> connect(Kafka kafka) {
        return new KafkaConsumer<>(kafka.settings(Map.of(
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
    }

    static TopicPartition partitionOf(ConsumerRecord<String, String> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    static @Nullable String valueOfDeadLetter(ConsumerRecord<String, String> record) {
        return header(record, "truncated").isPresent()
                ? InputRules.keptOf(record.value(), number(record, "value-bytes"))
                : InputRules.keptOf(record.value());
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

    private Routine follow() {
        KafkaConsumer<String, String> own = consumer;
        own.assign(assignment);
        own.seekToBeginning(assignment);
        positions.forEach(own::seek);
        return new Routine("consumer", () -> own.poll(Duration.ofMillis(100)).forEach(this::take));
    }

    /** The last records that it has read from each partition, which Kafka may no longer have. */
    public synchronized List<ConsumerRecord<String, String>> tails() {
        return tails.values().stream().flatMap(Deque::stream).toList();
    }

    private synchronized void remember(ConsumerRecord<String, String> record) {
        Deque<ConsumerRecord<String, String>> tail =
                tails.computeIfAbsent(partitionOf(record), _ -> new ArrayDeque<>());
        tail.addLast(record);
        if (tail.size() > TAIL_RECORDS) {
            tail.removeFirst();
        }
    }

    private void take(ConsumerRecord<String, String> record) {
        if (!isForeign(record) && !diverted.test(record)) {
            taker.take(record);
            remember(record);
        }
        positions.put(partitionOf(record), record.offset() + 1);
    }
}
