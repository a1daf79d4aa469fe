package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.worker.broadcast.Row.Identity;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A broadcast table by its keys' {@linkplain Identity identities}. What it holds follows from the topic's records alone, and not from
 * when they were read, so a worker that has followed the topic agrees with one that has just loaded it.
 *
 * <p>The topic's history may not fit in memory although its rows do. The index then narrows the hashes that it takes, and asks for
 * another <em>pass</em> over the topic for the rest. A key is <em>settled</em> once its pass has reached a confirmed end.
 */
final class RowIndex<K, V> {
    private static final int FORGOTTEN_BUCKETS = 1 << 16;
    private static final int MAX_KEYS_RETRIED = 16;

    /** What became of a record. After any but the first, the index is of no more use. */
    enum Intake {
        TAKEN,
        /** The answer depends on records that it has no room for, but a new index would find it. */
        NEEDS_RELOAD,
        TOO_LARGE
    }

    private boolean hasOnePartition;
    private final long mostHeldBytes;
    private final Map<Identity, KeyRecords<K, V>> byKey = new LinkedHashMap<>();
    private final Map<Identity, Row<K, V>> obstacles = new LinkedHashMap<>();
    private final Map<Identity, Row<K, V>> unknownSchemas = new LinkedHashMap<>();
    private final LingeringRows<K, V> lingering = new LingeringRows<>();

    /** By hash, the latest timestamp of a deletion that it has forgotten. It is empty until there is one. */
    private long[] forgottenMillis = new long[0];

    private int settledBelow;
    private int takenBelow = Keys.HASH_LIMIT;
    private long heldBytes;
    private long rowBytes;
    private int rowCount;
    private long changes;

    RowIndex(int partitions, long mostHeldBytes) {
        this.hasOnePartition = partitions == 1;
        this.mostHeldBytes = mostHeldBytes;
    }

    /** @param isRepeat whether an earlier pass has come by this record */
    Intake apply(Row<K, V> row, boolean isRepeat) {
        int hash = hashOf(row);
        if (hash >= takenBelow || (hash < settledBelow && isRepeat)) {
            return Intake.TAKEN;
        }
        if (hash < settledBelow
                && forgottenMillis.length > 0
                && row.timestampMillis <= forgottenMillis[hash % FORGOTTEN_BUCKETS]) {
            return Intake.NEEDS_RELOAD;
        }
        lingering.onRecord(row);
        KeyRecords<K, V> before = byKey.get(row.identity());
        if (before != null) {
            remove(before);
        }
        add(before == null ? KeyRecords.of(row) : before.with(row));
        changes++;
        return heldBytes > mostHeldBytes ? makeRoom() : Intake.TAKEN;
    }

    /** Says that every partition has been read to a confirmed end. Returns false if the topic must be read from its start once more. */
    boolean endPass() {
        settledBelow = takenBelow;
        takenBelow = Keys.HASH_LIMIT;
        return settledBelow == Keys.HASH_LIMIT;
    }

    /** Whether it has had no need to narrow its hashes in this pass. */
    boolean takesEveryKey() {
        return takenBelow == Keys.HASH_LIMIT;
    }

    /** The new partitions have no row that is older than a deletion which it has dropped. */
    void onGrowth() {
        hasOnePartition = false;
    }

    /** It may be a tombstone. */
    Optional<Row<K, V>> find(Identity key) {
        return Optional.ofNullable(byKey.get(key)).map(KeyRecords::latest);
    }

    Optional<Row<K, V>> findIn(int partition, Identity key) {
        return Optional.ofNullable(byKey.get(key)).flatMap(records -> records.lastIn(partition));
    }

    /** As if the topic had no other partition. */
    RowCounter rowsIn(int partition) {
        return RowCounter.of(keys().flatMap(key -> key.lastIn(partition).stream()));
    }

    Stream<KeyRecords<K, V>> keys() {
        return byKey.values().stream();
    }

    Stream<Row<K, V>> rows() {
        return keys().map(KeyRecords::latest).filter(row -> !row.isTombstone());
    }

