package dev.tidewater.api;

/**
 * A topic that a job writes.
 *
 * @param upserts whether a record may be left out when a later one for the same key is committed with it
 */
public record Output<K, V>(String topic, Codec<K> keyCodec, Codec<V> valueCodec, boolean upserts) {
    /** An output that gets every record. */
    public static <K, V> Output<K, V> appends(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, false);
    }

    /** An output whose readers want only each key's latest value. */
    public static <K, V> Output<K, V> upserts(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, true);
    }
}
