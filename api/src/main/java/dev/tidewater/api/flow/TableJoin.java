package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Keeps a key's row, and joins records with it. Behind a {@link TimeOrder} this is the join as of event time. */
final class TableJoin<K, V, T, R> implements TimeOrder.Batched<K, Either<V, Optional<T>>> {
    private final ValueSpec<Optional<T>> row;
    private final boolean sortsChanges;
    private final BiFunction<V, Optional<T>, R> joiner;
    private final Sink<K, R> next;

    TableJoin(
            Name name,
            Codec<Optional<T>> rowCodec,
            boolean sortsChanges,
            BiFunction<V, Optional<T>, R> joiner,
            Sink<K, R> next) {
        this.row = new ValueSpec<>(name.state("row"), rowCodec);
        this.sortsChanges = sortsChanges;
        this.joiner = joiner;
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(row);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public void accept(K key, Either<V, Optional<T>> either, Context context) {
        ValueState<Optional<T>> state = context.state(row);
        if (either instanceof Either.Left<V, Optional<T>> record) {
            next.accept(key, joiner.apply(record.value(), state.orElse(Optional.empty())), context);
        } else if (either instanceof Either.Right<V, Optional<T>> change) {
            change.value().ifPresentOrElse(value -> state.set(change.value()), state::clear);
        }
    }

    /** Changes go first, in their topic's order unless they are sorted, so that the last of an instant is the one that its records see. */
    @Override
    public void acceptAll(K key, List<Either<V, Optional<T>>> values, Context context) {
        List<Optional<T>> changes = new ArrayList<>();
        for (Either<V, Optional<T>> either : values) {
            if (either instanceof Either.Right<V, Optional<T>> change) {
                changes.add(change.value());
            }
        }
        for (Optional<T> change : sortsChanges ? TimeOrder.sorted(changes, row.codec()) : changes) {
            accept(key, new Either.Right<>(change), context);
        }
        values.stream().filter(Either.Left.class::isInstance).forEachOrdered(record -> accept(key, record, context));
    }
}
