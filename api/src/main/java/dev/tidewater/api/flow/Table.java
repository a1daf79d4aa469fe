package dev.tidewater.api.flow;

import java.util.Optional;

/** Each key's latest value, for {@link KeyedFlow#join} and {@link KeyedFlow#joinAsOf}. Each join keeps its own copy. */
public final class Table<K, V> {
    private final KeyedFlow<K, Optional<V>> changes;

    Table(KeyedFlow<K, Optional<V>> changes) {
        this.changes = changes;
    }

    /** The updates one by one. A deletion is empty. */
    public KeyedFlow<K, Optional<V>> changes() {
        return changes;
    }
}
