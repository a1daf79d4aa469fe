package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;

/** Anybody who may read chooses the bytes of a key. A job's own codec could take them for a huge length, and so end the node. */
public final class ReadersBytes {
    private ReadersBytes() {}

    /** Whether a codec is Tidewater's throughout, and so checks each length against the bytes that it has. */
    public static boolean areSafeFor(Codec<?> codec) {
        String name = codec.getClass().getName();
        return (name.startsWith("dev.tidewater.api.") || name.startsWith("dev.tidewater.codecs."))
                && codec.parts().stream().allMatch(ReadersBytes::areSafeFor);
    }
}
