package dev.tidewater.engine.worker.state;

import dev.tidewater.api.Codec;
import dev.tidewater.api.CopyingCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a state's or an upsert's value that stays out of pages and batches for now, because a later event of the same
 * commit is likely to replace it. Its bytes are made at once: when the commit is sealed, a codec that threw could no longer
 * fail its event.
 */
public final class Unencoded<T> {
    /** Room has to be set aside for each, so values that may be larger are encoded at once. */
    private static final int MAX_BYTES = 4096;

    private final byte[] name;
    private final CopyingCodec<T> codec;
    private final int maxBytes;
    private T value;
    private byte[] encoded;

    private Unencoded(byte[] name, CopyingCodec<T> codec, int maxBytes, T value, byte[] encoded) {
        this.maxBytes = maxBytes;
        this.encoded = encoded;
        this.name = name;
        this.codec = codec;
        this.value = value;
    }

    /** Null if the codec does not allow it, or breaks its own bound. */
    public static <T> @Nullable Unencoded<T> of(byte[] name, Codec<T> codec, T value) {
        if (!(codec instanceof CopyingCodec<T> copying)) {
            return null;
        }
        int maxBytes = copying.maxBytes();
        if (maxBytes > MAX_BYTES) {
            return null;
        }
        T copy = copying.copy(value);
        byte[] encoded = copying.encode(copy);
        return encoded.length <= maxBytes ? new Unencoded<>(name, copying, maxBytes, copy, encoded) : null;
    }

    /** The cell's name, or the record's key. */
    public byte[] name() {
        return name;
    }

    public int mostBytes() {
        return name.length + maxBytes;
    }

    /** Takes the value of a newer one, if that is for the same thing. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The same codec has the same type; equals is the job's code.
    public boolean replaceWith(Unencoded<?> newer) {
        boolean same = codec == newer.codec && Arrays.equals(name, newer.name);
        if (same) {
            value = (T) newer.value;
            encoded = newer.encoded;
        }
        return same;
    }

    public byte[] encode() {
        return encoded;
    }

    /** Reads the value's header, for {@link StateBackend#warm}. */
    public int touch() {
        return value instanceof byte[] ? 1 : 0;
    }

    /** A state's name is always the same array. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isOf(byte[] stateName) {
        return name == stateName;
    }

    @SuppressWarnings("unchecked") // The same codec has the same type.
    public <U> U read(Codec<U> reader) {
        if (reader.equals(codec)) {
            return (U) codec.copy(value);
        }
        byte[] bytes = encode();
        return StoredBytes.decode(reader, bytes, 0, bytes.length);
    }
}
