package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a call sees of a {@link TableHistory}. A row that cannot be read refuses the call, and is never the fault of the call's event. */
final class DecodedRows<K, V> {
    private final BroadcastTable<K, V> table;
    private final TableHistory<K, V> history;
    private final VersionChoice.Sources<K, V> sources;
    private final RowIndex<K, V> index;
    private final ReplacedValues<K, V> replaced = new ReplacedValues<>();
    private List<Map.Entry<K, V>> entries = List.of();
    private long changesInEntries;

    /** The entries that were last listed for a call that is behind, and their rows. */
    private List<Map.Entry<K, V>> earlierEntries = List.of();

    private List<Row<K, V>> earlierRows = List.of();

    DecodedRows(BroadcastTable<K, V> table, TableHistory<K, V> history, Supplier<DroppedVersions<K, V>> dropped) {
        this.sources = new VersionChoice.Sources<>(history, dropped);
        this.table = table;
        this.history = history;
        this.index = history.index();
    }

    BroadcastTable.Rows<K, V> latest(Consumer<RuntimeException> onRefusal) {
        requireReadableKeys(onRefusal);
        return new BroadcastTable.Rows<>() {
            @Override
            public Optional<V> get(K key) {
                return index.find(Row.Identity.of(table, key)).flatMap(row -> valueOf(row, onRefusal));
            }

            @Override
            public List<Map.Entry<K, V>> entries() {
                if (changesInEntries != index.changes()) {
                    entries = decode(Row.inKeyOrder(index.rows()), onRefusal);
                    changesInEntries = index.changes();
                }
                return entries;
            }
        };
    }

    BroadcastTable.Rows<K, V> asOf(LookupTime time, BroadcastPast.Table recorded, VersionChoice.Asker asker) {
        requireReadableKeys(asker.onRefusal());
        return chosen(VersionChoice.byStamps(sources, time, recorded, asker), asker.onRefusal());
    }

    /**
     * The table may change while the call is parked, so each look finds out afresh whether the cut is the latest.
     *
     * @param stamped see {@link TableHistory#versionAt(TableCut.Table, Optional, BroadcastPast.Table)}
     */
    BroadcastTable.Rows<K, V> at(
            TableCut.Table ends,
            Optional<TableCut.Table> stamped,
            LookupTime time,
            BroadcastPast.Table recorded,
            VersionChoice.Asker asker) {
        BroadcastTable.Rows<K, V> latest = latest(asker.onRefusal());
        return new BroadcastTable.Rows<>() {
            @Override
            public Optional<V> get(K key) {
                return version().get(key);
            }

            @Override
            public List<Map.Entry<K, V>> entries() {
                return version().entries();
            }

            private BroadcastTable.Rows<K, V> version() {
                return history.hasChangedSince(ends)
                        ? chosen(VersionChoice.at(sources, ends, stamped, time, recorded, asker), asker.onRefusal())
                        : latest;
            }
        };
    }

    private BroadcastTable.Rows<K, V> chosen(VersionChoice<K, V> choice, Consumer<RuntimeException> onRefusal) {
        return new BroadcastTable.Rows<>() {
            @Override
            public Optional<V> get(K key) {
                return choice.find(Row.Identity.of(table, key)).flatMap(row -> valueOf(row, onRefusal));
            }

            @Override
            public List<Map.Entry<K, V>> entries() {
                List<Row<K, V>> rows = choice.rows();
                if (!rows.equals(earlierRows)) {
                    earlierEntries = decode(rows, onRefusal);
                }
                earlierRows = rows;
                return earlierEntries;
            }
        };
    }

    private void requireReadableKeys(Consumer<RuntimeException> onRefusal) {
        Optional<Row<K, V>> obstacle = index.obstacle();
        if (obstacle.isPresent()) {
            throw refuse(obstacle.get(), obstacle.get().keyFailure().orElseThrow(), onRefusal);
        }
    }

    private List<Map.Entry<K, V>> decode(List<Row<K, V>> rows, Consumer<RuntimeException> onRefusal) {
        return rows.stream()
                .sorted(Comparator.comparing(Row::listedKey, Arrays::compareUnsigned))
                .map(row -> Map.entry(row.key(), valueOf(row, onRefusal).orElseThrow()))
                .toList();
    }

    private Optional<V> valueOf(Row<K, V> row, Consumer<RuntimeException> onRefusal) {
        try {
            return row.isReplaced() ? replaced.valueOf(row, index.rowBytes()) : row.value();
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
