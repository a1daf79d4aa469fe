package dev.tidewater.engine.worker.broadcast;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What compaction would leave of one key: its latest record for each partition and each way in which senders have written it.
 *
 * @param records in the order in which they were read
 * @param latest the one that counts. Within a partition the offset decides, and between partitions the timestamp
 * @param hasHadRow whether any record so far was no tombstone
 */
record KeyRecords<K, V>(List<Row<K, V>> records, Row<K, V> latest, boolean hasHadRow) {
    static final Comparator<Row<?, ?>> BETWEEN_PARTITIONS =
            Comparator.<Row<?, ?>>comparingLong(row -> row.timestampMillis).thenComparingInt(row -> row.partition);

    static <K, V> KeyRecords<K, V> of(Row<K, V> first) {
        return new KeyRecords<>(List.of(first), first, !first.isTombstone());
    }

    KeyRecords<K, V> with(Row<K, V> next) {
        List<Row<K, V>> kept = new ArrayList<>(records);
        kept.removeIf(next::isCompactedWith);
        kept.add(next);
        Row<K, V> winner = next;
        BitSet partitionsSeen = new BitSet();
        for (Row<K, V> row : kept.reversed()) {
            if (!partitionsSeen.get(row.partition) && BETWEEN_PARTITIONS.compare(row, winner) > 0) {
                winner = row;
            }
            partitionsSeen.set(row.partition);
        }
        return new KeyRecords<>(List.copyOf(kept), winner, hasHadRow || !next.isTombstone());
    }

    /**
     * Whether no lookup can be trusted, since this key cannot be read and so may be any. A tombstone is the way to be rid of such a row.
     * But one with an unknown schema, and no row of its own, may be meant for a row that has an older schema.
     */
    boolean isObstacle() {
        return !latest.identity().isDecoded()
                && (!latest.isTombstone()
                        || (!hasHadRow && latest.unknownKeySchema().isPresent()));
    }

    /** A deleted row that compaction will keep for longer than its tombstone. Of several, it is the one that would then count. */
    Optional<Row<K, V>> lingeringRow() {
        return latest.isTombstone()
                ? records.stream()
                        .filter(row -> !row.isTombstone())
                        .map(KeyRecords::of)
                        .reduce((some, next) -> some.with(next.latest))
                        .map(KeyRecords::latest)
                : Optional.empty();
    }

    Optional<Row<K, V>> lastIn(int partition) {
        for (int i = records.size() - 1; i >= 0; i--) {
            if (records.get(i).partition == partition) {
                return Optional.of(records.get(i));
            }
        }
        return Optional.empty();
    }

    long rowBytes() {
        return latest.isTombstone() ? 0 : latest.bytes();
    }

    long heldBytes() {
        return records.stream().mapToLong(Row::bytes).sum();
    }
}
