package dev.tidewater.engine.keyspace;

import dev.tidewater.api.Partitioner;
import java.util.stream.IntStream;

/** Finds the numbers of partitions that a topic may once have had, from where a key lies. */
public final class EarlierCounts {
    private final int hash;
    private final int partitions;

    /** @param partitions the topic's present number */
    public EarlierCounts(Partitioner partitioner, byte[] key, int partitions) {
        this.hash = Keys.hashBy(partitioner, key, 0, key.length);
        this.partitions = partitions;
    }

    public int presentPartition() {
        return partitionAmong(partitions);
    }

    public int partitionAmong(int count) {
        return Integer.remainderUnsigned(hash, count);
    }

    /** The counts that put the key in a partition, ascending. The present count is one of them for its present partition. */
    public IntStream leadingTo(int partition) {
        return IntStream.rangeClosed(partition + 1, partitions).filter(count -> partitionAmong(count) == partition);
    }

    /** If not, only a producer that uses another partitioner can have put the key there. */
    public boolean canExplain(int partition) {
        return partition == presentPartition() || leadingTo(partition).findAny().isPresent();
    }
}
