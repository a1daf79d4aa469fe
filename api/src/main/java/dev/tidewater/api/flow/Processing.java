package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.List;
import java.util.Set;

/** Runs a {@link ProcessFunction}. */
record Processing<K, V, R>(Name name, ProcessFunction<K, V, R> function, Sink<K, R> next) implements Operator<K, V> {
    private static final Set<Needs> NEEDS = Set.of(Needs.WHOLE_CONTEXT);

    @Override
    public List<StateSpec> states() {
        return List.of();
    }

    @Override
    public Set<Needs> needs() {
        return NEEDS;
    }

    @Override
    public void accept(K key, V value, Context context) {
        try {
            function.process(key, value, context, result -> next.accept(key, result, context));
        } catch (Exception e) {
            throw unchecked(e);
        }
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        try {
            function.onTimer(key, timer, context, result -> next.accept(key, result, context));
        } catch (Exception e) {
            throw unchecked(e);
        }
    }

    private RuntimeException unchecked(Exception e) {
        return e instanceof RuntimeException same ? same : new IllegalStateException(name + " threw " + e, e);
    }
}
