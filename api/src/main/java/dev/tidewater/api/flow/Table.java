package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each key's latest value, to be joined with a flow or with another table, or to be ranked. Each of those operators keeps its own copy.
 *
 * <p>A join of two tables is a table. A change of either side changes its rows, and once the job has caught up they are the join of the
 * two sides' latest rows. Which rows it has on the way depends on which side is read first. A joiner that returns null deletes the row.
 */
public final class Table<K, V> {
    private final KeyedFlow<K, Optional<V>> changes;
    private final KeyedFlow<K, Optional<V>> allChanges;
    private final Timing<V> timing;
    private final Consumer<History> onHistoryNeeded;
    private final boolean isJoined;

    /**
     * @param field reads a row's time, if that is one of its fields
     * @param hasTombstones whose time is by another clock than that field
     * @param isHidden whether it was a field until an operator changed the values
     */
    record Timing<V>(@Nullable ToLongFunction<V> field, boolean hasTombstones, boolean isHidden) {}

    /** What an operator needs besides each row's latest value. With either, the compaction of a topic is a loss. */
    enum History {
        /** It looks up the row of some time. */
        VERSIONS,
        /** It takes each change as an event. */
        CHANGES
    }

    Table(
            KeyedFlow<K, Optional<V>> changes,
            KeyedFlow<K, Optional<V>> allChanges,
            Timing<V> timing,
            Consumer<History> onHistoryNeeded) {
        this(changes, allChanges, timing, onHistoryNeeded, false);
    }

    private Table(
            KeyedFlow<K, Optional<V>> changes,
            KeyedFlow<K, Optional<V>> allChanges,
            Timing<V> timing,
            Consumer<History> onHistoryNeeded,
            boolean isJoined) {
        this.isJoined = isJoined;
        this.changes = changes;
        this.allChanges = allChanges;
        this.timing = timing;
        this.onHistoryNeeded = onHistoryNeeded;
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
        onHistoryNeeded.accept(History.VERSIONS);
        allChanges.readVersions();
    }

    Timing<V> timing() {
        return timing;
    }

    /** The updates one by one, without those that went to the late topic. A deletion is empty. */
    public KeyedFlow<K, Optional<V>> changes() {
        onHistoryNeeded.accept(History.CHANGES);
        return changes;
    }

    /** Writes each change under its key. A deletion is a tombstone. */
    public void to(Output<K, V> output) {
        for (Feed<K, Optional<V>> feed :
                allChanges.inArrivalOrder("output " + output.topic()).feeds()) {
            feed.stage().builder().writing(output);
            feed.attach()
                    .accept((key, row, context) -> context.emit(
                            output,
                            row.isPresent() ? OutputRecord.of(key, row.get()) : OutputRecord.<K, V>tombstone(key)));
        }
    }

    /** Has a row for each key that both tables have. */
    public <W, R> Table<K, R> join(String name, Table<K, W> other, BiFunction<V, W, R> joiner, Codec<R> codec) {
        return joinByKey(name, other, inner(joiner), codec);
    }

    /** Has a row for each key of this table. */
    public <W, R> Table<K, R> leftJoin(
            String name, Table<K, W> other, BiFunction<V, Optional<W>, R> joiner, Codec<R> codec) {
        return joinByKey(name, other, left(joiner), codec);
    }

    /** Has a row for each key that either table has. */
    public <W, R> Table<K, R> outerJoin(
            String name, Table<K, W> other, BiFunction<Optional<V>, Optional<W>, R> joiner, Codec<R> codec) {
        return joinByKey(
                name,
                other,
                (left, right) -> left.isEmpty() && right.isEmpty()
                        ? Optional.empty()
                        : Optional.ofNullable(joiner.apply(left, right)),
                codec);
    }

    /**
     * Has a row for each row of this table whose foreign key the other table has. A change there may reach any number of rows. The join has
     * three stages: {@code NAME-references}, {@code NAME-referrers} and {@code NAME}.
     *
     * @param foreignKey gives the key of a row in the other table, or null if it refers to none
     */
    public <F, W, R> Table<K, R> join(
            String name,
            Table<F, W> other,
            Function<? super V, ? extends F> foreignKey,
            BiFunction<V, W, R> joiner,
            Codec<R> codec) {
        return joinByForeignKey(name, other, foreignKey, inner(joiner), codec);
    }

