package dev.tidewater.api.flow;

import dev.tidewater.api.Context;

/** The rest of a stage, from some point on. */
@FunctionalInterface
interface Sink<K, V> {
    void accept(K key, V value, Context context);
}
