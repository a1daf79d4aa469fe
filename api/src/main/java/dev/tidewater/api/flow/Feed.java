package dev.tidewater.api.flow;

import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Records of one stage, under the key that they are to be grouped by, for any sink that is attached.
 *
 * @param keepsKey whether that is the key which they have in the stage
 */
record Feed<K, V>(StagePlan<?, ?> stage, Consumer<Sink<K, V>> attach, LateRecords<K, V> late, boolean keepsKey) {
    <R> Feed<K, R> map(Function<V, R> function) {
        Function<Sink<K, R>, Sink<K, V>> step =
                sink -> (key, value, context) -> sink.accept(key, function.apply(value), context);
        return new Feed<>(stage, sink -> attach.accept(step.apply(sink)), late.changingValues(step), keepsKey);
    }

    Feed<K, V> withLate() {
        return new Feed<>(stage, attach.andThen(late::attach), LateRecords.none(), keepsKey);
    }
}
