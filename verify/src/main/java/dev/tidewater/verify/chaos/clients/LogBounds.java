package dev.tidewater.verify.chaos.clients;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Where partitions begin and end. Each answer is empty if Kafka cannot give it now. */
public final class LogBounds implements AutoCloseable {
    private final Admin admin;
    private final Kafka kafka;
    private final List<String> internalTopics;

    public LogBounds(Kafka kafka, String job) {
        admin = Admin.create(kafka.settings(Map.of("request.timeout.ms", 2000, "default.api.timeout.ms", 4000)));
        this.kafka = kafka;
        internalTopics = List.of("tidewater." + job + ".journal", "tidewater." + job + ".control");
    }

    public Optional<Map<TopicPartition, Long>> ends(List<TopicPartition> partitions) {
        return offsets(partitions, OffsetSpec.latest());
    }

    /** The ends of the journal and the control log. */
    public Optional<Map<TopicPartition, Long>> internalEnds() {
        return await(admin.describeTopics(internalTopics).allTopicNames())
                .map(topics -> topics.values().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(each -> new TopicPartition(topic.name(), each.partition())))
                        .toList())
                .flatMap(this::ends);
    }

    /** How many records below these offsets have not been trimmed, for each partition that has any. */
    public Optional<Map<TopicPartition, Long>> keptBelow(Map<TopicPartition, Long> ends) {
        return offsets(List.copyOf(ends.keySet()), OffsetSpec.earliest())
                .map(starts -> starts.entrySet().stream()
                        .map(start ->
                                Map.entry(start.getKey(), ends.getOrDefault(start.getKey(), 0L) - start.getValue()))
                        .filter(kept -> kept.getValue() > 0)
                        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Whether a partition of the journal still ends at this offset, and keeps nothing that ever counted. */
    public boolean restsAtAFence(TopicPartition partition, long end) {
        return partition.topic().equals(internalTopics.getFirst())
                && journalBelow(partition, end).filter(LogBounds::isVoid).isPresent()
                && ends(List.of(partition)).equals(Optional.of(Map.of(partition, end)));
    }

    /** Whether these begin with a fence, and no later term has used their partition since. */
    static boolean isVoid(List<JournalRecord> kept) {
        return !kept.isEmpty()
                && kept.getFirst() instanceof JournalRecord.Fence(Term fenced)
                && kept.stream().allMatch(record -> switch (record) {
                    case JournalRecord.Commit commit -> commit.term().compareTo(fenced) <= 0;
                    case JournalRecord.Fence(Term term) -> term.compareTo(fenced) <= 0;
                    case JournalRecord.Part part -> part.term().compareTo(fenced) <= 0;
                    case JournalRecord.Probe _ -> true;
                });
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private Optional<List<JournalRecord>> journalBelow(TopicPartition partition, long end) {
        Map<String, Object> config = kafka.settings(Map.of("auto.offset.reset", "earliest"));
        try (var reader = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            reader.assign(List.of(partition));
            List<JournalRecord> kept = new ArrayList<>();
            long next = -1;
            while (next < end) {
                var fetched = reader.poll(Duration.ofSeconds(2));
                if (fetched.isEmpty()) {
                    return Optional.empty();
                }
                for (var record : fetched) {
                    JournalRecord.FORMAT
                            .decodeIfOurs(record.value(), 0, record.value().length)
                            .ifPresent(kept::add);
                    next = record.offset() + 1;
                }
            }
            return Optional.of(kept);
        }
    }

    private Optional<Map<TopicPartition, Long>> offsets(List<TopicPartition> partitions, OffsetSpec which) {
        return await(admin.listOffsets(partitions.stream().collect(toMap(each -> each, _ -> which)))
                        .all())
                .map(found -> found.entrySet().stream()
                        .collect(
                                toMap(Map.Entry::getKey, each -> each.getValue().offset())));
    }

    private static <T> Optional<T> await(KafkaFuture<T> answer) {
        try {
            return Optional.of(answer.get());
        } catch (ExecutionException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }
}
