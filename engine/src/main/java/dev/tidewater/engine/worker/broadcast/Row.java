package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One record of a broadcast table. Its key is decoded when it is read, and its value when a call first asks for that. */
final class Row<K, V> {
    /** About what a row's objects take, apart from its bytes. */
    private static final int BYTES_PER_ROW = 256;

    private static final int MAX_BYTES_SHOWN = 512;

    /** A key in its canonical form, however the sender wrote it. A key that cannot be decoded has only the sender's bytes. */
    static final class Identity implements Comparable<Identity> {
        private final byte[] bytes;
        private final boolean isDecoded;

        private Identity(byte[] bytes, boolean isDecoded) {
            this.bytes = bytes;
            this.isDecoded = isDecoded;
        }

        static <K> Identity of(BroadcastTable<K, ?> table, K key) {
            return new Identity(table.keyCodec().canonical().encode(key), true);
        }

        boolean isDecoded() {
            return isDecoded;
        }

        @Override
        public int compareTo(Identity other) {
            return isDecoded == other.isDecoded
                    ? Arrays.compareUnsigned(bytes, other.bytes)
                    : Boolean.compare(isDecoded, other.isDecoded);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Identity that && compareTo(that) == 0;
        }

        /** It is below {@link Keys#HASH_LIMIT}. */
        @Override
        public int hashCode() {
            return Keys.hash(bytes);
        }
    }

    final int partition;
    final long offset;
    final long timestampMillis;

    /** Its timestamp, or that of the first of the records which it only repeats. */
    long sameSinceMillis;

    /** The same for its offset. */
    long sameSinceOffset;

    private final BroadcastTable<K, V> table;
    private final byte[] keyBytes;
    private final byte @Nullable [] valueBytes;
    private final boolean isOversized;
    private final Identity identity;
    private @Nullable K key;

    /** What it is listed by, if that is not its identity. No job's listing changes with its spelling, then. */
    private byte @Nullable [] keyAsGiven;

    private @Nullable Throwable keyFailure;
    private @Nullable V value;
    private boolean isReplaced;

    /** @param index of a record that has a whole key */
    Row(BroadcastTable<K, V> table, int partition, Records records, int index) {
        int length = records.valueLengths()[index];
        this.table = table;
        this.partition = partition;
        this.offset = records.offsets()[index];
        this.timestampMillis = records.timestamps()[index];
        this.sameSinceMillis = timestampMillis;
        this.sameSinceOffset = offset;
        this.keyBytes = copy(records, records.keyStarts()[index], records.keyLengths()[index]);
        this.valueBytes = length < 0 ? null : copy(records, records.valueStarts()[index], length);
        this.isOversized = records.isOversized(index);
        this.identity = identify();
    }

    private Row(Row<K, V> original, byte[] keyBytes, byte @Nullable [] valueBytes) {
        this.table = original.table;
        this.partition = original.partition;
        this.offset = original.offset;
        this.timestampMillis = original.timestampMillis;
        this.sameSinceMillis = timestampMillis;
        this.sameSinceOffset = offset;
        this.keyBytes = keyBytes;
        this.valueBytes = valueBytes;
        this.isOversized = false;
        this.identity = original.identity;
    }

    /** It serves only to name this record. */
    Row<K, V> withoutValue() {
        return new Row<>(this, keyBytes, new byte[0]);
    }

    /** Stands for a tombstone with other bytes that Kafka has removed. */
    Row<K, V> lostTombstone() {
        return new Row<>(this, Arrays.copyOf(keyBytes, keyBytes.length + 1), null);
    }

    BroadcastPast.Place place() {
        return new BroadcastPast.Place(partition, offset);
    }

    /** Without those whose keys cannot be read. */
    static <K, V> List<Row<K, V>> inKeyOrder(Stream<Row<K, V>> rows) {
        return rows.filter(row -> row.identity.isDecoded())
                .sorted(Comparator.comparing(Row::identity))
                .toList();
    }

    Identity identity() {
        return identity;
    }

    byte[] listedKey() {
        return keyAsGiven == null ? identity.bytes : keyAsGiven;
    }

