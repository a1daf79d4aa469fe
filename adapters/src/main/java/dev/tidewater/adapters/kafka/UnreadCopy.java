package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.MixedRecords;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the records that a savepoint has not read to an empty topic, each to its key's partition there.
 *
 * <p>After a topic has grown, a key's records lie in two partitions. {@link UnreadMerge} puts them in order.
 */
public final class UnreadCopy {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int BUFFER_BYTES = 32 << 20;
    private static final int MIN_FETCH_BYTES = 16 << 10;

    /** Keeps a record of whether the new topic has all that it is to get. */
    public interface Progress {
        /** The topic has been found empty, and nothing has been copied yet. */
        void onBegun(TopicId target) throws IOException;

        void onFinished(TopicId target) throws IOException;
    }

    /** One partition's unread records. */
    private final class Source implements Iterator<ConsumerRecord<byte[], byte[]>> {
        private final TopicPartition partition;
        private final long end;
        private final Deque<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();

        Source(TopicPartition partition, long start, long end) {
            this.partition = partition;
            this.end = end;
            consumer.seek(partition, Math.clamp(saved.firstUnread(partition.partition()), start, end));
        }

        @Override
        public boolean hasNext() {
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            while (fetched.isEmpty() && consumer.position(partition) < end) {
                long before = consumer.position(partition);
                fetch();
                if (consumer.position(partition) > before) {
                    deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
                } else if (System.nanoTime() - deadlineNanos > 0) {
                    throw new KafkaException(partition + " gives nothing at offset " + before);
                }
            }
            return !fetched.isEmpty();
        }

        @Override
        public ConsumerRecord<byte[], byte[]> next() {
            return fetched.remove();
        }

        /** The consumer's own advice for a batch that it cannot unpack is to skip it. */
        private Iterable<ConsumerRecord<byte[], byte[]>> poll() {
            try {
                return consumer.poll(POLL);
            } catch (KafkaException e) {
                List<String> problems = NativeCompression.problems();
                if (e.getCause() == null || problems.isEmpty()) {
                    throw e;
                }
                throw new KafkaSetupException("cannot read " + partition + ": " + problems.getFirst(), e);
            }
        }

        private void fetch() {
            consumer.resume(List.of(partition));
            for (ConsumerRecord<byte[], byte[]> record : poll()) {
                int hash = record.key() == null ? 0 : Keys.hash(record.key());
                if (record.offset() < end && !saved.hasRead(partition.partition(), hash, record.offset())) {
                    fetched.add(record);
                }
            }
            consumer.pause(List.of(partition));
        }
    }

    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final KafkaProducer<byte[], byte[]> producer;
    private final Log log;
    private final SavedPositions saved;
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    private long copied;

    private UnreadCopy(
            Admin admin,
            KafkaConsumer<byte[], byte[]> consumer,
            KafkaProducer<byte[], byte[]> producer,
            Log log,
            SavedPositions saved) {
        this.log = log;
        this.admin = admin;
        this.consumer = consumer;
        this.producer = producer;
        this.saved = saved;
    }

