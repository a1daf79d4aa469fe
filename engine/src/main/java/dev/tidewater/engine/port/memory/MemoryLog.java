package dev.tidewater.engine.port.memory;

import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A log in memory, used on one loop. Topics come into being when first named. Since nothing fails, nothing is sent
 * twice, and sequences are only remembered, not checked.
 */
public class MemoryLog implements Log {
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private record Entry(byte @Nullable [] key, byte @Nullable [] value, byte[] headers, long timestampMillis) {}

    private static final class PartitionLog {
        final List<Entry> entries = new ArrayList<>();
        final Map<Long, Integer> lastSequences = new HashMap<>();
        final Set<Runnable> waitingReads = new LinkedHashSet<>();
        long start;

        long end() {
            return start + entries.size();
        }
    }

    private final Loop loop;
    private final int partitionsOfNewTopics;
    private final Map<String, Integer> partitionCounts = new HashMap<>();
    private final Map<Partition, PartitionLog> partitionLogs = new HashMap<>();
    private final Predicate<String> keepsPublished;
    private long nextProducerId;

    /** @param keepsPublished the topics whose published records can be read back; the others' are dropped */
    public MemoryLog(Loop loop, int partitionsOfNewTopics, Predicate<String> keepsPublished) {
        this.keepsPublished = keepsPublished;
        this.loop = loop;
        this.partitionsOfNewTopics = partitionsOfNewTopics;
    }

    /** Appends as a producer would, and returns the offset. */
    public long add(Partition partition, byte @Nullable [] key, byte[] value) {
        return add(partition, key, value, loop.wallMillis());
    }

    public long add(Partition partition, byte @Nullable [] key, byte @Nullable [] value, long timestampMillis) {
        return add(partition, new OutputRecords.Entry(key, value, List.of()), timestampMillis);
    }

    public long add(Partition partition, OutputRecords.Entry record, long timestampMillis) {
        PartitionLog partitionLog = partitionLog(partition);
        byte[] headers = OutputRecords.encodeHeaders(record.headers());
        partitionLog.entries.add(new Entry(record.key(), record.value(), headers, timestampMillis));
        partitionLog.waitingReads.forEach(read -> loop.schedule(0, read));
        partitionLog.waitingReads.clear();
        return partitionLog.end() - 1;
    }

    @Override
    public long nowMillis() {
        return loop.wallMillis();
    }

    @Override
    public boolean isTimeInDoubt() {
        return false;
    }

