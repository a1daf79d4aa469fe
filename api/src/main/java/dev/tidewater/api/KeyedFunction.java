package dev.tidewater.api;

/**
 * A job's logic, called for each event of a key in log order.
 *
 * <p>A call takes effect whole or not at all. The engine may also call the function for an event ahead of its turn, to
 * learn which state it needs, and may abandon a call that reads state which has not arrived yet. So the function must
 * have no effect but through its context, and must keep nothing in fields.
 */
@FunctionalInterface
public interface KeyedFunction<K, V> {
    void process(K key, V value, Context context) throws Exception;
}
