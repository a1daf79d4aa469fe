package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.worker.broadcast.Row.Identity;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** For each key that has one, its {@linkplain KeyRecords#lingeringRow lingering row}. It outlasts the index's memory of the key. */
final class LingeringRows<K, V> {
    private static final long MAX_FORGOTTEN_BYTES = 4 << 20;

    private final Map<Identity, Row<K, V>> indexed = new LinkedHashMap<>();
    private final Map<Identity, Row<K, V>> forgotten = new LinkedHashMap<>();
    private long forgottenBytes;
    private int mostAtOnce;

    void add(Row<K, V> row) {
        indexed.put(row.identity(), row);
        mostAtOnce = Math.max(mostAtOnce, count());
    }

    void remove(Identity key) {
        indexed.remove(key);
    }

    /** Comes before the index removes a key for want of room. */
    void onForgetting(Identity key) {
        Row<K, V> row = indexed.get(key);
        if (row != null && forgottenBytes < MAX_FORGOTTEN_BYTES) {
            Row<K, V> slim = row.withoutValue();
            forgotten.put(key, slim);
            forgottenBytes += slim.bytes();
        }
    }

    void onRecord(Row<K, V> next) {
        Row<K, V> row = forgotten.isEmpty() ? null : forgotten.get(next.identity());
        if (row != null && (!next.isTombstone() || next.isCompactedWith(row))) {
            forgotten.remove(next.identity());
            forgottenBytes -= row.bytes();
        }
    }

    Stream<Row<K, V>> rows() {
        return Stream.concat(forgotten.values().stream(), indexed.values().stream());
    }

    int count() {
        return indexed.size() + forgotten.size();
    }

    int mostAtOnce() {
        return mostAtOnce;
    }
}