    @Override
    public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        answer(then, add(partition, null, record));
    }

    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        PartitionLog partitionLog = partitionLog(partition);
        if (isPastTheEnd(partition, offset, then)) {
            return;
        }
        Runnable read = () -> then.accept(
                offset < partitionLog.start
                        ? Result.failed(Result.Fault.TRIMMED, partition + " starts at " + partitionLog.start)
                        : Result.ok(recordsOf(partitionLog, offset, maxBytes)));
        if (offset < partitionLog.end()) {
            loop.schedule(0, read);
            return;
        }
        partitionLog.waitingReads.add(read);
        loop.schedule(LONGEST_WAIT, () -> {
            if (partitionLog.waitingReads.remove(read)) {
                read.run();
            }
        });
    }

    @Override
    public void extent(Partition partition, Consumer<Result<Extent>> then) {
        answer(
                then,
                new Extent(
                        partitionLog(partition).start, partitionLog(partition).end()));
    }

    @Override
    public void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then) {
        PartitionLog partitionLog = partitionLog(partition);
        if (isPastTheEnd(partition, offset, then)) {
            return;
        }
        int count = Math.clamp(offset - partitionLog.start, 0, partitionLog.entries.size());
        partitionLog.entries.subList(0, count).clear();
        partitionLog.start += count;
        answer(then, Result.Done.DONE);
    }

    @Override
    public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
        answer(then, new TopicInfo(TopicId.UNKNOWN, partitionCounts.getOrDefault(topic, partitionsOfNewTopics)));
    }

    @Override
    public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        exists(partition, then);
    }

    @Override
    public void exists(Partition partition, Consumer<Result<Boolean>> then) {
        answer(then, partition.index() < partitionCounts.getOrDefault(partition.topic(), partitionsOfNewTopics));
    }

    @Override
    public void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then) {
        partitionCounts.merge(topic, Math.max(partitions, partitionsOfNewTopics), Math::max);
        answer(then, Result.Done.DONE);
    }

    @Override
    public void newProducerId(Consumer<Result<Long>> then) {
        answer(then, nextProducerId++);
    }

    @Override
    public int tightBytes(int count, byte[] records) {
        return records.length;
    }

    @Override
    public void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Consumer<Result<Position>> then) {
        partitionLog(partition).lastSequences.put(producerId, (firstSequence + count - 1) & Integer.MAX_VALUE);
        if (keepsPublished.test(partition.topic())) {
            ByteReader in = new ByteReader(records);
            for (int i = 0; i < count; i++) {
                keep(partition, OutputRecords.read(in));
            }
        }
        answer(then, endOf(partition));
    }

    protected void keep(Partition partition, OutputRecords.Entry record) {
        add(partition, record, loop.wallMillis());
    }

    @Override
    public void traceProducer(
            Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
        Integer last = partitionLog(partition).lastSequences.get(producerId);
        Position end = endOf(partition);
        answer(
                then,
                last == null
                        ? new ProducerTrace(end, OptionalInt.empty(), false, 0)
                        : ProducerTrace.remembered(end, last));
    }

    @Override
    public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
        answer(
                then,
                IntStream.range(0, partitions)
                        .mapToObj(index -> endOf(new Partition(topic, index)))
                        .toList());
    }

    @Override
    public void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
        answer(then, Integer.MAX_VALUE);
    }

    /** No request gets stuck in memory. Jobs' tests rely on this value, which docs/testing-jobs.md gives. */
    @Override
    public Duration reconnectTime() {
        return Duration.ofSeconds(20);
    }

    /** It has no clock but the loop's. */
    @Override
    public long leadMillis() {
        return 0;
    }

    @Override
    public long roughnessMillis() {
        return 0;
    }

    @Override
    public void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then) {
        then.accept(Result.ok(List.of(ClockGap.NONE)));
    }

    /** It has no brokers. */
    @Override
    public void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then) {
        then.accept(Result.ok(List.of()));
    }

    @Override
    public Optional<String> throttling() {
        return Optional.empty();
    }

    /** It has no leaders, and never loses a record. */
    @Override
    public void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        read(partition, offset, maxBytes, then);
    }

    @Override
    public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
        then.accept(Result.ok(Result.Done.DONE));
    }

    /** It has no followers to wait for. */
    @Override
    public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        answer(then, partitionLog(partition).end());
    }

    @Override
    public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        answer(then, endOf(partition));
    }

    @Override
    public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        confirmEnd(partition, then);
    }

    @Override
    public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        extent(partition, then);
    }

    @Override
    public void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    @Override
    public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        extent(partition, then);
    }

    @Override
    public void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then) {
        loop.schedule(0, () -> then.accept(Result.ok(true)));
    }

    /** No record counts as older. */
    @Override
    public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    /** Its topics have no settings. */
    @Override
    public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        then.accept(Result.ok(List.of()));
    }

    /** It forgets no producer. */
    @Override
    public void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    @Override
    public void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    /** It is never compacted. */
    @Override
    public void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        then.accept(Result.ok(Long.MAX_VALUE));
    }

    @Override
    public void findCompactionLag(String topic, Consumer<Result<Long>> then) {
        then.accept(Result.ok(Long.MAX_VALUE));
    }

    /** It holds no batch back. */
    @Override
    public void findStampLimit(String topic, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    @Override
    public int firstSequence() {
        return 0;
    }

    @Override
    public int batchesPerSecond() {
        return KAFKA_BATCHES_PER_SECOND;
    }

    @Override
    public void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Binding binding,
            Consumer<Result<Position>> then) {
        publish(partition, producerId, firstSequence, count, records, compression, stampMillis, then);
    }

    @Override
    public void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
        then.accept(Result.ok(false));
    }

    @Override
    public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
        then.accept(Result.ok(false));
    }

    @Override
    public void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
        then.accept(Result.ok(List.of()));
    }

    @Override
    public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    @Override
    public long unseenRestarts() {
        return 0;
    }

    @Override
    public void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        estimateEnds(partition.topic(), partition.index() + 1, ends -> then.accept(ends.map(List::getLast)));
    }

    private Position endOf(Partition partition) {
        return new Position(TopicId.UNKNOWN, partitionLog(partition).end(), 0);
    }

    /** If so, this answers the call. */
    private <T> boolean isPastTheEnd(Partition partition, long offset, Consumer<Result<T>> then) {
        boolean past = offset > partitionLog(partition).end();
        if (past) {
            loop.schedule(
                    0, () -> then.accept(Result.failed(Result.Fault.REFUSED, partition + " ends before " + offset)));
        }
        return past;
    }

    private PartitionLog partitionLog(Partition partition) {
        return partitionLogs.computeIfAbsent(partition, it -> new PartitionLog());
    }

    private <T> void answer(Consumer<Result<T>> then, T value) {
        loop.schedule(0, () -> then.accept(Result.ok(value)));
    }

    private Records recordsOf(PartitionLog partitionLog, long offset, int maxBytes) {
        List<Entry> entries =
                partitionLog.entries.subList((int) (offset - partitionLog.start), partitionLog.entries.size());
        int most = entries.size();
        long[] offsets = new long[most];
        long[] timestamps = new long[most];
        int[] keyStarts = new int[most];
        int[] keyLengths = new int[most];
        int[] valueStarts = new int[most];
        int[] valueLengths = new int[most];
        int[] headerLengths = new int[most];
        ByteWriter data = new ByteWriter(4096);
        int count = 0;
        for (; count < most && data.size() < maxBytes; count++) {
            Entry entry = entries.get(count);
            offsets[count] = offset + count;
            timestamps[count] = entry.timestampMillis();
            keyStarts[count] = data.size();
            keyLengths[count] =
                    entry.key() == null ? -1 : data.write(entry.key()).size() - keyStarts[count];
            valueStarts[count] = data.size();
            valueLengths[count] =
                    entry.value() == null ? -1 : data.write(entry.value()).size() - valueStarts[count];
            headerLengths[count] = entry.headers().length;
            data.write(entry.headers());
        }
        return new Records(
                count,
                data.array(),
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                offset + count,
                partitionLog.end(),
                Records.NO_EPOCH,
                List.of(),
                0,
                List.of(),
                Records.Seal.NONE,
                headerLengths);
    }
}
