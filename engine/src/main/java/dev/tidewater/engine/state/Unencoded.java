package dev.tidewater.engine.state;

import dev.tidewater.api.Codec;
import dev.tidewater.api.CopyingCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a state's or an upsert's value whose encoding is put off, because a later event of the same commit is likely
 * to replace it.
 */
public final class Unencoded<T> {
    /** Room has to be set aside for each, so values that may be larger are encoded at once. */
    private static final int MOST_BYTES = 4096;

    private final byte[] name;
    private final CopyingCodec<T> codec;
    private T value;

    private Unencoded(byte[] name, CopyingCodec<T> codec, T value) {
        this.name = name;
        this.codec = codec;
        this.value = value;
    }

    /** Null if the codec does not allow it. */
    public static <T> @Nullable Unencoded<T> of(byte[] name, Codec<T> codec, T value) {
        return codec instanceof CopyingCodec<T> copying && copying.maxBytes() <= MOST_BYTES
                ? new Unencoded<>(name, copying, copying.copy(value))
                : null;
    }

    /** The cell's name, or the record's key. */
    public byte[] name() {
        return name;
    }

    public int mostBytes() {
        return name.length + codec.maxBytes();
    }

    /** Takes the value of a newer one, if that is for the same thing. */
    @SuppressWarnings("unchecked") // The same codec has the same type.
    public boolean replaceWith(Unencoded<?> newer) {
        boolean same = codec.equals(newer.codec) && Arrays.equals(name, newer.name);
        if (same) {
            value = (T) newer.value;
        }
        return same;
    }

    public byte[] encode() {
        byte[] bytes = codec.encode(value);
        if (bytes.length > codec.maxBytes()) {
            throw new IllegalStateException(codec.getClass().getName() + " wrote " + bytes.length
                    + " bytes, but its maxBytes() is " + codec.maxBytes() + "; correct one or the other");
        }
        return bytes;
    }

    /** Reads the value's header, for {@link KeyTable#warm}. */
    int touch() {
        return value instanceof byte[] ? 1 : 0;
    }

    /** A state's name is always the same array. */
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(byte[] stateName) {
        return name == stateName;
    }

    @SuppressWarnings("unchecked") // The same codec has the same type.
    <U> U read(Codec<U> reader) {
        if (reader.equals(codec)) {
            return (U) codec.copy(value);
        }
        byte[] bytes = encode();
        return StateAccess.decode(reader, bytes, 0, bytes.length);
    }
}