    boolean isTombstone() {
        return valueBytes == null;
    }

    /** Whether Kafka's compaction takes the two for records of one key. */
    boolean isCompactedWith(Row<K, V> other) {
        return partition == other.partition && Arrays.equals(keyBytes, other.keyBytes);
    }

    /** Whether a call could not tell the two apart. */
    boolean readsAs(Row<K, V> other) {
        return identity.equals(other.identity) && Arrays.equals(valueBytes, other.valueBytes);
    }

    /** Tells it of its key's record just before it. */
    void onFollowing(Row<K, V> replaced) {
        if (readsAs(replaced)) {
            sameSinceMillis = Math.min(timestampMillis, replaced.sameSinceMillis);
            sameSinceOffset = replaced.sameSinceOffset;
        }
    }

    int partitionBy(Partitioner partitioner, int partitions) {
        return Keys.partition(partitioner, keyBytes, 0, keyBytes.length, partitions);
    }

    K key() {
        return Objects.requireNonNull(key);
    }

    Optional<Throwable> keyFailure() {
        return Optional.ofNullable(keyFailure);
    }

    Optional<UnknownSchemaException> unknownKeySchema() {
        return keyFailure instanceof UnknownSchemaException unknown ? Optional.of(unknown) : Optional.empty();
    }

    /** It keeps no decoded value, and leaves any other failure to the calls that look the row up. */
    Optional<UnknownSchemaException> unknownValueSchema() {
        try {
            if (valueBytes != null && !isOversized) {
                var _ = table.valueCodec().decodeInput(valueBytes, 0, valueBytes.length);
            }
            return Optional.empty();
        } catch (Throwable e) {
            return JobFailure.of(e) instanceof UnknownSchemaException unknown ? Optional.of(unknown) : Optional.empty();
        }
    }

    /** For a key that could not be decoded: whether the codec has learnt to since. */
    boolean hasBecomeReadable() {
        try {
            var _ = Identity.of(table, decodeKey());
            return true;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return false;
        }
    }

    Optional<V> value() {
        if (isOversized) {
            throw new BadRecordException("it is too large");
        }
        if (value != null || valueBytes == null) {
            return Optional.ofNullable(value);
        }
        V decoded = table.valueCodec().decodeInput(valueBytes, 0, valueBytes.length);
        value = isReplaced ? null : decoded;
        return Optional.ofNullable(decoded);
    }

    /** From now on it keeps no decoded value, which can take many times its {@link #bytes}. */
    void onReplaced() {
        isReplaced = true;
        value = null;
    }

    boolean isReplaced() {
        return isReplaced;
    }

    long bytes() {
        return (long) BYTES_PER_ROW + keyBytes.length + (valueBytes == null ? 0 : valueBytes.length);
    }

    /** What a sender needs to replace this very record. */
    String address() {
        return "partition " + partition + ", key bytes "
                + HexFormat.of().formatHex(keyBytes, 0, Math.min(keyBytes.length, MAX_BYTES_SHOWN))
                + (keyBytes.length > MAX_BYTES_SHOWN ? "..." : "");
    }

    @Override
    public String toString() {
        return "the %s at offset %d of the broadcast table %s"
                .formatted(isTombstone() ? "tombstone" : "row", offset, table.topic());
    }

    private Identity identify() {
        try {
            key = decodeKey();
            Identity found = Identity.of(table, key);
            byte[] asGiven =
                    KeySpelling.mattersTo(table.keyCodec()) ? table.keyCodec().encode(key) : found.bytes;
            keyAsGiven = Arrays.equals(asGiven, found.bytes) ? null : asGiven;
            return found;
        } catch (Throwable e) {
            keyFailure = JobFailure.of(e);
            return new Identity(keyBytes, false);
        }
    }

    private K decodeKey() {
        return table.keyCodec().decodeInput(keyBytes, 0, keyBytes.length);
    }

    private static byte[] copy(Records records, int start, int length) {
        return Arrays.copyOfRange(records.data(), start, start + length);
    }
}
