package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Puts the unread records of all a topic's partitions into one sequence that has each key's in order.
 *
 * <p>The partitions take turns by the timestamps of their next records, so that they stay abreast in event time. That alone would let
 * one record with a high timestamp hold back its partition while a key's later records leave another. So the topic is read through
 * first, to find the keys that lie in several partitions. When such a key's record is not due yet, the partition that it waits for goes on instead.
 */
final class UnreadMerge {
    private static final long MAX_BYTES_SET_ASIDE = 256 << 20;

    /** For the objects that hold a record. */
    private static final long RECORD_OVERHEAD_BYTES = 256;

    private record Place(ByteBuffer key, int partition) {}

    private final int savedPartitions;
    private final int partitions;
    private final Partitioner partitioner;
    private final IntFunction<Iterator<ConsumerRecord<byte[], byte[]>>> unread;
    private final Map<ByteBuffer, SplitKey> splitKeys = new HashMap<>();
    private final List<Iterator<ConsumerRecord<byte[], byte[]>>> sources = new ArrayList<>();
    private final Map<Integer, ConsumerRecord<byte[], byte[]>> heads = new HashMap<>();
    private final NavigableSet<ConsumerRecord<byte[], byte[]>> turns =
            new TreeSet<>(Comparator.<ConsumerRecord<byte[], byte[]>>comparingLong(ConsumerRecord::timestamp)
                    .thenComparingInt(ConsumerRecord::partition));

    /** Records that were taken out of the way, because partitions waited for each other. */
    private final Map<Place, Queue<ConsumerRecord<byte[], byte[]>>> setAside = new HashMap<>();

    private long bytesSetAside;

    /** @param unread reads a partition from its first unread record, and ends any earlier reading of it */
    UnreadMerge(
            int savedPartitions,
            int partitions,
            Partitioner partitioner,
            IntFunction<Iterator<ConsumerRecord<byte[], byte[]>>> unread) {
        this.savedPartitions = savedPartitions;
        this.partitions = partitions;
        this.partitioner = partitioner;
        this.unread = unread;
    }

    /**
     * Reads through the topic, and shows each record once.
     *
     * @throws KafkaSetupException if a key's order is in doubt
     */
    void survey(KeyOrder order, Consumer<ConsumerRecord<byte[], byte[]>> each) {
        Optional<List<Integer>> counts = countsOf(order);
        readAll(record -> {
            each.accept(record);
            if (record.key() != null
                    && partitioner != Partitioner.NONE
                    && homeOf(record.key(), partitions) != record.partition()) {
                splitKeys.computeIfAbsent(ByteBuffer.wrap(record.key()), _ -> new SplitKey(order.by()));
            }
        });
        if (!splitKeys.isEmpty()) {
            readAll(record -> {
                SplitKey key = splitKeyOf(record);
                if (key != null) {
                    key.add(record.partition(), record.timestamp());
                }
            });
        }
        splitKeys.forEach((buffer, key) -> {
            byte[] bytes = bytesOf(buffer);
            KeyHomes homes = homesOf(bytes, counts);
            key.sort(order.by(), homes).ifPresent(evidence -> {
                throw new KafkaSetupException("the order of the key '" + new String(bytes, StandardCharsets.UTF_8)
                        + "' is in doubt, and nothing was copied. It has " + evidence + ". " + adviceFor(key, homes));
            });
        });
    }

    /** Follows {@link #survey}. */
    void forEach(Consumer<ConsumerRecord<byte[], byte[]>> out) {
        for (int partition = 0; partition < partitions; partition++) {
            sources.add(unread.apply(partition));
            readHead(partition);
        }
        while (!turns.isEmpty()) {
            ConsumerRecord<byte[], byte[]> record = turns.first();
            BitSet waiting = new BitSet();
            while (!isDue(record) && !waiting.get(record.partition())) {
                waiting.set(record.partition());
                record = heads.get(Objects.requireNonNull(splitKeyOf(record)).nextPartition());
                if (record == null) {
                    throw changed();
                }
            }
            if (isDue(record)) {
                emit(record, out);
            } else {
                putAside(record);
            }
            turns.remove(record);
            heads.remove(record.partition());
            readHead(record.partition());
        }
        if (!splitKeys.values().stream().allMatch(SplitKey::isDone)) {
            throw changed();
        }
    }

