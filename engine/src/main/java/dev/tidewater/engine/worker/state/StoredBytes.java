package dev.tidewater.engine.worker.state;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;

/** Decodes state. Stored bytes that a codec refuses are a fault of the job, and must not pass for a bad input record. */
public final class StoredBytes {
    private StoredBytes() {}

    public static <T> T decode(Codec<T> codec, byte[] bytes, int offset, int length) {
        try {
            return codec.decode(bytes, offset, length);
        } catch (BadRecordException e) {
            throw unsuited(e);
        }
    }

    public static RuntimeException unsuited(BadRecordException refusal) {
        if (refusal instanceof UnknownSchemaException unknown && unknown.isPending()) {
            return refusal;
        }
        return new IllegalStateException("stored state does not suit its codec: " + refusal.getMessage(), refusal);
    }
}
