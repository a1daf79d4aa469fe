package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.engine.port.Records;
import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Each key's latest record in one partition of a broadcast table. */
final class LatestRecords<K, V> {
    /** About what a row's objects take, apart from its bytes. */
    private static final int BYTES_PER_ROW = 256;

    /** A record, with what it decodes to once some call has asked. */
    static final class Row<K, V> {
        final byte[] keyBytes;
        final long timestampMillis;
        final long offset;
        private final byte @Nullable [] valueBytes;
        private @Nullable K key;
        private byte @Nullable [] lookupBytes;
        private @Nullable V value;

        Row(byte[] keyBytes, byte @Nullable [] valueBytes, long timestampMillis, long offset) {
            this.keyBytes = keyBytes;
            this.valueBytes = valueBytes;
            this.timestampMillis = timestampMillis;
            this.offset = offset;
        }

        Row<K, V> asTombstone() {
            return new Row<>(keyBytes, null, timestampMillis, offset);
        }

        boolean isTombstone() {
            return valueBytes == null;
        }

        K key(BroadcastTable<K, V> table) {
            if (key == null) {
                key = table.keyCodec().decodeInput(keyBytes, 0, keyBytes.length);
            }
            return key;
        }

        /** A sender may write a key otherwise than the job's codec does. */
        byte[] lookupBytes(BroadcastTable<K, V> table) {
            if (lookupBytes == null) {
                lookupBytes = table.keyCodec().encode(key(table));
            }
            return lookupBytes;
        }

        Optional<V> value(BroadcastTable<K, V> table) {
            if (value == null && valueBytes != null) {
                value = table.valueCodec().decodeInput(valueBytes, 0, valueBytes.length);
            }
            return Optional.ofNullable(value);
        }

        long bytes() {
            return (long) BYTES_PER_ROW + keyBytes.length + (valueBytes == null ? 0 : valueBytes.length);
        }
    }

    private final NavigableMap<byte[], Row<K, V>> byKey = new TreeMap<>(Arrays::compareUnsigned);
    private final boolean keepsTombstones;
    private long bytes;

    /** @param keepsTombstones whether another partition may have an older row of the same key */
    LatestRecords(boolean keepsTombstones) {
        this.keepsTombstones = keepsTombstones;
    }

    /** @param index of a record that has a key */
    Row<K, V> apply(Records records, int index) {
        byte[] key = copy(records, records.keyStarts()[index], records.keyLengths()[index]);
        int length = records.valueLengths()[index];
        byte[] value = length < 0 ? null : copy(records, records.valueStarts()[index], length);
        Row<K, V> row = new Row<>(key, value, records.timestamps()[index], records.offsets()[index]);
        boolean isKept = keepsTombstones || !row.isTombstone();
        Row<K, V> replaced = isKept ? byKey.put(key, row) : byKey.remove(key);
        bytes += (isKept ? row.bytes() : 0) - (replaced == null ? 0 : replaced.bytes());
        return row;
    }

    Optional<Row<K, V>> find(byte[] key) {
        return Optional.ofNullable(byKey.get(key));
    }

    Collection<Row<K, V>> rows() {
        return byKey.values();
    }

    long bytes() {
        return bytes;
    }

    private static byte[] copy(Records records, int start, int length) {
        return Arrays.copyOfRange(records.data(), start, start + length);
    }
}
