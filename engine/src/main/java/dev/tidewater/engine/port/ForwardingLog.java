package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Passes every call on to another log. */
abstract class ForwardingLog implements Log {
    private final Log outer;

    ForwardingLog(Log outer) {
        this.outer = outer;
    }

    /** What the other log is to answer to. */
    <T> Consumer<T> passing(Consumer<T> then) {
        return then;
    }

    @Override
    public long nowMillis() {
        return outer.nowMillis();
    }

    @Override
    public int firstSequence() {
        return outer.firstSequence();
    }

    @Override
    public int batchesPerSecond() {
        return outer.batchesPerSecond();
    }

    @Override
    public Duration reconnectTime() {
        return outer.reconnectTime();
    }

    @Override
    public long leadMillis() {
        return outer.leadMillis();
    }

    @Override
    public long roughnessMillis() {
        return outer.roughnessMillis();
    }

    @Override
    public boolean isTimeInDoubt() {
        return outer.isTimeInDoubt();
    }

    @Override
    public void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then) {
        outer.compareClocks(topic, record, passing(then));
    }

    @Override
    public void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then) {
        outer.timeBrokers(others, passing(then));
    }

    @Override
    public Optional<String> throttling() {
        return outer.throttling();
    }

    @Override
    public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        outer.append(partition, record, passing(then));
    }

    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        outer.read(partition, offset, maxBytes, passing(then));
    }

    @Override
    public void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        outer.readOn(partition, offset, leaderEpoch, maxBytes, passing(then));
    }

    @Override
    public void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        outer.timeFollowers(topic, partitions, passing(then));
    }

    @Override
    public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        outer.confirmEnd(partition, passing(then));
    }

    @Override
    public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        outer.confirmPosition(partition, passing(then));
    }

    @Override
    public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        outer.idleExtent(partition, partitions, passing(then));
    }

    @Override
    public void extent(Partition partition, Consumer<Result<Extent>> then) {
        outer.extent(partition, passing(then));
    }

    @Override
    public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        outer.estimateExtent(partition, passing(then));
    }

    @Override
    public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        outer.findStableEnd(partition, passing(then));
    }

    @Override
    public void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then) {
        outer.isPlainRecord(partition, offset, passing(then));
    }

    @Override
    public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        outer.findFirstSince(partition, millis, passing(then));
    }

    @Override
    public void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then) {
        outer.trim(partition, offset, passing(then));
    }

    @Override
    public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
        outer.describeTopic(topic, passing(then));
    }

    @Override
    public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        outer.checkSettings(topic, use, passing(then));
    }

    @Override
    public void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        outer.guardOutput(topic, mayChange, passing(then));
    }

    @Override
    public void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        outer.checkFutureStamps(topic, mostAhead, passing(then));
    }

    @Override
    public void findCompactionLag(String topic, Consumer<Result<Long>> then) {
        outer.findCompactionLag(topic, passing(then));
    }

    @Override
    public void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        outer.findTombstoneRetention(topic, passing(then));
    }

    @Override
    public void findStampLimit(String topic, Consumer<Result<Long>> then) {
        outer.findStampLimit(topic, passing(then));
    }

    @Override
    public void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        outer.estimateEnd(partition, passing(then));
    }

    @Override
    public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        outer.isAnnounced(partition, passing(then));
    }

    @Override
    public void exists(Partition partition, Consumer<Result<Boolean>> then) {
        outer.exists(partition, passing(then));
    }

    @Override
    public void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then) {
        outer.growTopic(topic, partitions, passing(then));
    }

    @Override
    public void newProducerId(Consumer<Result<Long>> then) {
        outer.newProducerId(passing(then));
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
        outer.publish(partition, producerId, firstSequence, count, records, compression, stampMillis, passing(then));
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
        outer.publish(
                partition, producerId, firstSequence, count, records, compression, stampMillis, binding, passing(then));
    }

    @Override
    public int tightBytes(int count, byte[] records) {
        return outer.tightBytes(count, records);
    }

    @Override
    public void traceProducer(
            Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
        outer.traceProducer(partition, producerId, floor, passing(then));
    }

    @Override
    public void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
        outer.fenceProducer(partition, producerId, sequence, passing(then));
    }

    @Override
    public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
        outer.recheck(partition, offset, lastBatch, passing(then));
    }

    @Override
    public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
        outer.findBatchOf(receipt, passing(then));
    }

    @Override
    public long unseenRestarts() {
        return outer.unseenRestarts();
    }

    @Override
    public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
        outer.hasLost(receipt, passing(then));
    }

    @Override
    public void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
        outer.findRepeats(copy, from, passing(then));
    }

    @Override
    public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
        outer.estimateEnds(topic, partitions, passing(then));
    }

    @Override
    public void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
        outer.maxMessageBytes(topic, passing(then));
    }
}
