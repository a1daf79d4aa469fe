package dev.tidewater.api;

/**
 * A codec for small values that are cheaper to copy than to decode. When a key has many events in one commit, the engine
 * then keeps a copy of its value state or its upsert from one event to the next, and stores only the last. A copy must be
 * as good as a value that was encoded and decoded.
 */
public interface CopyingCodec<T> extends Codec<T> {
    /** An equal value that later changes to this one do not reach. An immutable value is its own copy. */
    T copy(T value);

    /** A value that takes more bytes than this is stored at once, as with any other codec. */
    int maxBytes();
}