    /** Every number of partitions that the topic has had, if that is known. */
    private Optional<List<Integer>> countsOf(KeyOrder order) {
        List<Integer> given = order.partitionCounts();
        if (given.isEmpty() && partitions <= savedPartitions + 1) {
            return Optional.of(List.of(savedPartitions, partitions));
        }
        if (given.isEmpty() && order.by() != KeyOrder.By.PARTITIONS) {
            return Optional.empty();
        }
        if (given.isEmpty()
                || given.getFirst() != savedPartitions
                || given.getLast() != partitions
                || !given.equals(given.stream().sorted().toList())) {
            throw new KafkaSetupException(
                    "Kafka does not keep how often a topic has grown, and nothing was copied. Give "
                            + describeCounts());
        }
        return Optional.of(given);
    }

    private KeyHomes homesOf(byte[] key, Optional<List<Integer>> counts) {
        List<Integer> homes = counts.orElse(List.of(savedPartitions, partitions)).stream()
                .map(count -> homeOf(key, count))
                .toList();
        return new KeyHomes(homes, counts.isPresent());
    }

    private String adviceFor(SplitKey key, KeyHomes homes) {
        if (homes.isComplete() && !key.isOrderedBy(homes)) {
            return "The key has come back to a partition, or was sent to a wrong one, so only timestamps can order its records."
                    + " If they say when the records were sent, give --key-order timestamps";
        }
        return "If each key has one producer, give --key-order partitions, which puts a key's old partition first"
                + (homes.isComplete() ? "" : ", and " + describeCounts())
                + ". If a key has several, and its timestamps say when its records were sent, give --key-order timestamps";
    }

    private String describeCounts() {
        return "--partition-counts with every number of partitions that the topic has had since the savepoint, in order. That is "
                + savedPartitions + "," + partitions + " if it has grown once";
    }

    private static byte[] bytesOf(ByteBuffer key) {
        byte[] bytes = new byte[key.remaining()];
        key.get(0, bytes);
        return bytes;
    }

    private void readAll(Consumer<ConsumerRecord<byte[], byte[]>> each) {
        IntStream.range(0, partitions)
                .forEach(partition -> unread.apply(partition).forEachRemaining(each));
    }

    private void readHead(int partition) {
        if (sources.get(partition).hasNext()) {
            ConsumerRecord<byte[], byte[]> head = sources.get(partition).next();
            heads.put(partition, head);
            turns.add(head);
        }
    }

    private boolean isDue(ConsumerRecord<byte[], byte[]> record) {
        SplitKey key = splitKeyOf(record);
        if (key != null && key.isDone()) {
            throw changed();
        }
        return key == null || key.nextPartition() == record.partition();
    }

    /** Also emits those of its key that were set aside and are now due, so a record that is due is never one of those. */
    private void emit(ConsumerRecord<byte[], byte[]> record, Consumer<ConsumerRecord<byte[], byte[]>> out) {
        SplitKey key = splitKeyOf(record);
        out.accept(record);
        while (key != null) {
            key.advance();
            ConsumerRecord<byte[], byte[]> next =
                    key.isDone() ? null : takeBack(new Place(ByteBuffer.wrap(record.key()), key.nextPartition()));
            if (next == null) {
                return;
            }
            out.accept(next);
        }
    }

    private void putAside(ConsumerRecord<byte[], byte[]> record) {
        bytesSetAside += bytesOf(record);
        if (bytesSetAside > MAX_BYTES_SET_ASIDE) {
            throw new KafkaSetupException(
                    "too many records are out of the order that --key-order asks for. Copy to a new topic with the other order");
        }
        setAside.computeIfAbsent(new Place(ByteBuffer.wrap(record.key()), record.partition()), _ -> new ArrayDeque<>())
                .add(record);
    }

    private @Nullable ConsumerRecord<byte[], byte[]> takeBack(Place place) {
        Queue<ConsumerRecord<byte[], byte[]>> records = setAside.get(place);
        if (records == null) {
            return null;
        }
        ConsumerRecord<byte[], byte[]> record = records.remove();
        if (records.isEmpty()) {
            setAside.remove(place);
        }
        bytesSetAside -= bytesOf(record);
        return record;
    }

    private @Nullable SplitKey splitKeyOf(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null ? null : splitKeys.get(ByteBuffer.wrap(record.key()));
    }

    private int homeOf(byte[] key, int count) {
        return Keys.partition(partitioner, key, 0, key.length, count);
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        long bytes = RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
        for (Header header : record.headers()) {
            bytes += header.key().length() + (header.value() == null ? 0 : header.value().length);
        }
        return bytes;
    }

    static KafkaSetupException changed() {
        return new KafkaSetupException(
                "the input was compacted or cut back during the copy. Copy to a new topic again");
    }
}
