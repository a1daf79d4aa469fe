package dev.tidewater.api;

/**
 * Turns values into bytes and back. A codec keeps no state that changes its results, and equal values give equal bytes.
 */
public interface Codec<T> {
    byte[] encode(T value);

    /**
     * Reads one value from part of an array, which it must neither change nor keep.
     *
     * @throws BadRecordException if the bytes are not a value
     */
    T decode(byte[] bytes, int offset, int length);
}
