package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.check.Usage;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A stock consumer of the input and the three outputs. It follows them while the faults happen, so that the record
 * holds what a user would have seen, and not just what was left at the end.
 */
public final class Consumer implements AutoCloseable {
    private final KafkaConsumer<String, String> consumer;
    private final List<TopicPartition> assignment;
    private final int partitions;
    private final Recorder recorder;
    private final Map<TopicPartition, Long> positions = new ConcurrentHashMap<>();
    private final Map<String, Long> events = new ConcurrentHashMap<>();
    private final Map<String, Long> covered = new ConcurrentHashMap<>();
    private final Routine routine;

    public Consumer(String bootstrap, int partitions, Recorder recorder) {
        this.consumer = new KafkaConsumer<>(Map.of(
                "bootstrap.servers",
                bootstrap,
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
                ISO_8859_1.name()));
        this.partitions = partitions;
        this.recorder = recorder;
        this.assignment = Stream.of(Sender.TOPIC, "usage", "notices", "rejects")
                .flatMap(topic -> IntStream.range(0, partitions).mapToObj(index -> new TopicPartition(topic, index)))
                .toList();
        consumer.assign(assignment);
        consumer.seekToBeginning(assignment);
        this.routine = new Routine(
                "consumer", () -> consumer.poll(Duration.ofMillis(100)).forEach(this::take));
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

    /** How many events each meter has had so far. */
    public Map<String, Long> events() {
        return Map.copyOf(events);
    }

    /** Says which of these events no result has covered yet. */
    public Optional<String> uncovered(Map<String, Long> due) {
        List<String> keys = due.keySet().stream()
                .filter(key -> covered.getOrDefault(key, 0L) < due.getOrDefault(key, 0L))
                .toList();
        List<Integer> where = keys.stream()
                .map(key -> InputRules.partitionOf(key, partitions))
                .distinct()
                .sorted()
                .toList();
        return keys.stream().findFirst().map(key -> keys.size() + " meters in partitions " + where + " lack results");
    }

    @Override
    public void close() {
        try (consumer) {
            routine.close();
        }
    }

    private void take(ConsumerRecord<String, String> record) {
        int partition = record.partition();
        String key = Objects.requireNonNullElse(record.key(), "");
        String value = Objects.requireNonNullElse(record.value(), "");
        switch (record.topic()) {
            case Sender.TOPIC -> {
                long id = number(record, Sender.ID_HEADER);
                recorder.add(partition, new Entry.Input(id, record.offset(), record.key(), record.value()));
                if (InputRules.isEvent(record.key(), record.value(), partition, partitions)) {
                    events.merge(key, 1L, Long::sum);
                }
            }
            case "usage" -> {
                recorder.add(partition, new Entry.Result(recorder.nanos(), record.offset(), key, value));
                covered.merge(key, Usage.eventsIn(value), Math::max);
            }
            case "notices" -> recorder.add(partition, new Entry.Notice(record.offset(), key, value));
            default -> takeReject(record);
        }
        positions.put(new TopicPartition(record.topic(), partition), record.offset() + 1);
    }

    /** One that names no partition of the input gets an offset that no input has, and so is reported. */
    private void takeReject(ConsumerRecord<String, String> record) {
        long partition = number(record, "partition");
        boolean placed = partition >= 0 && partition < partitions;
        long offset = placed ? number(record, "offset") : -1;
        String reason = header(record, "reason").orElse(null);
        recorder.add(placed ? (int) partition : 0, new Entry.Reject(offset, record.key(), record.value(), reason));
    }

    private static long number(ConsumerRecord<String, String> record, String name) {
        return header(record, name)
                .filter(text -> text.matches("[0-9]{1,18}"))
                .map(Long::parseLong)
                .orElse(-1L);
    }

    private static Optional<String> header(ConsumerRecord<String, String> record, String name) {
        return Optional.ofNullable(record.headers().lastHeader(name))
                .map(header -> header.value())
                .map(bytes -> new String(bytes, ISO_8859_1));
    }
}
