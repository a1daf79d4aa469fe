package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.TopicId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Finds the offset in a mirror that stands for an offset in its original, by comparing their records. MirrorMaker's own translations
 * may be lower than the true ones, and a job that started there would count records twice.
 *
 * <p>A mirror keeps timestamps, so the first record of a given time or later is the same record in both. From there the two are read
 * side by side, which also tells equal records apart.
 *
 * <p>A gap in the original's offsets may be markers of transactions, or records that compaction has removed and the mirror still has.
 * Nothing shows on which side of the saved offset those were. So an offset beside a gap is translated only if the mirror has nothing
 * in that gap. Every method blocks.
 */
public final class MirrorTranslator implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Markers of transactions and aborted records can lie before an offset, so the search for a record there widens from this. */
    private static final int FIRST_LOOK_BACK = 16;

    private final Map<String, String> originalConfig;
    private final Reader original;
    private final Reader mirror;

    /** Takes the settings of Kafka's own consumer. */
    public MirrorTranslator(Map<String, String> originalConfig, Map<String, String> mirrorConfig) {
        this.originalConfig = originalConfig;
        this.original = new Reader(originalConfig);
        this.mirror = new Reader(mirrorConfig);
    }

    /**
     * A mirror has the same records, so nothing else would show that it has been given in the place of its original.
     *
     * @throws IOException if the original's topic is not the one that the offsets are of
     */
    public void requireOriginal(String topic, TopicId read) throws IOException {
        try (Admin admin = Admin.create(new HashMap<String, Object>(originalConfig))) {
            TopicDescription description = admin.describeTopics(List.of(topic))
                    .allTopicNames()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .get(topic);
            TopicId found = Leader.idOf(Objects.requireNonNull(description).topicId());
            if (found.contradicts(read)) {
                throw new IOException(
                        "%s has the id %s, so it is not the topic that the job has read, which had %s. Check that --bootstrap is the job's Kafka, and not the mirror"
                                .formatted(topic, found, read));
            }
        } catch (CompletionException | KafkaException e) {
            throw new IOException("cannot describe topic " + topic + " at --bootstrap: " + e.getMessage(), e);
        }
    }

    /** @throws IOException with what to do, if the two do not show where that offset is */
    public long translate(String topic, String mirrorTopic, int partition, long offset) throws IOException {
        try {
            original.open(new TopicPartition(topic, partition));
            mirror.open(new TopicPartition(mirrorTopic, partition));
            return translate(offset);
        } catch (KafkaException e) {
            throw new IOException(
                    "cannot compare " + topic + " with its mirror " + mirrorTopic + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        original.consumer.close();
        mirror.consumer.close();
    }

    private long translate(long offset) throws IOException {
        if (offset > original.end()) {
            throw new IOException("%s ends before offset %d; check that --bootstrap is the Kafka that the job has read"
                    .formatted(original.partition, offset));
        }
        Optional<ConsumerRecord<byte[], byte[]>> last = original.lastBefore(offset);
        if (last.isEmpty()) {
            return beginningOfMirror(offset);
        }
        long millis = last.get().timestamp();
        original.seek(original.firstSince(millis));
        mirror.seek(mirror.firstSince(millis));
        while (true) {
            ConsumerRecord<byte[], byte[]> read = original.nextBefore(offset)
                    .orElseThrow(
                            () -> new IOException(original.partition + " has changed while it was read; try again"));
            ConsumerRecord<byte[], byte[]> copy =
                    mirror.nextBefore(Long.MAX_VALUE).orElseThrow();
            if (!areAlike(read, copy)) {
                throw new IOException(
                        ("offset %d of %s is not the record at offset %d of its mirror %s. The mirror may have repeated or lost records there, or have other"
                                        + " timestamps, or compaction may have cleaned one of the two. Translate a newer savepoint")
                                .formatted(read.offset(), original.partition, copy.offset(), mirror.partition));
            }
            if (read.offset() == last.get().offset()) {
                requireAsManyTwins(read, copy);
                if (read.offset() + 1 < offset || followsAGap(read)) {
                    requireSameSuccessor(read, copy, offset);
                }
                return copy.offset() + 1;
            }
        }
    }

    /** Such a record may be what compaction has left of several equal ones, with others between them. */
    private boolean followsAGap(ConsumerRecord<byte[], byte[]> read) throws IOException {
        long afterPrevious = original.lastBefore(read.offset())
                .map(previous -> previous.offset() + 1)
                .orElse(original.start());
        return afterPrevious < read.offset();
    }

    /** Nothing before the offset is left to compare. The mirror may have kept older records, and those have been read. */
    private long beginningOfMirror(long offset) throws IOException {
        if (offset == 0 && mirror.start() == 0) {
            return 0;
        }
        if (offset < original.start()) {
            throw new IOException(
                    "%s no longer has offset %d. Translate a newer savepoint".formatted(original.partition, offset));
        }
        original.seek(offset);
        Optional<ConsumerRecord<byte[], byte[]>> first = original.nextBefore(original.end());
        if (first.isEmpty()) {
            if (mirror.start() == mirror.end()) {
                return mirror.end();
            }
            throw new IOException(
                    "%s is empty and its mirror is not, so nothing shows whether the mirror has all that was read. Translate again when it has a record"
                            .formatted(original.partition));
        }
        mirror.seek(mirror.firstSince(first.get().timestamp()));
        ConsumerRecord<byte[], byte[]> copy = mirror.nextBefore(Long.MAX_VALUE).orElseThrow();
        if (!areAlike(first.get(), copy)) {
            throw new IOException(
                    "the first record of %s is not the first of its time in the mirror %s. Translate a newer savepoint"
                            .formatted(original.partition, mirror.partition));
        }
        requireAsManyTwins(first.get(), copy);
        if (first.get().offset() > offset && mirror.lastBefore(copy.offset()).isPresent()) {
            throw cleanedAround(offset);
        }
        return copy.offset();
    }

    private void requireSameSuccessor(
            ConsumerRecord<byte[], byte[]> read, ConsumerRecord<byte[], byte[]> copy, long offset) throws IOException {
        // The mirror is asked first, so that the original has whatever is written meanwhile.
        mirror.seek(copy.offset() + 1);
        Optional<ConsumerRecord<byte[], byte[]>> nextCopy = mirror.nextBefore(mirror.end());
        original.seek(read.offset() + 1);
        Optional<ConsumerRecord<byte[], byte[]>> next = original.nextBefore(original.end());
        mirror.seek(copy.offset() + 1);
        boolean agree = next.isEmpty()
                ? nextCopy.isEmpty()
                : areAlike(next.get(), mirror.nextBefore(Long.MAX_VALUE).orElseThrow());
        if (!agree) {
            throw cleanedAround(offset);
        }
    }

    /** If compaction has left one of several equal records, it could be taken for the copy of any of them. */
    private void requireAsManyTwins(ConsumerRecord<byte[], byte[]> read, ConsumerRecord<byte[], byte[]> copy)
            throws IOException {
        if (original.countTwinsAfter(read) != mirror.countTwinsAfter(copy)) {
            throw new IOException(
                    ("%s and its mirror %s have different numbers of records that equal the one at offset %d. Try again when the mirror has"
                                    + " caught up. If compaction has cleaned one of the two, translate a newer savepoint")
                            .formatted(original.partition, mirror.partition, read.offset()));
        }
    }

    private IOException cleanedAround(long offset) {
        return new IOException(
                ("the mirror %s has records that %s lacks around offset %d, and nothing shows which of them the savepoint has read."
                                + " Compaction may have removed them: take a new savepoint, and translate it at once."
                                + " If they were aborted, have the mirror read with read_committed")
                        .formatted(mirror.partition, original.partition, offset));
    }

    private static boolean areAlike(ConsumerRecord<byte[], byte[]> one, ConsumerRecord<byte[], byte[]> other) {
        return one.timestamp() == other.timestamp()
                && Arrays.equals(one.key(), other.key())
                && Arrays.equals(one.value(), other.value());
    }

    /** Reads the committed records of one partition at a time. */
    private static final class Reader {
        private final KafkaConsumer<byte[], byte[]> consumer;
        private final Deque<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();
        private TopicPartition partition = new TopicPartition("", 0);

        Reader(Map<String, String> clientConfig) {
            Map<String, Object> config = new HashMap<>(clientConfig);
            config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
            config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
            config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
            config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
            // A fetch that waits at the end of one partition would hold up the next.
            config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
            config.putIfAbsent(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
            try {
                this.consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            } catch (KafkaException e) {
                throw KafkaSetupException.badConfig(e);
            }
        }

        void open(TopicPartition next) throws IOException {
            if (consumer.partitionsFor(next.topic()).size() <= next.partition()) {
                throw new IOException("there is no partition " + next
                        + ". Check the addresses, and give --prefix if the mirror's topics have one");
            }
            partition = next;
            consumer.assign(List.of(next));
        }

        long start() {
            return Objects.requireNonNull(
                    consumer.beginningOffsets(List.of(partition)).get(partition));
        }

        long end() {
            return Objects.requireNonNull(
                    consumer.endOffsets(List.of(partition)).get(partition));
        }

        void seek(long offset) {
            fetched.clear();
            consumer.seek(partition, offset);
        }

        Optional<ConsumerRecord<byte[], byte[]>> lastBefore(long offset) throws IOException {
            long start = start();
            Optional<ConsumerRecord<byte[], byte[]>> last = Optional.empty();
            for (long from = offset, step = FIRST_LOOK_BACK; last.isEmpty() && from > start; step *= 8) {
                long until = from;
                from = Math.max(start, from - step);
                seek(from);
                for (var next = nextBefore(until); next.isPresent(); next = nextBefore(until)) {
                    last = next;
                }
            }
            return last;
        }

        /** Among those that follow it with the same timestamp. */
        long countTwinsAfter(ConsumerRecord<byte[], byte[]> record) throws IOException {
            long end = end();
            long twins = 0;
            seek(record.offset() + 1);
            for (var next = nextBefore(end);
                    next.isPresent() && next.get().timestamp() == record.timestamp();
                    next = nextBefore(end)) {
                if (areAlike(record, next.get())) {
                    twins++;
                }
            }
            return twins;
        }

        /** Waits for a mirror that is behind. */
        long firstSince(long millis) throws IOException {
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            while (true) {
                OffsetAndTimestamp found = consumer.offsetsForTimes(Map.of(partition, Math.max(0, millis)))
                        .get(partition);
                if (found != null) {
                    return found.offset();
                }
                seek(end());
                fetch(deadlineNanos);
            }
        }

        /** Empty only if no record is left before the offset. */
        Optional<ConsumerRecord<byte[], byte[]>> nextBefore(long offset) throws IOException {
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            while (fetched.isEmpty() && consumer.position(partition) < offset) {
                fetch(deadlineNanos);
            }
            return Optional.ofNullable(fetched.poll()).filter(record -> record.offset() < offset);
        }

        private void fetch(long deadlineNanos) throws IOException {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(
                        "%s has not given the records that the savepoint has read within %d s. Try again when the mirror has caught up"
                                .formatted(partition, PATIENCE.toSeconds()));
            }
            fetched.addAll(consumer.poll(POLL).records(partition));
        }
    }
}
