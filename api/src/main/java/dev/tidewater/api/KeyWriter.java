package dev.tidewater.api;

/**
 * Writes one key's state into a savepoint that is being imported. It holds nothing in memory, so a key may be of any size, and
 * nothing can be read back. It takes only state that the stage declares, and is valid only during the call that received it.
 */
public interface KeyWriter {
    /** The last value that is set counts. */
    <T> void set(ValueSpec<T> state, T value);

    /** Entries may come in any order, though rising keys are fastest. The last value for a key counts. */
    <K, V> void put(MapSpec<K, V> state, K key, V value);

    /** Appends an element. */
    <T> void add(ListSpec<T> state, T value);

    /** A timer that is due already fires when the job starts. */
    void setTimer(Timer timer);

    /** State with a {@link Ttl} must be written through this, which says when it expires by that clock. Other state must not. */
    KeyWriter expiringAt(long millis);
}
