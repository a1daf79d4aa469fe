package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.savepoint.SavedPositions;
import dev.tidewater.engine.savepoint.Savepoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the records that a savepoint has not read to an empty topic, each to its key's partition there.
 *
 * <p>After a topic has grown, a key's records lie in two partitions, and only their timestamps say in which order they
 * were sent. So the partitions are merged by timestamp, each in its own order, and the older partition wins a tie.
 */
public final class UnreadCopy {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int BUFFER_BYTES = 32 << 20;
    private static final int MIN_FETCH_BYTES = 16 << 10;

    /** One partition's records that are fetched and not yet copied. */
    private record Source(TopicPartition partition, long end, Deque<ConsumerRecord<byte[], byte[]>> records) {}

    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final KafkaProducer<byte[], byte[]> producer;
    private final SavedPositions saved;
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

    private UnreadCopy(
            Admin admin,
            KafkaConsumer<byte[], byte[]> consumer,
            KafkaProducer<byte[], byte[]> producer,
            SavedPositions saved) {
        this.admin = admin;
        this.consumer = consumer;
        this.producer = producer;
        this.saved = saved;
    }

    /**
     * Returns how many records it copied. Nobody may write to either topic meanwhile.
     *
     * @param onLoss is told, before anything is copied, of each partition that lacks a saved offset, and may throw
     * @throws KafkaSetupException if the copy would not be exact, or Kafka fails
     */
    public static long run(
            Map<String, String> clientConfig,
            Savepoint.Input input,
            SavedPositions saved,
            Partitioner partitioner,
            String target,
            Consumer<List<String>> onLoss) {
        Map<String, Object> config = new HashMap<>(clientConfig);
        Map<String, Object> reading = new HashMap<>(config);
        reading.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        reading.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        reading.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        reading.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Integer.MAX_VALUE);
        // The broker would otherwise wait for more at the end of a partition.
        reading.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
        Map<String, Object> writing = new HashMap<>(config);
        writing.put("max.request.size", Topics.MAX_RECORD_BYTES);
        try (Admin admin = Admin.create(config)) {
            Map<String, TopicDescription> topics = admin.describeTopics(Set.copyOf(List.of(input.topic(), target)))
                    .allTopicNames()
                    .get();
            TopicDescription source = Objects.requireNonNull(topics.get(input.topic()));
            if (input.topicId()
                    .filter(Leader.idOf(source.topicId())::contradicts)
                    .isPresent()) {
                throw new KafkaSetupException("topic " + input.topic()
                        + " has been created again since the savepoint, whose unread records are gone");
            }
            int partitions = source.partitions().size();
            reading.put(
                    ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                    Math.max(MIN_FETCH_BYTES, BUFFER_BYTES / partitions));
            try (var consumer = new KafkaConsumer<>(reading, new ByteArrayDeserializer(), new ByteArrayDeserializer());
                    var producer = new KafkaProducer<>(writing, new ByteArraySerializer(), new ByteArraySerializer())) {
                List<TopicPartition> to = partitionsOf(
                        target,
                        Objects.requireNonNull(topics.get(target)).partitions().size());
                return new UnreadCopy(admin, consumer, producer, saved)
                        .copy(partitionsOf(input.topic(), partitions), to, partitioner, onLoss);
            }
        } catch (OffsetOutOfRangeException e) {
            throw new KafkaSetupException(
                    "records of " + e.partitions()
                            + " were deleted during the copy. Lengthen the topic's retention, and copy to an empty topic again");
        } catch (KafkaException | ExecutionException e) {
            throw new KafkaSetupException("the copy from " + input.topic() + " to " + target + " failed: "
                    + e.getMessage() + ". Both topics must exist, and another attempt needs an empty one again");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaSetupException("the copy was interrupted");
        }
    }

    private long copy(
            List<TopicPartition> from, List<TopicPartition> to, Partitioner partitioner, Consumer<List<String>> onLoss)
            throws ExecutionException, InterruptedException {
        if (!consumer.beginningOffsets(to).equals(highWatermarks(to))) {
            throw new KafkaSetupException("topic " + to.getFirst().topic()
                    + " is not empty, and its records would come before older ones. Copy to a new topic");
        }
        Map<TopicPartition, Long> starts = consumer.beginningOffsets(from);
        Map<TopicPartition, Long> ends = highWatermarks(from);
        requireNoOpenTransaction(ends);
        consumer.assign(from);
        consumer.pause(from);
        List<String> losses = new ArrayList<>();
        for (TopicPartition partition : from) {
            long start = Objects.requireNonNull(starts.get(partition));
            long end = Objects.requireNonNull(ends.get(partition));
            saved.lossIn(partition.topic(), partition.partition(), start, end).ifPresent(losses::add);
            consumer.seek(partition, Math.clamp(saved.firstUnread(partition.partition()), start, end));
        }
        if (!losses.isEmpty()) {
            onLoss.accept(losses);
        }
        Queue<Source> sources = new PriorityQueue<>(Comparator.<Source>comparingLong(
                        source -> source.records().element().timestamp())
                .thenComparingInt(source -> source.partition().partition()));
        from.forEach(partition -> refill(
                new Source(partition, Objects.requireNonNull(ends.get(partition)), new ArrayDeque<>()), sources));
        long copied = 0;
        while (!sources.isEmpty() && failure.get() == null) {
            Source source = sources.remove();
            send(source.records().remove(), to, partitioner);
            copied++;
            refill(source, sources);
        }
        producer.flush();
        if (failure.get() != null) {
            throw new KafkaException(String.valueOf(failure.get()));
        }
        if (!highWatermarks(from).equals(ends)) {
            throw new KafkaSetupException("topic " + from.getFirst().topic()
                    + " got more records during the copy. Stop its producers, and copy to a new topic again");
        }
        return copied;
    }

    /** The consumer's own end offsets stop at the first open transaction. */
    private Map<TopicPartition, Long> highWatermarks(List<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> questions = new HashMap<>();
        partitions.forEach(partition -> questions.put(partition, OffsetSpec.latest()));
        Map<TopicPartition, Long> ends = new HashMap<>();
        admin.listOffsets(questions, new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED))
                .all()
                .get()
                .forEach((partition, end) -> ends.put(partition, end.offset()));
        return ends;
    }

    private void requireNoOpenTransaction(Map<TopicPartition, Long> ends) {
        consumer.endOffsets(ends.keySet()).forEach((partition, stable) -> {
            if (stable < Objects.requireNonNull(ends.get(partition))) {
                throw new KafkaSetupException(partition + " has an open transaction at offset " + stable
                        + ", and nothing after that can be read yet. Nothing was copied. Run this again once its producer has ended it,"
                        + " or its transaction.timeout.ms has passed");
            }
        });
    }

    /** Puts a source among those that take turns, unless it has no unread record left. */
    private void refill(Source source, Queue<Source> sources) {
        TopicPartition partition = source.partition();
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (source.records().isEmpty() && consumer.position(partition) < source.end()) {
            long before = consumer.position(partition);
            consumer.resume(List.of(partition));
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                int hash = record.key() == null ? 0 : Keys.hash(record.key());
                if (!saved.hasRead(partition.partition(), hash, record.offset())) {
                    source.records().add(record);
                }
            }
            consumer.pause(List.of(partition));
            if (consumer.position(partition) > before) {
                deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            } else if (System.nanoTime() - deadlineNanos > 0) {
                throw new KafkaException(partition + " gives nothing at offset " + before);
            }
        }
        if (!source.records().isEmpty()) {
            sources.add(source);
        }
    }

    private void send(ConsumerRecord<byte[], byte[]> record, List<TopicPartition> to, Partitioner partitioner) {
        byte[] key = record.key();
        int home = key == null || partitioner == Partitioner.NONE
                ? record.partition() % to.size()
                : Keys.partition(partitioner, key, 0, key.length, to.size());
        Long timestamp = record.timestamp() < 0 ? null : record.timestamp();
        var _ = producer.send(
                new ProducerRecord<>(to.getFirst().topic(), home, timestamp, key, record.value(), record.headers()),
                (_, error) -> {
                    if (error != null) {
                        failure.compareAndSet(null, error);
                    }
                });
    }

    private static List<TopicPartition> partitionsOf(String topic, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }
}
