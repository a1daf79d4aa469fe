package dev.tidewater.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A sorted map. Only the entries that are touched are loaded, journaled or fetched. */
public interface MapState<K, V> {
    @Nullable
    V get(K key);

    default V getOrDefault(K key, V absent) {
        V value = get(key);
        return value == null ? absent : value;
    }

    void put(K key, V value);

    void remove(K key);

    /** Every entry in order, as of this call. */
    List<Map.Entry<K, V>> entries();

    /** The entries from one key up to but not including another, in order, as of this call. */
    List<Map.Entry<K, V>> entries(K from, K until);

    void clear();
}
