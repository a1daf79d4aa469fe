package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.List;
import java.util.Set;

/** An aggregate over all of a key's records so far. */
final class RunningAggregate<K, V, A> implements Operator<K, V> {
    private final ValueSpec<A> spec;
    private final Aggregate<? super V, A> aggregate;
    private final Sink<K, A> next;

    RunningAggregate(Name name, Aggregate<? super V, A> aggregate, Sink<K, A> next) {
        this.spec = new ValueSpec<>(name.text(), aggregate.codec());
        this.aggregate = aggregate;
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(spec);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public void accept(K key, V value, Context context) {
        ValueState<A> state = context.state(spec);
        A result = aggregate.add(state.get(), value);
        state.set(result);
        next.accept(key, result, context);
    }
}
