package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Partitioner;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds rows that a growth has left in their keys' old partitions, and whose tombstones Kafka may have removed from the new ones. A table
 * names no partitioner, so a row is in doubt only if no partitioner that fits the whole topic clears the table.
 *
 * @param hasGaps whether a partition had lost records when this worker read it
 */
record StrandedRows<K, V>(RowIndex<K, V> index, int partitions, IntPredicate hasGaps) {
    Optional<String> objection() {
        if (partitions == 1 || IntStream.range(0, partitions).noneMatch(hasGaps)) {
            return Optional.empty();
        }
        List<Optional<String>> doubts = Partitioner.known().stream()
                .filter(this::fits)
                .map(this::doubtBy)
                .toList();
        return doubts.isEmpty() || doubts.contains(Optional.<String>empty()) ? Optional.empty() : doubts.getFirst();
    }

    private boolean fits(Partitioner partitioner) {
        return index.keys()
                .flatMap(key -> key.records().stream())
                .allMatch(row -> IntStream.rangeClosed(row.partition + 1, partitions)
                        .anyMatch(count -> row.partitionBy(partitioner, count) == row.partition));
    }

    private Optional<String> doubtBy(Partitioner partitioner) {
        long grownByMillis = grownByMillis();
        return index.keys()
                .filter(key -> key.latest().timestampMillis <= grownByMillis)
                .filter(key -> isInDoubt(key, key.latest().partitionBy(partitioner, partitions)))
                .findFirst()
                .map(KeyRecords::latest)
                .map(row -> ("%s (%s) is from before its key moved to partition %d, where Kafka may have removed its"
                                + " tombstone. Send every row again, and a tombstone for each deleted key, to the keys' present partitions")
                        .formatted(row, row.address(), row.partitionBy(partitioner, partitions)));
    }

    /** A row that is newer than any record of the last partition was not left behind by a growth, but placed by another sender. */
    private long grownByMillis() {
        return index.keys()
                .flatMap(key -> key.records().stream())
                .filter(row -> row.partition == partitions - 1)
                .mapToLong(row -> row.timestampMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private boolean isInDoubt(KeyRecords<K, V> key, int present) {
        return !key.latest().isTombstone()
                && hasGaps.test(present)
                && key.records().stream().noneMatch(row -> row.partition == present);
    }
}
