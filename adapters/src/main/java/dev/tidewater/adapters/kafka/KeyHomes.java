package dev.tidewater.adapters.kafka;

import java.util.List;

/**
 * The partitions that one key has had since a savepoint, oldest first.
 *
 * @param isComplete if not, the key may have had any others between the first and the last
 */
record KeyHomes(List<Integer> partitions, boolean isComplete) {
    /** Lower for a partition that became the key's earlier. One that is not listed comes just after the first. */
    int ageOf(int partition) {
        return partitions.contains(partition) ? 2 * partitions.indexOf(partition) : 1;
    }

    /** Whether the key is listed as leaving one partition for good before it first came to the other. */
    boolean precedes(int earlier, int later) {
        return partitions.contains(earlier) && partitions.lastIndexOf(earlier) < partitions.indexOf(later);
    }
}
