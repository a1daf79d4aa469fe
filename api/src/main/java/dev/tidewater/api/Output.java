package dev.tidewater.api;

import java.util.regex.Pattern;

/** A topic that a stage writes. */
public record Output<K, V>(String topic, Codec<K> keyCodec, Codec<V> valueCodec, Kind kind) {
    private static final Pattern INTERNAL_NAME = Pattern.compile("[A-Za-z0-9_-]{1,100}");

    /** Who reads an output, and what of it. */
    public enum Kind {
        APPENDS,
        UPSERTS,
        INTERNAL
    }

    public Output {
        keyCodec = keyCodec.forKeys();
        if (kind == Kind.INTERNAL && !INTERNAL_NAME.matcher(topic).matches()) {
            throw new IllegalArgumentException(
                    "'" + topic + "' cannot name an internal topic; use up to 100 letters, digits, '-' and '_'");
        }
    }

    /** An output that gets every record. */
    public static <K, V> Output<K, V> appends(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, Kind.APPENDS);
    }

    /** An output whose readers want only each key's latest value. */
    public static <K, V> Output<K, V> upserts(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, Kind.UPSERTS);
    }

    /**
     * The way to a {@linkplain Job#reading(Output) later stage}, under a new key. A record carries the timestamp of the
     * call that emitted it, and the watermark follows behind it.
     *
     * <p>What one key emits arrives in the order emitted. What different keys emit may arrive in any order.
     */
    public static <K, V> Output<K, V> internal(String name, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(name, keyCodec, valueCodec, Kind.INTERNAL);
    }

    /** Whether a record may be left out when a later one for the same key is committed with it. */
    public boolean upserts() {
        return kind == Kind.UPSERTS;
    }

    public boolean isInternal() {
        return kind == Kind.INTERNAL;
    }
}
