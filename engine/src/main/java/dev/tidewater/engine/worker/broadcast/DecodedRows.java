package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.UnknownSchemaException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What a call sees of a {@link RowIndex}. A row that cannot be read refuses the call, and is never the fault of the call's event. */
final class DecodedRows<K, V> {
    private final BroadcastTable<K, V> table;
    private final RowIndex<K, V> index;
    private List<Map.Entry<K, V>> entries = List.of();
    private long changesInEntries;

    DecodedRows(BroadcastTable<K, V> table, RowIndex<K, V> index) {
        this.table = table;
        this.index = index;
    }

    BroadcastTable.Rows<K, V> forCall(Consumer<RuntimeException> onRefusal) {
        Optional<Row<K, V>> obstacle = index.obstacle();
        if (obstacle.isPresent()) {
            throw refuse(obstacle.get(), obstacle.get().keyFailure().orElseThrow(), onRefusal);
        }
        return new BroadcastTable.Rows<>() {
            @Override
            public Optional<V> get(K key) {
                return index.find(Row.Identity.of(table, key)).flatMap(row -> valueOf(row, onRefusal));
            }

            @Override
            public List<Map.Entry<K, V>> entries() {
                if (changesInEntries != index.changes()) {
                    entries = index.rows()
                            .filter(row -> row.identity().isDecoded())
                            .sorted(Comparator.comparing(Row::identity))
                            .map(row ->
                                    Map.entry(row.key(), valueOf(row, onRefusal).orElseThrow()))
                            .toList();
                    changesInEntries = index.changes();
                }
                return entries;
            }
        };
    }

    private Optional<V> valueOf(Row<K, V> row, Consumer<RuntimeException> onRefusal) {
        try {
            return row.value();
        } catch (RuntimeException e) {
            throw refuse(row, e, onRefusal);
        }
    }

    /** Only a pending schema keeps its exception. For any other, an operator's verdict on the input's schemas would reject the event. */
    private static RuntimeException refuse(Row<?, ?> row, Throwable why, Consumer<RuntimeException> onRefusal) {
        RuntimeException refusal = why instanceof UnknownSchemaException unknown && unknown.isPending()
                ? unknown
                : new IllegalStateException(
                        "%s cannot be read (%s); %s (%s)"
                                .formatted(row, why.getMessage(), adviceOn(row, why), row.address()),
                        why);
        onRefusal.accept(refusal);
        return refusal;
    }

    private static String adviceOn(Row<?, ?> row, Throwable why) {
        String replace = row.isTombstone()
                ? "if it deletes nothing, send any value and then a tombstone for its key"
                : "send a sound row or a tombstone for its key";
        return why instanceof UnknownSchemaException ? "let the job read that schema, or " + replace : replace;
    }
}
