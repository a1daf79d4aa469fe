package dev.tidewater.api.flow;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The late events of a flow's source, as the flow's operators would change them. Only the joins with a table ask for them, and nothing
 * runs for them until then.
 *
 * @param places gives the next place among the branches, so that a late event takes them in the same order as any other
 * @param timedByField whether the source takes its time from a field
 * @param timeField reads that field, until an operator changes the values
 */
record LateRecords<K, V>(
        Supplier<Consumer<Sink<K, V>>> places,
        boolean timedByField,
        @Nullable ToLongFunction<V> timeField) {
    /** For the results of an operator with state, which no late event reaches. */
    static <K, V> LateRecords<K, V> none() {
        return new LateRecords<>(() -> sink -> {}, false, null);
    }

    void attach(Sink<K, V> sink) {
        places.get().accept(sink);
    }

    <N> LateRecords<N, V> keepingValues(Function<Sink<N, V>, Sink<K, V>> step) {
        return new LateRecords<>(after(step), timedByField, timeField);
    }

    <R> LateRecords<K, R> changingValues(Function<Sink<K, R>, Sink<K, V>> step) {
        return new LateRecords<>(after(step), timedByField, null);
    }

    /** A step runs once for a record, however many sinks follow it, since it may change that record in place. */
    private <N, R> Supplier<Consumer<Sink<N, R>>> after(Function<Sink<N, R>, Sink<K, V>> step) {
        Consumer<Sink<K, V>> own = places.get();
        Branches<N, R> next = new Branches<>();
        return () -> {
            Consumer<Sink<N, R>> place = next.reserve();
            return sink -> {
                if (next.isEmpty()) {
                    own.accept(step.apply(next));
                }
                place.accept(sink);
            };
        };
    }
}
