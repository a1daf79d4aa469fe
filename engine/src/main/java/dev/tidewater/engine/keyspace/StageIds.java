package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One stage's row of the {@link PartitionIds}. An index is a partition's number in Kafka.
 *
 * @param firstPartition the first of the consecutive ids of the partitions that the job was created with
 * @param partitions appended ones included
 * @param appendedIds those of the partitions that follow, ascending
 */
public record StageIds(
        @Field(3) int firstPartition,
        @Field(4) int partitions,
        @Field(210) List<Integer> appendedIds) {
    public int idOf(int index) {
        int original = originalPartitions();
        return index < original ? firstPartition + index : appendedIds.get(index - original);
    }

    /** Returns -1 for an id of another stage. */
    public int indexOf(int id) {
        int original = originalPartitions();
        if (id >= firstPartition && id < firstPartition + original) {
            return id - firstPartition;
        }
        int appended = Collections.binarySearch(appendedIds, id);
        return appended < 0 ? -1 : original + appended;
    }

    /** In the order of their indexes. */
    public IntStream all() {
        return IntStream.range(0, partitions).map(this::idOf);
    }

    int originalPartitions() {
        return partitions - appendedIds.size();
    }
}
