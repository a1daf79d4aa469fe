package dev.tidewater.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A small compacted topic of which every worker holds each key's latest value, as of tariffs or rules. Any call can look up any row,
 * with no re-key. A tombstone deletes its row.
 *
 * <p>An event sees every change that Kafka had acknowledged before the event was sent. In a backlog, timestamps say which those are.
 * A key's calls never go
 * back to an older table, even if the key moves. Declare a table once, as a constant, and name it in {@link Stage.Builder#readingBroadcast}.
 */
public record BroadcastTable<K, V>(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
    /** The table, for use within one call. It may change while that call waits for state or a service. Calls share the keys and values, so they must not be changed. */
    public interface Rows<K, V> {
        Optional<V> get(K key);

        /** In the order of their keys' bytes. */
        List<Map.Entry<K, V>> entries();
    }

    public BroadcastTable {
        keyCodec = keyCodec.forKeys().forInput(topic, true);
        valueCodec = valueCodec.forInput(topic, false);
    }
}
