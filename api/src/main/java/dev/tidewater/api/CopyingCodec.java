package dev.tidewater.api;

/**
 * A codec for small values that are cheaper to copy than to encode. When a key has many events in one commit, the engine
 * then keeps a copy of its value state or its upsert from one event to the next, and encodes only the last.
 *
 * <p>By then the event is over and cannot be held or rejected. So {@link #encode} must accept every value and keep to
 * {@link #maxBytes}, or the worker stops; and a copy must be as good as a value that was encoded and decoded.
 */
public interface CopyingCodec<T> extends Codec<T> {
    /** An equal value that later changes to this one do not reach. An immutable value is its own copy. */
    T copy(T value);

    /** No value takes more bytes than this. */
    int maxBytes();
}
