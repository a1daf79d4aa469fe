package dev.tidewater.api;

/** Declares a map for each key, sorted by the bytes of its keys. It may be far larger than an event ever reads. */
public record MapSpec<K, V>(String name, Codec<K> keyCodec, Codec<V> valueCodec) implements StateSpec {
    public MapSpec {
        keyCodec = keyCodec.forKeys();
    }
}
