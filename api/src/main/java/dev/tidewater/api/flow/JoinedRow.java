package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.ValueState;
import java.util.Optional;

/**
 * A key's row in the join of two tables. Each change that leaves the key without a row deletes it, even if this join never gave one. Its output
 * may have the row from a join that it replaces, or from a job that had come further than its savepoint.
 */
record JoinedRow<K, A, B, R>(Joiner<A, B, R> joiner, Sink<K, Optional<R>> next) {
    /** Gives the row for what the two sides have, or nothing. */
    interface Joiner<A, B, R> {
        Optional<R> join(Optional<A> left, Optional<B> right);
    }

    /** Gives a value a row of a table, or deletes it. */
    static <T> void store(ValueState<T> state, Optional<T> row) {
        row.ifPresentOrElse(state::set, state::clear);
    }

    void update(K key, Optional<A> left, Optional<B> right, Context context) {
        next.accept(key, joiner.join(left, right), context);
    }
}
