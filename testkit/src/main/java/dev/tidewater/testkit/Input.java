package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Header;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.engine.port.OutputRecords;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A producer for one of the job's input topics. A send returns once all that follows from it is committed and published. */
public final class Input<K, V> {
    private final JobHarness harness;
    private final String topic;
    private final Function<K, byte[]> keyWriter;
    private final Function<V, byte[]> valueWriter;

    Input(JobHarness harness, String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        this.harness = harness;
        this.topic = topic;
        this.keyWriter = writerOf(keyCodec.forKeys().canonical(), topic, true);
        this.valueWriter = writerOf(valueCodec, topic, false);
    }

    /** Sends a record that is stamped with the harness's time. */
    public Input<K, V> send(@Nullable K key, @Nullable V value) {
        return send(key, value, harness.nowMillis());
    }

    /** Sends a record with a Kafka timestamp of its own. That does not move the harness's clock. */
    public Input<K, V> send(@Nullable K key, @Nullable V value, long timestampMillis) {
        return send(key, value, timestampMillis, List.of());
    }

    /** Sends a record with headers, stamped with the harness's time. */
    public Input<K, V> send(@Nullable K key, @Nullable V value, List<Header> headers) {
        return send(key, value, harness.nowMillis(), headers);
    }

    public Input<K, V> send(@Nullable K key, @Nullable V value, long timestampMillis, List<Header> headers) {
        byte[] keyBytes = key == null ? null : keyWriter.apply(key);
        byte[] valueBytes = value == null ? null : valueWriter.apply(value);
        harness.send(topic, new OutputRecords.Entry(keyBytes, valueBytes, headers), timestampMillis);
        return this;
    }

    private static <T> Function<T, byte[]> writerOf(Codec<T> codec, String topic, boolean isKey) {
        return codec instanceof RemoteSchemaCodec<T> remote
                ? remote.forOutput(topic, isKey)::encodeOutput
                : codec::encode;
    }
}
