package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.Optional;

/** A key's row in the join of two tables. It is deleted only if it was there, and a key without a row leaves no state. */
final class JoinedRow<K, A, B, R> {
    /** Gives the row for what the two sides have, or nothing. */
    interface Joiner<A, B, R> {
        Optional<R> join(Optional<A> left, Optional<B> right);
    }

    private final ValueSpec<Boolean> exists;
    private final Joiner<A, B, R> joiner;
    private final Sink<K, Optional<R>> next;

    JoinedRow(Name name, Joiner<A, B, R> joiner, Sink<K, Optional<R>> next) {
        this.exists = new ValueSpec<>(name.state("has-result"), Codecs.BOOLEAN);
        this.joiner = joiner;
        this.next = next;
    }

    /** Gives a value a row of a table, or deletes it. */
    static <T> void store(ValueState<T> state, Optional<T> row) {
        row.ifPresentOrElse(state::set, state::clear);
    }

    StateSpec state() {
        return exists;
    }

    void update(K key, Optional<A> left, Optional<B> right, Context context) {
        Optional<R> row = joiner.join(left, right);
        boolean existed = context.state(exists).get() != null;
        if (row.isPresent() != existed) {
            store(context.state(exists), row.map(present -> true));
        }
        if (row.isPresent() || existed) {
            next.accept(key, row, context);
        }
    }
}
