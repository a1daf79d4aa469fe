package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Remembers the key that each row of a table refers to, which is its <em>target</em>: a foreign key, or a group. A change says only what the
 * row is now, and the target that it has left must hear of it too.
 */
final class References<K, F, V> implements Operator<K, Optional<Map.Entry<Optional<F>, V>>> {
    /**
     * A change of a row.
     *
     * @param row with its target. It is empty for a deletion
     * @param left the former target, if that is another
     * @param entered the target, if it is new
     */
    record Change<F, V>(Optional<Map.Entry<Optional<F>, V>> row, Optional<F> left, Optional<F> entered) {
        /** The change as each target sees it. To the one that the row has left, it is a deletion. */
        <K> List<Map.Entry<F, Map.Entry<K, Optional<V>>>> byTarget(K key) {
            List<Map.Entry<F, Map.Entry<K, Optional<V>>>> changes = new ArrayList<>(2);
            left.ifPresent(target -> changes.add(Map.entry(target, Map.entry(key, Optional.empty()))));
            row.flatMap(Map.Entry::getKey)
                    .ifPresent(target -> changes.add(Map.entry(target, Map.entry(key, row.map(Map.Entry::getValue)))));
            return changes;
        }

        /** Tells the targets only whether the row refers to them, and only if that has changed. */
        <K> List<Map.Entry<F, Map.Entry<K, Boolean>>> moves(K key) {
            List<Map.Entry<F, Map.Entry<K, Boolean>>> moves = new ArrayList<>(2);
            left.ifPresent(target -> moves.add(Map.entry(target, Map.entry(key, false))));
            entered.ifPresent(target -> moves.add(Map.entry(target, Map.entry(key, true))));
            return moves;
        }
    }

    private final ValueSpec<F> target;
    private final Codec<F> asKeys;
    private final LatestRows latest;
    private final Sink<K, Change<F, V>> next;

    private References(Name name, Codec<F> targetCodec, LatestRows latest, Sink<K, Change<F, V>> next) {
        this.target = new ValueSpec<>(name.state("target"), targetCodec);
        this.asKeys = targetCodec.forKeys();
        this.latest = latest;
        this.next = next;
    }

    /** The target is worked out where the row comes from. A row can be a dead letter there, and no upgrade makes two stages disagree about it. */
    static <K, F, V> Flow<K, Change<F, V>> follow(
            String operator,
            Route<K, Optional<V>> rows,
            Function<? super V, ? extends F> targetOf,
            Codec<F> targetCodec) {
        Route<K, Optional<Map.Entry<Optional<F>, V>>> withTargets = rows.map(
                change -> change.map(row -> Map.entry(Optional.<F>ofNullable(targetOf.apply(row)), row)),
                codecOf(rows, targetCodec));
        return new KeyedFlow<>(withTargets.apart(), false)
                .<Change<F, V>>attach(
                        operator + "-references",
                        null,
                        (name, next) -> new References<>(name, targetCodec, LatestRows.left(rows), next))
                .keepingTables();
    }

    /** That of {@link Change#row}. */
    static <F, V> Codec<Optional<Map.Entry<Optional<F>, V>>> codecOf(Route<?, Optional<V>> rows, Codec<F> targetCodec) {
        return Packing.optional(
                Packing.pair(Packing.optional(targetCodec), Packing.contentOf(rows.requireValueCodec())));
    }

    @Override
    public List<StateSpec> states() {
        return List.of(target);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public List<String> ordersRowsFrom() {
        return latest.senders();
    }

    @Override
    public void accept(K key, Optional<Map.Entry<Optional<F>, V>> row, Context context) {
        if (!latest.admit(row, context)) {
            return;
        }
        Optional<F> former = Optional.ofNullable(context.state(target).get());
        Optional<F> present = row.flatMap(Map.Entry::getKey);
        if (Arrays.equals(
                former.map(asKeys::encode).orElse(null),
                present.map(asKeys::encode).orElse(null))) {
            next.accept(key, new Change<>(row, Optional.empty(), Optional.empty()), context);
        } else {
            JoinedRow.store(context.state(target), present);
            next.accept(key, new Change<>(row, former, present), context);
        }
    }
}
