package dev.tidewater.api;

/**
 * A job's logic, called for each event of a key in log order.
 *
 * <p>A call takes effect whole or not at all. It may wait in the middle, for state or for a {@link Service}, while the same
 * thread calls the function for other events. The engine may also call it for an event ahead of its turn and discard what it
 * did. So the function must have no effect but through its context, and must keep nothing in fields or thread-locals.
 */
@FunctionalInterface
public interface KeyedFunction<K, V> {
    void process(K key, V value, Context context) throws Exception;
}
