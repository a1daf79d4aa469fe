package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import java.util.function.Consumer;

/** A function over two {@linkplain KeyedFlow#connect connected} flows, with one state for both. */
public interface CoProcessFunction<K, A, B, R> extends ProcessFunction<K, Either<A, B>, R> {
    void processLeft(K key, A value, Context context, Consumer<R> out) throws Exception;

    void processRight(K key, B value, Context context, Consumer<R> out) throws Exception;

    @Override
    default void process(K key, Either<A, B> either, Context context, Consumer<R> out) throws Exception {
        if (either instanceof Either.Left<A, B> left) {
            processLeft(key, left.value(), context, out);
        } else if (either instanceof Either.Right<A, B> right) {
            processRight(key, right.value(), context, out);
        }
    }
}
