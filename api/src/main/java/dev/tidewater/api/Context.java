package dev.tidewater.api;

/** What a keyed function may do with one event. */
public interface Context extends KeyState {
    /** Writes a record, exactly once, to the partition that Kafka's default partitioner gives its key. */
    <K, V> void emit(Output<K, V> output, K key, V value);

    /** The Kafka timestamp of the event's record. */
    long timestampMillis();
}
