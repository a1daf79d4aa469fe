package dev.tidewater.engine.time;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Output;
import dev.tidewater.api.spi.KeySpelling;
import java.util.Objects;

/** Encodes what a call emits. The job itself must be able to read what goes to another stage, but not what it publishes. */
public final class OutputBytes {
    private OutputBytes() {}

    public static <K> byte[] ofKey(Output<K, ?> output, K key, KeySpelling spelling) {
        Codec<K> keys = spelling.applyTo(output.keyCodec());
        return output.isInternal() ? keys.encode(key) : keys.encodeOutput(key);
    }

    public static <V> byte[] ofValue(Output<?, V> output, V value) {
        return output.isInternal()
                ? output.valueCodec().encode(Objects.requireNonNull(value, "null cannot be sent to another stage"))
                : output.valueCodec().encodeOutput(value);
    }
}
