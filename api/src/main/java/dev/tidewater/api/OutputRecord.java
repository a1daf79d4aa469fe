package dev.tidewater.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A result that has headers, or is a tombstone. It has no timestamp, since the engine stamps each record to guard against repeats: see
 * {@link Output#withEventTime}.
 *
 * @param value null in a tombstone
 * @param headers those whose names begin with {@value #RESERVED_PREFIX} are not written. They are the engine's, and describe only the record
 *     that it gave them to
 */
public record OutputRecord<K, V>(K key, @Nullable V value, List<Header> headers) {
    /** How the names of the engine's own headers begin. */
    public static final String RESERVED_PREFIX = "tidewater-";

    public OutputRecord {
        headers = List.copyOf(headers);
    }

    public static <K, V> OutputRecord<K, V> of(K key, V value) {
        Objects.requireNonNull(value, "a record needs a value; to delete its key, use OutputRecord.tombstone(key)");
        return new OutputRecord<>(key, value, List.of());
    }

    /** A record with no value, which deletes its key from a compacted topic. */
    public static <K, V> OutputRecord<K, V> tombstone(K key) {
        return new OutputRecord<>(key, null, List.of());
    }

    /** The same record with one more header. */
    public OutputRecord<K, V> withHeader(String name, String text) {
        return withHeaders(List.of(new Header(name, text)));
    }

    /** The same record with these headers after its own. */
    public OutputRecord<K, V> withHeaders(List<Header> more) {
        List<Header> all = new ArrayList<>(headers);
        all.addAll(more);
        return new OutputRecord<>(key, value, all);
    }

    /** The last header of this name. */
    public Optional<Header> header(String name) {
        return Header.lastOf(headers, name);
    }
}
