package dev.tidewater.api.flow;

import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Each key's latest value, for {@link KeyedFlow#join} and {@link KeyedFlow#joinAsOf}. Each join keeps its own copy. */
public final class Table<K, V> {
    private final KeyedFlow<K, Optional<V>> changes;
    private final KeyedFlow<K, Optional<V>> allChanges;
    private final Timing<V> timing;
    private final Runnable onEveryChangeNeeded;

    /**
     * @param field reads a row's time, if that is one of its fields
     * @param hasTombstones whose time is by another clock than that field
     * @param isHidden whether it was a field until an operator changed the values
     */
    record Timing<V>(@Nullable ToLongFunction<V> field, boolean hasTombstones, boolean isHidden) {}

    Table(
            KeyedFlow<K, Optional<V>> changes,
            KeyedFlow<K, Optional<V>> allChanges,
            Timing<V> timing,
            Runnable onEveryChangeNeeded) {
        this.changes = changes;
        this.allChanges = allChanges;
        this.timing = timing;
        this.onEveryChangeNeeded = onEveryChangeNeeded;
    }

    /** Says that a row's latest value is not enough, so its topic's compaction is a loss. */
    void needEveryChange() {
        onEveryChangeNeeded.run();
    }

    /** With the late ones, each just after the watermark that it met. Without them a row would stay wrong for good. */
    KeyedFlow<K, Optional<V>> allChanges() {
        return allChanges;
    }

    /** Says that an operator takes each change at its own time. */
    void needVersions(String operator) {
        if (allChanges.allowedLatenessMillis() > 0) {
            throw new IllegalArgumentException(
                    "the table of operator " + operator
                            + " has a source with allowingLateness(...); leave that out, since a table's late changes count without it");
        }
        needEveryChange();
        allChanges.readVersions();
    }

    Timing<V> timing() {
        return timing;
    }

    /** The updates one by one, without those that went to the late topic. A deletion is empty. */
    public KeyedFlow<K, Optional<V>> changes() {
        needEveryChange();
        return changes;
    }
}