    /** The same, with a row for each row of this table. */
    public <F, W, R> Table<K, R> leftJoin(
            String name,
            Table<F, W> other,
            Function<? super V, ? extends F> foreignKey,
            BiFunction<V, Optional<W>, R> joiner,
            Codec<R> codec) {
        return joinByForeignKey(name, other, foreignKey, left(joiner), codec);
    }

    /**
     * Passes on a group's {@code n} rows with the highest scores, with their keys, whenever those change. A row may fall, be deleted or go to
     * another group, and the next best then takes its place. Equal scores are in the order of their keys' bytes. A group that loses its last row
     * gives an empty list. The ranking has two stages: {@code NAME-references} and {@code NAME}.
     *
     * @param group gives a row's group, or null to leave the row out
     */
    public <G> Flow<G, List<Map.Entry<K, V>>> topN(
            String name,
            int n,
            Function<? super V, ? extends G> group,
            Codec<G> groupCodec,
            ToLongFunction<? super V> score) {
        Route<K, Optional<V>> rows = routeTo(name);
        Codec<V> rowCodec = Packing.contentOf(rows.requireValueCodec());
        TopN.Rule<Map.Entry<K, Optional<V>>, K, Map.Entry<K, V>> rule = new TopN.Rule<>(
                n,
                Map.Entry::getKey,
                rows.keyCodec(),
                change -> change.getValue().map(row -> Map.entry(change.getKey(), row)),
                Packing.pair(rows.keyCodec(), rowCodec),
                row -> score.applyAsLong(row.getValue()));
        return References.<K, G, V>follow(name, rows, group, groupCodec)
                .flatKeyBy(
                        (key, change) -> change.byTarget(key),
                        groupCodec,
                        Packing.pair(rows.keyCodec(), rows.requireValueCodec()))
                .rank(name, rule, null)
                .keepingTables();
    }

    /** Refuses a table whose changes depend on timing, for an operator that asks what a row was at some time. */
    void requireHistory(String operator) {
        if (isJoined) {
            throw new IllegalArgumentException(
                    "operator " + operator + " needs the row of a certain time, and a join of"
                            + " two tables is right only once both have caught up; use those two tables one after the other");
        }
    }

    private Route<K, Optional<V>> routeTo(String operator) {
        return allChanges.inArrivalOrder("operator " + operator);
    }

    private <W, R> Table<K, R> joinByKey(
            String name, Table<K, W> other, JoinedRow.Joiner<V, W, R> joiner, Codec<R> codec) {
        return joined(PrimaryKeyJoin.attach(name, routeTo(name), other.routeTo(name), joiner), other, codec);
    }

    private <F, W, R> Table<K, R> joinByForeignKey(
            String name,
            Table<F, W> other,
            Function<? super V, ? extends F> foreignKey,
            JoinedRow.Joiner<V, W, R> joiner,
            Codec<R> codec) {
        // Otherwise each old version of the other table's rows would reach all the rows that refer to it.
        Route<F, Optional<W>> rights = other.routeTo(name);
        rights.pipeline().addOptionalWait(() -> allChanges.startAfter(rights));
        return joined(ForeignKeyJoin.attach(name, routeTo(name), rights, foreignKey, joiner), other, codec);
    }

    private <R> Table<K, R> joined(Flow<K, Optional<R>> rows, Table<?, ?> other, Codec<R> codec) {
        KeyedFlow<K, Optional<R>> results = rows.keepingTables().byKey(Packing.optional(codec));
        Consumer<History> needsBoth = onHistoryNeeded.andThen(other.onHistoryNeeded);
        return new Table<>(results, results, new Timing<>(null, false, false), needsBoth, true);
    }

    private static <V, W, R> JoinedRow.Joiner<V, W, R> inner(BiFunction<V, W, R> joiner) {
        return (left, right) -> left.flatMap(row -> right.map(partner -> joiner.apply(row, partner)));
    }

    private static <V, W, R> JoinedRow.Joiner<V, W, R> left(BiFunction<V, Optional<W>, R> joiner) {
        return (left, right) -> left.map(row -> joiner.apply(row, right));
    }
}
