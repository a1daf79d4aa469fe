package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An input record that the job set aside unchanged: a dead letter, or a late event. */
public record Reject(byte @Nullable [] key, byte @Nullable [] value, String reason) {
    static Reject of(OutputRecords.Entry record) {
        String reason = record.headers().stream()
                .filter(header -> header.name().equals("reason"))
                .map(Header::text)
                .findFirst()
                .orElse("");
        return new Reject(record.key(), record.value(), reason);
    }

    public <K> K key(Codec<K> codec) {
        byte[] bytes = Objects.requireNonNull(key, "the record has no key");
        return codec.decode(bytes, 0, bytes.length);
    }

    public <V> V value(Codec<V> codec) {
        byte[] bytes = Objects.requireNonNull(value, "the record has no value");
        return codec.decode(bytes, 0, bytes.length);
    }

    @Override
    public String toString() {
        return textOf(key) + "=" + textOf(value) + " (" + reason + ")";
    }

    private static String textOf(byte @Nullable [] bytes) {
        return bytes == null ? "null" : new String(bytes, StandardCharsets.UTF_8);
    }
}
