package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Joins two tables that have the same keys. */
final class PrimaryKeyJoin<K, A, B, R> implements Operator<K, Either<Optional<A>, Optional<B>>> {
    private final ValueSpec<A> left;
    private final ValueSpec<B> right;
    private final LatestRows latestLeft;
    private final LatestRows latestRight;
    private final JoinedRow<K, A, B, R> result;

    private PrimaryKeyJoin(
            Name name, Route<K, Optional<A>> lefts, Route<K, Optional<B>> rights, JoinedRow<K, A, B, R> result) {
        this.left = new ValueSpec<>(name.state("left-row"), Packing.contentOf(lefts.requireValueCodec()));
        this.right = new ValueSpec<>(name.state("right-row"), Packing.contentOf(rights.requireValueCodec()));
        this.latestLeft = LatestRows.left(lefts);
        this.latestRight = LatestRows.right(rights);
        this.result = result;
    }

    static <K, A, B, R> Flow<K, Optional<R>> attach(
            String name, Route<K, Optional<A>> lefts, Route<K, Optional<B>> rights, JoinedRow.Joiner<A, B, R> joiner) {
        return new KeyedFlow<>(lefts.union(rights), false)
                .attach(
                        name,
                        null,
                        (named, next) -> new PrimaryKeyJoin<>(named, lefts, rights, new JoinedRow<>(joiner, next)));
    }

    @Override
    public List<StateSpec> states() {
        return List.of(left, right);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public List<String> ordersRowsFrom() {
        return Stream.concat(latestLeft.senders().stream(), latestRight.senders().stream())
                .toList();
    }

    @Override
    public void accept(K key, Either<Optional<A>, Optional<B>> change, Context context) {
        if (change instanceof Either.Left<Optional<A>, Optional<B>> row && latestLeft.admit(row.value(), context)) {
            JoinedRow.store(context.state(left), row.value());
            result.update(
                    key, row.value(), Optional.ofNullable(context.state(right).get()), context);
        } else if (change instanceof Either.Right<Optional<A>, Optional<B>> row
                && latestRight.admit(row.value(), context)) {
            JoinedRow.store(context.state(right), row.value());
            result.update(key, Optional.ofNullable(context.state(left).get()), row.value(), context);
        }
    }
}
