package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Kafka as a job that is to end sees it. Some topics stop at given offsets, and have no more partitions than were given. To the rest of the
 * engine they are topics whose senders have fallen silent, so joins, tables, lags and the check for growth need no case of their own.
 */
public final class BoundedLog extends ForwardingLog {
    private static final Duration EMPTY_READ = Duration.ofMillis(1);

    /**
     * @param offsets the first of each partition that is not to be seen
     * @param compactionLagMillis only for a topic whose reader relies on compaction. See {@link HiddenReplacements}
     * @param leaderEpochs of each partition, if they are known. See {@link LostEnd}
     */
    public record End(List<Long> offsets, Optional<Long> compactionLagMillis, List<Integer> leaderEpochs) {}

    private static final End NONE = new End(List.of(), Optional.empty(), List.of());

    private final Log unbounded;
    private final Loop loop;
    private Map<String, End> ends = Map.of();

    public BoundedLog(Log outer, Loop loop) {
        super(outer);
        this.unbounded = outer;
        this.loop = loop;
    }

    public BoundedLog endingAt(Map<String, End> byTopic) {
        ends = byTopic;
        return this;
    }

    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        readBeforeEnd(partition, offset, answer -> super.read(partition, offset, maxBytes, answer), then);
    }

    @Override
    public void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        readBeforeEnd(
                partition,
                offset,
                answer ->
                        super.readOn(partition, offset, leaderEpoch, maxBytes, guardingRows(partition, offset, answer)),
                then);
    }

    private Consumer<Result<Records>> guardingRows(Partition partition, long offset, Consumer<Result<Records>> then) {
        Optional<Long> lagMillis = ends.getOrDefault(partition.topic(), NONE).compactionLagMillis();
        if (lagMillis.isEmpty()) {
            return then;
        }
        return read -> new HiddenReplacements(unbounded, loop, partition, endOf(partition), lagMillis.get())
                .stopAtGap(offset, read, then);
    }

    /** Kafka is not asked at the end, since it would send what follows again in every round. */
    private void readBeforeEnd(
            Partition partition,
            long offset,
            Consumer<Consumer<Result<Records>>> read,
            Consumer<Result<Records>> then) {
        long end = endOf(partition);
        if (end == Long.MAX_VALUE) {
            read.accept(then);
        } else if (offset >= end) {
            loop.schedule(EMPTY_READ, () -> then.accept(Result.ok(Records.none(offset, end))));
        } else {
            LostEnd lostEnd = new LostEnd(unbounded, partition, end, leaderEpochOf(partition));
            read.accept(whole -> lostEnd.stopAtLoss(
                    offset, whole, result -> then.accept(result.map(records -> records.endingAt(end)))));
        }
    }

    @Override
    public void extent(Partition partition, Consumer<Result<Extent>> then) {
        super.extent(partition, boundingExtent(partition, then));
    }

    @Override
    public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        super.estimateExtent(partition, boundingExtent(partition, then));
    }

    @Override
    public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        super.idleExtent(partition, partitions, boundingExtent(partition, then));
    }

    @Override
    public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        super.confirmEnd(partition, result -> then.accept(result.map(boundOf(partition)::applyAsLong)));
    }

    @Override
    public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        super.findStableEnd(partition, result -> then.accept(result.map(boundOf(partition)::applyAsLong)));
    }

    @Override
    public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        LongUnaryOperator bound = boundOf(partition);
        super.confirmPosition(
                partition,
                result -> then.accept(result.map(
                        end -> new Position(end.topicId(), bound.applyAsLong(end.offset()), end.leaderEpoch()))));
    }

    @Override
    public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
        int most = partitionsOf(topic);
        if (most == Integer.MAX_VALUE) {
            super.describeTopic(topic, then);
            return;
        }
        super.describeTopic(
                topic,
                result -> then.accept(result.map(info -> new TopicInfo(info.id(), Math.min(info.partitions(), most)))));
    }

    @Override
    public void exists(Partition partition, Consumer<Result<Boolean>> then) {
        denyOrAsk(partition, then, () -> super.exists(partition, then));
    }

    @Override
    public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        denyOrAsk(partition, then, () -> super.isAnnounced(partition, then));
    }

    private void denyOrAsk(Partition partition, Consumer<Result<Boolean>> then, Runnable ask) {
        if (partition.index() >= partitionsOf(partition.topic())) {
            loop.schedule(0, () -> then.accept(Result.ok(false)));
        } else {
            ask.run();
        }
    }

    private Consumer<Result<Extent>> boundingExtent(Partition partition, Consumer<Result<Extent>> then) {
        LongUnaryOperator bound = boundOf(partition);
        return result -> then.accept(
                result.map(extent -> new Extent(bound.applyAsLong(extent.start()), bound.applyAsLong(extent.end()))));
    }

    private LongUnaryOperator boundOf(Partition partition) {
        long end = endOf(partition);
        return offset -> Math.min(offset, end);
    }

    private long endOf(Partition partition) {
        List<Long> offsets = ends.getOrDefault(partition.topic(), NONE).offsets();
        return partition.index() < offsets.size() ? offsets.get(partition.index()) : Long.MAX_VALUE;
    }

    private int leaderEpochOf(Partition partition) {
        List<Integer> epochs = ends.getOrDefault(partition.topic(), NONE).leaderEpochs();
        return partition.index() < epochs.size() ? epochs.get(partition.index()) : Integer.MAX_VALUE;
    }

    private int partitionsOf(String topic) {
        End end = ends.get(topic);
        return end == null ? Integer.MAX_VALUE : end.offsets().size();
    }
}
