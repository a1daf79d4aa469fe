package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Where a topic's partitions ended just before it grew. Kafka does not record that, so the leader does. A range that keeps up has gone by
 * the times of these records when it meets the {@link Growth}, and so a range that is behind must too.
 *
 * @param ends by partition. The brokers denied afterwards that the topic had more partitions than these
 */
public record GrowthCut(@Field(1) List<Long> ends) {
    /** No leader was watching when the topic grew. Every range is past it. */
    public static final GrowthCut UNSEEN = new GrowthCut(List.of());

    /** How many the topic had. */
    public int partitions() {
        return ends.size();
    }

    public long endOf(int partition) {
        return partition < ends.size() ? ends.get(partition) : 0;
    }

    /** Each end came before a denial, so the later of two is still before the growth. Both must be of the same number of partitions. */
    public GrowthCut orLater(GrowthCut other) {
        return new GrowthCut(IntStream.range(0, ends.size())
                .mapToObj(each -> Math.max(endOf(each), other.endOf(each)))
                .toList());
    }

    /** With the end of one partition changed. */
    public GrowthCut withEndOf(int partition, LongUnaryOperator change) {
        return new GrowthCut(IntStream.range(0, ends.size())
                .mapToObj(each -> each == partition ? change.applyAsLong(ends.get(each)) : endOf(each))
                .toList());
    }
}
