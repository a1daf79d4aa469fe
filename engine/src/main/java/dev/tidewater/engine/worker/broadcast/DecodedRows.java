package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.engine.worker.broadcast.LatestRecords.Row;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A broadcast table by its decoded keys. The job's codecs run only within the job's calls: a key's when a call first finds its record,
 * and a value's when that is asked for.
 */
final class DecodedRows<K, V> {
    /** Beyond this it forgets the changes and begins again, so a table that no call looks at takes no more memory. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private final BroadcastTable<K, V> table;
    private final List<LatestRecords<K, V>> partitions;
    private final Map<ByteBuffer, Row<K, V>> byKey = new HashMap<>();
    private final Deque<Row<K, V>> pending = new ArrayDeque<>();
    private long pendingBytes;
    private boolean isIndexed;
    private @Nullable List<Map.Entry<K, V>> entries;

    DecodedRows(BroadcastTable<K, V> table, List<LatestRecords<K, V>> partitions) {
        this.table = table;
        this.partitions = partitions;
    }

    /** Is told of each record that a partition has taken. */
    void onChanged(Row<K, V> row) {
        if (isIndexed) {
            pending.add(row);
            pendingBytes += row.bytes();
            isIndexed = pendingBytes <= MAX_PENDING_BYTES;
        }
    }

    BroadcastTable.Rows<K, V> forCall(Consumer<RuntimeException> onRefusal) {
        catchUp(onRefusal);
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

    /** If a key cannot be read, the next call begins again, since a tombstone may have come for it. */
    private void catchUp(Consumer<RuntimeException> onRefusal) {
        if (isIndexed && pending.isEmpty()) {
            return;
        }
        boolean wasIndexed = isIndexed;
        isIndexed = false;
        entries = null;
        if (wasIndexed) {
            pending.forEach(row -> index(row, onRefusal));
        } else {
            byKey.clear();
            partitions.forEach(partition -> partition.rows().forEach(row -> index(row, onRefusal)));
        }
        pending.clear();
        pendingBytes = 0;
        isIndexed = true;
    }

    /** If a key is in several partitions, as after the topic has grown, its record with the latest timestamp counts. */
    private void index(Row<K, V> changed, Consumer<RuntimeException> onRefusal) {
        Row<K, V> latest = partitions.stream()
                .flatMap(partition -> partition.find(changed.keyBytes).stream())
                .reduce(DecodedRows::later)
                .orElseGet(changed::asTombstone);
        lookupBytesOf(latest, onRefusal)
                .ifPresent(key -> byKey.compute(ByteBuffer.wrap(key), (_, known) -> {
                    // Two senders may write one key in different bytes.
                    Row<K, V> row = known != null && !Arrays.equals(known.keyBytes, latest.keyBytes)
                            ? later(known, latest)
                            : latest;
                    return row.isTombstone() && partitions.size() == 1 ? null : row;
                }));
    }

    private static <K, V> Row<K, V> later(Row<K, V> one, Row<K, V> other) {
        return one.timestampMillis > other.timestampMillis ? one : other;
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
