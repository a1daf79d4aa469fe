package dev.tidewater.api.spi;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;

/**
 * Not for jobs: how {@code tidewater mend} may change a state that belongs to a step of a pipeline. Such a cell can only be replaced,
 * since the step's timers and other cells depend on which cells exist.
 */
@FunctionalInterface
public interface MendRule<T> {
    /** What became of each request to mend the key. Like {@link #RECORDS} it is in no schema. It has no values, and outlasts an erasure. */
    MapSpec<byte[], byte[]> RECEIPTS = new MapSpec<>("\u0001mend-receipts", Codecs.BYTES, Codecs.BYTES);

    /** The audit records of the key's mends, by their numbers. */
    MapSpec<Long, byte[]> RECORDS = new MapSpec<>("\u0001mends", Codecs.LONG, Codecs.BYTES);

    /**
     * Returns what to store.
     *
     * @throws IllegalArgumentException to refuse the change
     */
    T replace(T before, T given, KeyState state);

    static <T> MendRule<T> asGiven() {
        return (before, given, state) -> given;
    }

    static <T> MendRule<T> never() {
        return (before, given, state) -> {
            throw new IllegalArgumentException("a step of the pipeline keeps its books in that state");
        };
    }
}
