package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The last of the three stages of a join by foreign key.
 *
 * <pre>
 * left table ---> References (by key) ---- the row -----------------------> ForeignKeyJoin (by key)
 *                     | begins or ceases to refer                               ^
 * right table ---> Referrers (by foreign key) ---- a copy of the right row -----+
 * </pre>
 *
 * <p>A key's rows come in order, and so do the copies from one foreign key, but these streams overtake each other. So a key keeps the latest copy
 * from each foreign key that has not yet let it go. It has a result whenever it has both its row and the copy that this refers to. That needs
 * no version numbers, which would have to outlive a deleted row.
 */
final class ForeignKeyJoin<K, F, V, T, R>
        implements Operator<K, Either<Optional<Map.Entry<Optional<F>, V>>, Map.Entry<F, Optional<Optional<T>>>>> {
    private final ValueSpec<Map.Entry<Optional<F>, V>> row;
    private final MapSpec<F, Optional<T>> copies;
    private final JoinedRow<K, V, T, R> result;

    private ForeignKeyJoin(
            Name name, Route<K, Optional<V>> lefts, Route<F, Optional<T>> rights, JoinedRow<K, V, T, R> result) {
        this.row = new ValueSpec<>(
                name.state("referring-row"), Packing.contentOf(References.codecOf(lefts, rights.keyCodec())));
        this.copies = new MapSpec<>(name.state("right-rows"), rights.keyCodec(), rights.requireValueCodec());
        this.result = result;
    }

    static <K, F, V, T, R> Flow<K, Optional<R>> attach(
            String name,
            Route<K, Optional<V>> lefts,
            Route<F, Optional<T>> rights,
            Function<? super V, ? extends F> foreignKey,
            JoinedRow.Joiner<V, T, R> joiner) {
        Codec<K> keys = lefts.keyCodec();
        Codec<F> foreignKeys = rights.keyCodec();
        Codec<T> rightRows = Packing.contentOf(rights.requireValueCodec());
        Flow<K, References.Change<F, V>> changes = References.follow(name, lefts, foreignKey, foreignKeys);
        KeyedFlow<K, Map.Entry<F, Optional<Optional<T>>>> notices = changes.flatKeyBy(
                        (key, change) -> change.moves(key), foreignKeys, Packing.pair(keys, Codecs.BOOLEAN))
                .connect(new KeyedFlow<>(rights, false))
                .<Referrers.Notice<K, T>>attach(
                        name + "-referrers",
                        null,
                        (named, next) -> new Referrers<>(named, keys, rightRows, LatestRows.right(rights), next))
                .keepingTables()
                .flatKeyBy(
                        (from, notice) -> List.of(Map.entry(notice.referrer(), Map.entry(from, notice.copy()))),
                        keys,
                        Packing.pair(foreignKeys, Packing.optional(rights.requireValueCodec())));
        return changes.map(References.Change::row)
                .byKey(References.codecOf(lefts, foreignKeys))
                .connect(notices)
                .attach(
                        name,
                        null,
                        (named, next) -> new ForeignKeyJoin<>(named, lefts, rights, new JoinedRow<>(joiner, next)));
    }

    @Override
    public List<StateSpec> states() {
        return List.of(row, copies);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public void accept(
            K key,
            Either<Optional<Map.Entry<Optional<F>, V>>, Map.Entry<F, Optional<Optional<T>>>> either,
            Context context) {
        if (either.fold(change -> takeRow(change, context), notice -> takeCopy(notice, context))) {
            Optional<Map.Entry<Optional<F>, V>> left =
                    Optional.ofNullable(context.state(row).get());
            Optional<F> target = left.flatMap(Map.Entry::getKey);
            Optional<Optional<T>> copy = target.isEmpty()
                    ? Optional.of(Optional.empty())
                    : Optional.ofNullable(context.state(copies).get(target.get()));
            copy.ifPresent(right -> result.update(key, left.map(Map.Entry::getValue), right, context));
        }
    }

    private boolean takeRow(Optional<Map.Entry<Optional<F>, V>> change, Context context) {
        JoinedRow.store(context.state(row), change);
        return true;
    }

    /** Returns whether the key's row refers to it. */
    private boolean takeCopy(Map.Entry<F, Optional<Optional<T>>> notice, Context context) {
        if (notice.getValue().isEmpty()) {
            context.state(copies).remove(notice.getKey());
            return false;
        }
        context.state(copies).put(notice.getKey(), notice.getValue().get());
        Codec<F> asKeys = copies.keyCodec().canonical();
        return Optional.ofNullable(context.state(row).get())
                .flatMap(Map.Entry::getKey)
                .filter(target -> Arrays.equals(asKeys.encode(target), asKeys.encode(notice.getKey())))
                .isPresent();
    }
}
