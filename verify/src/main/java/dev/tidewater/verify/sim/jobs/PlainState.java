package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One key's state in plain Java collections. It shares no code with the engine. */
public final class PlainState implements KeyState {
    private final Map<String, Object> states = new HashMap<>();

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return named(spec.name(), PlainValue::new);
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        return named(spec.name(), () -> new PlainMap<>(spec));
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return named(spec.name(), PlainList::new);
    }

    @SuppressWarnings("unchecked") // A name is only ever used with one spec.
    private <S> S named(String name, Supplier<S> create) {
        return (S) states.computeIfAbsent(name, _ -> create.get());
    }

    private static final class PlainValue<T> implements ValueState<T> {
        private @Nullable T value;

        @Override
        public @Nullable T get() {
            return value;
        }

        @Override
        public void set(T value) {
            this.value = value;
        }

        @Override
        public void clear() {
            value = null;
        }
    }

    private static final class PlainMap<K, V> implements MapState<K, V> {
        private final NavigableMap<byte[], Map.Entry<K, V>> entries = new TreeMap<>(Arrays::compareUnsigned);
        private final MapSpec<K, V> spec;

        PlainMap(MapSpec<K, V> spec) {
            this.spec = spec;
        }

        @Override
        public @Nullable V get(K key) {
            Map.Entry<K, V> entry = entries.get(bytes(key));
            return entry == null ? null : entry.getValue();
        }

        @Override
        public void put(K key, V value) {
            entries.put(bytes(key), Map.entry(key, value));
        }

        @Override
        public void remove(K key) {
            entries.remove(bytes(key));
        }

        @Override
        public Scan<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K until) {
            return Scan.over(List.copyOf(between(from, until).values()));
        }

        @Override
        public void removeRange(@Nullable K from, @Nullable K until) {
            between(from, until).clear();
        }

        private Map<byte[], Map.Entry<K, V>> between(@Nullable K from, @Nullable K until) {
            NavigableMap<byte[], Map.Entry<K, V>> tail = from == null ? entries : entries.tailMap(bytes(from), true);
            return until == null ? tail : tail.headMap(bytes(until));
        }

        private byte[] bytes(K key) {
            return spec.keyCodec().encode(key);
        }
    }

    private static final class PlainList<T> implements ListState<T> {
        private final List<T> elements = new ArrayList<>();

        @Override
        public void add(T value) {
            elements.add(value);
        }

        @Override
        public long size() {
            return elements.size();
        }

        @Override
        public Scan<T> scan() {
            return Scan.over(elements);
        }

        @Override
        public void removeFirst(long count) {
            elements.subList(0, (int) Math.min(count, size())).clear();
        }

        @Override
        public void removeLast(long count) {
            elements.subList((int) Math.max(0, size() - count), elements.size()).clear();
        }

        @Override
        public void clear() {
            elements.clear();
        }
    }
}
