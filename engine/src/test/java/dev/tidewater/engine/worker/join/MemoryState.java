package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Codec;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One key's maps, whose keys are numbers. Values go through their codecs. It has no other kind of state. */
final class MemoryState implements KeyState {
    private final Map<String, TreeMap<Long, byte[]>> maps = new HashMap<>();

    static <T> T throughCodec(Codec<T> codec, T value) {
        byte[] bytes = codec.encode(value);
        return codec.decode(bytes, 0, bytes.length);
    }

    int size() {
        return maps.values().stream().mapToInt(Map::size).sum();
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        TreeMap<Long, byte[]> map = maps.computeIfAbsent(spec.name(), _ -> new TreeMap<>());
        return new MapState<>() {
            @Override
            public @Nullable V get(K key) {
                byte[] bytes = map.get((Long) key);
                return bytes == null ? null : spec.valueCodec().decode(bytes, 0, bytes.length);
            }

            @Override
            public void put(K key, V value) {
                map.put((Long) key, spec.valueCodec().encode(value));
            }

            @Override
            public void remove(K key) {
                map.remove((Long) key);
            }

            @Override
            @SuppressWarnings("unchecked") // All its keys are numbers.
            public Scan<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K until) {
                return Scan.over(within(from, until).keySet().stream()
                        .map(key -> Map.entry((K) key, get((K) key)))
                        .toList());
            }

            @Override
            public void removeRange(@Nullable K from, @Nullable K until) {
                within(from, until).clear();
            }

            private Map<Long, byte[]> within(@Nullable K from, @Nullable K until) {
                return map.subMap(
                        from == null ? Long.MIN_VALUE : (Long) from, until == null ? Long.MAX_VALUE : (Long) until);
            }
        };
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        throw new UnsupportedOperationException(spec.name());
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        throw new UnsupportedOperationException(spec.name());
    }
}
