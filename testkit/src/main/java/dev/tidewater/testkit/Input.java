package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import org.jspecify.annotations.Nullable;

/** A producer for one of the job's input topics. A send returns once all that follows from it is committed and published. */
public final class Input<K, V> {
    private final JobHarness harness;
    private final String topic;
    private final Codec<K> keyCodec;
    private final Codec<V> valueCodec;

    Input(JobHarness harness, String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        this.harness = harness;
        this.topic = topic;
        this.keyCodec = keyCodec.forKeys();
        this.valueCodec = valueCodec;
    }

    /** Sends a record that is stamped with the harness's time. */
    public Input<K, V> send(@Nullable K key, @Nullable V value) {
        return send(key, value, harness.nowMillis());
    }

    /** Sends a record with a Kafka timestamp of its own. That does not move the harness's clock. */
    public Input<K, V> send(@Nullable K key, @Nullable V value, long timestampMillis) {
        harness.send(
                topic,
                key == null ? null : keyCodec.encode(key),
                value == null ? null : valueCodec.encode(value),
                timestampMillis);
        return this;
    }
}
