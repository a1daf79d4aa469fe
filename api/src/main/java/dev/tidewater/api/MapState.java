package dev.tidewater.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map that is sorted by the bytes of its encoded keys. Only the entries that are touched are loaded, journaled or fetched, so it
 * may be far larger than memory.
 */
public interface MapState<K, V> {
    /** A copy of the key's value, or null if it has none. */
    @Nullable
    V get(K key);

    default V getOrDefault(K key, V absent) {
        V value = get(key);
        return value == null ? absent : value;
    }

    /** Sets a key's value, without reading the old one. */
    void put(K key, V value);

    /** Does nothing if there is no such key. */
    void remove(K key);

    /** Walks lazily over the entries from one key up to but not including another. A null bound is the map's own end. */
    Scan<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K until);

    /** Walks lazily over every entry. */
    default Scan<Map.Entry<K, V>> scan() {
        return scan(null, null);
    }

    /** Every entry in order, as of this call. If they would take over 128 MiB the call fails; use {@link #scan()} then. */
    default List<Map.Entry<K, V>> entries() {
        return scan().stream().toList();
    }

    /** The entries from one key up to but not including another, with the same limit as {@link #entries()}. */
    default List<Map.Entry<K, V>> entries(K from, K until) {
        return scan(from, until).stream().toList();
    }

    /**
     * Removes the entries from one key up to but not including another, without reading them. A null bound is the map's own end.
     * It is one small write however many there are.
     */
    void removeRange(@Nullable K from, @Nullable K until);

    /** Removes every entry, as {@link #removeRange} does. */
    default void clear() {
        removeRange(null, null);
    }
}