    /**
     * Returns how many records it copied. Nobody may write to either topic meanwhile.
     *
     * @param hasEventTime whether the stage has, so that {@link MixedRecords} must be marked
     * @param onLoss is told, before anything is copied, of each partition that lacks a saved offset or unread records, and may throw
     * @throws KafkaSetupException if the copy would not be exact, or Kafka fails
     */
    public static long run(
            Map<String, String> clientConfig,
            Savepoint.Input input,
            SavedPositions saved,
            Partitioner partitioner,
            boolean hasEventTime,
            String target,
            KeyOrder order,
            Consumer<List<String>> onLoss,
            Progress progress)
            throws IOException {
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
        writing.put("enable.idempotence", true);
        writing.put("acks", "all");
        // A batch that a broker refuses, as the leader of a new topic may, could be overtaken by the next.
        writing.put("max.in.flight.requests.per.connection", 1);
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
                    var producer = new KafkaProducer<>(writing, new ByteArraySerializer(), new ByteArraySerializer());
                    KafkaLog log = KafkaLog.connect(clientConfig, Runnable::run)) {
                TopicDescription empty = Objects.requireNonNull(topics.get(target));
                List<TopicPartition> to =
                        partitionsOf(target, empty.partitions().size());
                UnreadCopy copy = new UnreadCopy(admin, consumer, producer, log, saved);
                copy.requireEmpty(to);
                progress.onBegun(Leader.idOf(empty.topicId()));
                long copied = copy.copy(
                        partitionsOf(input.topic(), partitions), to, partitioner, hasEventTime, order, onLoss);
                progress.onFinished(Leader.idOf(empty.topicId()));
                return copied;
            }
        } catch (OffsetOutOfRangeException e) {
            throw new KafkaSetupException("records of " + e.partitions()
                    + " were deleted during the copy. Lengthen the topic's retention, and copy to a new topic again");
        } catch (KafkaException | ExecutionException e) {
            throw new KafkaSetupException("the copy from " + input.topic() + " to " + target + " failed: "
                    + e.getMessage() + ". Both topics must exist, and another attempt needs a new one");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaSetupException("the copy was interrupted");
        }
    }

    private void requireEmpty(List<TopicPartition> to) throws ExecutionException, InterruptedException {
        if (highWatermarks(to).values().stream().anyMatch(end -> end > 0)) {
            throw new KafkaSetupException(
                    "topic " + to.getFirst().topic() + " is not empty, or has had records before. Copy to a new topic");
        }
    }

    private long copy(
            List<TopicPartition> from,
            List<TopicPartition> to,
            Partitioner partitioner,
            boolean hasEventTime,
            KeyOrder order,
            Consumer<List<String>> onLoss)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> starts = consumer.beginningOffsets(from);
        Map<TopicPartition, Long> ends = highWatermarks(from);
        requireNoOpenTransaction(ends);
        consumer.assign(from);
        consumer.pause(from);
        // The consumer does nothing for any partition until each has a position.
        starts.forEach(consumer::seek);
        List<String> losses = new ArrayList<>();
        for (TopicPartition partition : from) {
            long start = Objects.requireNonNull(starts.get(partition));
            long end = Objects.requireNonNull(ends.get(partition));
            saved.lossIn(partition.topic(), partition.partition(), start, end).ifPresent(losses::add);
            saved.readEndsOf(partition.partition()).stream()
                    .filter(read -> read.offset() > start && read.offset() <= end)
                    .flatMap(read ->
                            lostTail(consumer, partition, read).or(() -> lostBatch(log, partition, read)).stream())
                    .findFirst()
                    .ifPresent(losses::add);
        }
        if (!losses.isEmpty()) {
            onLoss.accept(losses);
        }
        UnreadMerge merge = new UnreadMerge(saved.partitions(), from.size(), partitioner, index -> {
            TopicPartition partition = from.get(index);
            return new Source(
                    partition,
                    Objects.requireNonNull(starts.get(partition)),
                    Objects.requireNonNull(ends.get(partition)));
        });
        long nowMillis = System.currentTimeMillis();
        LongSummaryStatistics ages = new LongSummaryStatistics();
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        Map<Integer, Integer> firstSources = new HashMap<>();
        BitSet mixed = new BitSet();
        merge.survey(order, record -> {
            int home = homeOf(record, to.size(), partitioner);
            if (hasEventTime && firstSources.computeIfAbsent(home, _ -> record.partition()) != record.partition()) {
                mixed.set(home);
            }
            ages.accept(record.timestamp() < 0 ? 0 : nowMillis - record.timestamp());
            sizes.accept(UnreadMerge.bytesOf(record));
        });
        // After the survey, since what is removed later makes the copy differ from that.
        List<String> compacted = new ArrayList<>();
        for (TopicPartition partition : from) {
            CompactedOffsets.lossIn(
                            log,
                            new Partition(partition.topic(), partition.partition()),
                            Math.max(
                                    saved.firstUnread(partition.partition()),
                                    Objects.requireNonNull(starts.get(partition))),
                            Objects.requireNonNull(ends.get(partition)))
                    .ifPresent(compacted::add);
        }
        if (!compacted.isEmpty()) {
            onLoss.accept(compacted);
        }
        requireKept(from.getFirst().topic(), to.getFirst().topic(), Math.max(0, ages.getMax()), sizes.getSum());
        merge.forEach(record -> send(record, to, partitioner, mixed));
        producer.flush();
        requireNoFailure();
        if (copied != sizes.getCount()) {
            throw UnreadMerge.changed();
        }
        if (!highWatermarks(from).equals(ends)) {
            throw new KafkaSetupException("topic " + from.getFirst().topic()
                    + " got more records during the copy. Stop its producers, and copy to a new topic again");
        }
        return copied;
    }

    /** Shows a loss even if the log has grown over it. The consumer must have the partition, and reset no offsets by itself. */
    static Optional<String> lostTail(KafkaConsumer<?, ?> consumer, TopicPartition partition, LeaderEpochEnd read) {
        try {
            // A position is checked against the log only if the consumer knows the partition's leader when it is set.
            consumer.endOffsets(List.of(partition));
            consumer.seek(partition, new OffsetAndMetadata(read.offset(), Optional.of(read.leaderEpoch()), ""));
            consumer.position(partition);
            return Optional.empty();
        } catch (LogTruncationException e) {
            consumer.seek(partition, read.offset());
            return Optional.of(lossBefore(partition, read));
        }
    }

    /** The same for a loss that kept its leader epoch. It blocks, so the log must answer on another thread. */
    static Optional<String> lostBatch(Log log, TopicPartition partition, LeaderEpochEnd read) {
        return read.hasLastBatch()
                        && LastBatch.isLost(log, new Partition(partition.topic(), partition.partition()), read)
                ? Optional.of(lossBefore(partition, read))
                : Optional.empty();
    }

    private static String lossBefore(TopicPartition partition, LeaderEpochEnd read) {
        return partition + ": it has lost records that had been read, before offset " + read.offset()
                + ". They stay in the state, and those that have taken their offsets are skipped";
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

    private void requireKept(String source, String target, long oldestAgeMillis, long bytes)
            throws ExecutionException, InterruptedException {
        List<String> corrections =
                settingsOf(target).corrections(settingsOf(source).isCompacted(), oldestAgeMillis, bytes);
        if (!corrections.isEmpty()) {
            throw new KafkaSetupException(
                    "topic " + target + " could lose the copies or their timestamps, and nothing was copied. Set "
                            + String.join(", ", corrections) + " on it until the new job has read them");
        }
    }

    private CopyTarget settingsOf(String topic) throws ExecutionException, InterruptedException {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        Config config = Objects.requireNonNull(
                admin.describeConfigs(List.of(resource)).all().get().get(resource));
        return new CopyTarget(config.entries().stream()
                .filter(entry -> entry.value() != null)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value)));
    }

    private void requireNoFailure() {
        if (failure.get() != null) {
            throw new KafkaException(String.valueOf(failure.get()));
        }
    }

    private static int homeOf(ConsumerRecord<byte[], byte[]> record, int partitions, Partitioner partitioner) {
        byte[] key = record.key();
        return key == null || partitioner == Partitioner.NONE
                ? record.partition() % partitions
                : Keys.partition(partitioner, key, 0, key.length, partitions);
    }

    /** @param mixed the partitions of the target that get records from more than one of the source's */
    private void send(
            ConsumerRecord<byte[], byte[]> record, List<TopicPartition> to, Partitioner partitioner, BitSet mixed) {
        requireNoFailure();
        copied++;
        int home = homeOf(record, to.size(), partitioner);
        if (mixed.get(home)) {
            record.headers().remove(MixedRecords.HEADER).add(MixedRecords.HEADER, new byte[0]);
        }
        Long timestamp = record.timestamp() < 0 ? null : record.timestamp();
        var _ = producer.send(
                new ProducerRecord<>(
                        to.getFirst().topic(), home, timestamp, record.key(), record.value(), record.headers()),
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
