package dev.tidewater.api.flow;

import java.util.function.Consumer;
import java.util.function.Function;

/** Records of one stage, under the key that they are to be grouped by, for any sink that is attached. */
record Feed<K, V>(StagePlan<?, ?> stage, Consumer<Sink<K, V>> attach) {
    <R> Feed<K, R> map(Function<V, R> function) {
        return new Feed<>(
                stage,
                sink -> attach.accept((key, value, context) -> sink.accept(key, function.apply(value), context)));
    }
}
