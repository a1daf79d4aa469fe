package dev.tidewater.engine.worker.broadcast;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The decoded values of the replaced rows that calls last asked for, so that a backlog does not decode a row for each event. */
final class ReplacedValues<K, V> {
    private static final long SPARE_BYTES = 1 << 20;

    private final SequencedMap<Row<K, V>, Optional<V>> values = new LinkedHashMap<>();
    private long rowBytes;

    /** @param tableBytes what the present rows take. It keeps the values of little more than that */
    Optional<V> valueOf(Row<K, V> row, long tableBytes) {
        Optional<V> value = values.get(row);
        if (value == null) {
            value = row.value();
            rowBytes += row.bytes();
        }
        values.putLast(row, value);
        while (values.size() > 1 && rowBytes > tableBytes + SPARE_BYTES) {
            rowBytes -= values.pollFirstEntry().getKey().bytes();
        }
        return value;
    }
}
