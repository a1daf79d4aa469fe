package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.engine.worker.broadcast.LatestRecords.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A broadcast table at one moment. It never changes, so a call that is parked can go on with it. The job's codecs run only within the
 * job's calls: those of the keys when it is made, and a value's when that is asked for.
 */
final class DecodedRows<K, V> {
    private final BroadcastTable<K, V> table;
    private final Map<ByteBuffer, Row<K, V>> byKey = new HashMap<>();
    private @Nullable List<Map.Entry<K, V>> entries;

    /** If a key is in several partitions, as after the topic has grown, its record with the latest timestamp counts. */
    DecodedRows(
            BroadcastTable<K, V> table, List<LatestRecords<K, V>> partitions, Consumer<RuntimeException> onRefusal) {
        this.table = table;
        for (LatestRecords<K, V> partition : partitions) {
            for (Row<K, V> row : partition.rows()) {
                lookupBytesOf(row, onRefusal)
                        .ifPresent(key -> byKey.merge(
                                ByteBuffer.wrap(key),
                                row,
                                (one, other) -> one.timestampMillis > other.timestampMillis ? one : other));
            }
        }
    }

    BroadcastTable.Rows<K, V> forCall(Consumer<RuntimeException> onRefusal) {
        return new BroadcastTable.Rows<>() {
            @Override
            public Optional<V> get(K key) {
                Row<K, V> row = byKey.get(ByteBuffer.wrap(table.keyCodec().encode(key)));
                return row == null ? Optional.empty() : decoding(row, () -> row.value(table), onRefusal);
            }

            @Override
            public List<Map.Entry<K, V>> entries() {
                if (entries == null) {
                    entries = byKey.values().stream()
                            .filter(row -> !row.isTombstone())
                            .sorted((one, other) ->
                                    Arrays.compareUnsigned(one.lookupBytes(table), other.lookupBytes(table)))
                            .map(row -> Map.entry(
                                    row.key(table),
                                    decoding(row, () -> row.value(table), onRefusal)
                                            .orElseThrow()))
                            .toList();
                }
                return entries;
            }
        };
    }

    /** A tombstone is the way to be rid of a key that cannot be read, so it must not be refused itself. */
    private Optional<byte[]> lookupBytesOf(Row<K, V> row, Consumer<RuntimeException> onRefusal) {
        if (!row.isTombstone()) {
            return Optional.of(decoding(row, () -> row.lookupBytes(table), onRefusal));
        }
        try {
            return Optional.of(row.lookupBytes(table));
        } catch (BadRecordException _) {
            return Optional.empty();
        }
    }

    private <T> T decoding(Row<K, V> row, Supplier<T> decode, Consumer<RuntimeException> onRefusal) {
        try {
            return decode.get();
        } catch (RuntimeException e) {
            RuntimeException refusal = new IllegalStateException(
                    "the row at offset " + row.offset + " of the broadcast table " + table.topic() + " cannot be read ("
                            + e.getMessage() + "); send a sound row or a tombstone for its key",
                    e);
            onRefusal.accept(refusal);
            throw refusal;
        }
    }
}