    /** See {@link KeyRecords#isObstacle}. */
    Optional<Row<K, V>> obstacle() {
        return firstOf(obstacles);
    }

    LingeringRows<K, V> lingering() {
        return lingering;
    }

    /** Whether a new index would know a key that this one could not read. */
    boolean isOutdatedByItsCodec() {
        return Stream.concat(obstacles.values().stream(), unknownSchemas.values().stream())
                .limit(MAX_KEYS_RETRIED)
                .anyMatch(Row::hasBecomeReadable);
    }

    long rowBytes() {
        return rowBytes;
    }

    int rowCount() {
        return rowCount;
    }

    /** Rises whenever the rows may have changed. */
    long changes() {
        return changes;
    }

    /** It frees an eighth at least, so that its scans are rare. */
    private Intake makeRoom() {
        forgetDeletedKeys();
        while (heldBytes > mostHeldBytes - mostHeldBytes / 8) {
            if (takenBelow - settledBelow <= 1) {
                return settledBelow == Keys.HASH_LIMIT ? Intake.NEEDS_RELOAD : Intake.TOO_LARGE;
            }
            takenBelow = settledBelow + (takenBelow - settledBelow) / 2;
            select(key -> hashOf(key.latest()) >= takenBelow).forEach(this::remove);
        }
        return Intake.TAKEN;
    }

    /** Until a key is settled, an older row of it is still to be expected from another partition. */
    private void forgetDeletedKeys() {
        for (KeyRecords<K, V> key : select(each -> each.latest().isTombstone() && !each.isObstacle())) {
            int hash = hashOf(key.latest());
            if (hasOnePartition) {
                forget(key);
            } else if (hash < settledBelow) {
                forget(key);
                noteForgotten(hash % FORGOTTEN_BUCKETS, key.latest().timestampMillis);
            }
        }
    }

    private void forget(KeyRecords<K, V> key) {
        lingering.onForgetting(key.latest().identity());
        remove(key);
    }

    private void noteForgotten(int bucket, long millis) {
        if (forgottenMillis.length == 0) {
            forgottenMillis = new long[FORGOTTEN_BUCKETS];
            Arrays.fill(forgottenMillis, Long.MIN_VALUE);
        }
        forgottenMillis[bucket] = Math.max(forgottenMillis[bucket], millis);
    }

    private void add(KeyRecords<K, V> key) {
        Row<K, V> latest = key.latest();
        Identity identity = latest.identity();
        Optional<Row<K, V>> lingeringRow = key.lingeringRow();
        boolean hasUnknownSchema = latest.unknownKeySchema().isPresent();
        if (hasOnePartition && latest.isTombstone() && lingeringRow.isEmpty() && !hasUnknownSchema) {
            return;
        }
        byKey.put(identity, key);
        lingeringRow.ifPresent(lingering::add);
        if (key.isObstacle()) {
            obstacles.put(identity, latest);
        } else if (hasUnknownSchema) {
            unknownSchemas.put(identity, latest);
        }
        count(key, 1);
    }

    private void remove(KeyRecords<K, V> key) {
        Identity identity = key.latest().identity();
        byKey.remove(identity);
        obstacles.remove(identity);
        unknownSchemas.remove(identity);
        lingering.remove(identity);
        count(key, -1);
    }

    private void count(KeyRecords<K, V> key, int sign) {
        heldBytes += sign * key.heldBytes();
        rowBytes += sign * key.rowBytes();
        rowCount += key.latest().isTombstone() ? 0 : sign;
    }

    private List<KeyRecords<K, V>> select(Predicate<KeyRecords<K, V>> test) {
        return byKey.values().stream().filter(test).toList();
    }

    private Optional<Row<K, V>> firstOf(Map<Identity, Row<K, V>> rows) {
        return rows.isEmpty()
                ? Optional.empty()
                : Optional.of(rows.values().iterator().next());
    }

    private static int hashOf(Row<?, ?> row) {
        return row.identity().hashCode();
    }
}
