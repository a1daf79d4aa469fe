package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Timer;
import java.util.function.Consumer;

/** A {@link KeyedFunction} within a flow, under the same rules. What it gives to {@code out} keeps the call's key and time. */
@FunctionalInterface
public interface ProcessFunction<K, V, R> {
    void process(K key, V value, Context context, Consumer<R> out) throws Exception;

    default void onTimer(K key, Timer timer, Context context, Consumer<R> out) throws Exception {
        throw new IllegalStateException(getClass().getName() + " sets a timer but does not override onTimer");
    }
}
