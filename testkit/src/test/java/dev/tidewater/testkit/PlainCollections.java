package dev.tidewater.testkit;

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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** One key's state in the JDK's collections, with none of the engine's code. */
final class PlainCollections implements KeyState {
    private record Item<T>(T value, long endMillis) {}

    private final ToLongFunction<String> lifetimes;
    private final Map<String, List<Item<?>>> lists = new HashMap<>();
    private final Map<String, TreeMap<byte[], Item<?>>> maps = new HashMap<>();
    private long nowMillis;

    /** @param lifetimes in milliseconds, by a state's name */
    PlainCollections(ToLongFunction<String> lifetimes) {
        this.lifetimes = lifetimes;
    }

    PlainCollections at(long millis) {
        nowMillis = millis;
        lists.values().forEach(list -> list.removeIf(item -> item.endMillis() <= millis));
        maps.values().forEach(map -> map.values().removeIf(item -> item.endMillis() <= millis));
        return this;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        ListState<T> list = state(new ListSpec<>(spec.name(), spec.codec()));
        return new ValueState<>() {
            @Override
            public T get() {
                return list.scan().first().orElse(null);
            }

            @Override
            public void set(T value) {
                list.clear();
                list.add(value);
            }

            @Override
            public void clear() {
                list.clear();
            }
        };
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        List<Item<?>> list = lists.computeIfAbsent(spec.name(), _ -> new ArrayList<>());
        return new ListState<>() {
            @Override
            public void add(T value) {
                list.add(item(spec.name(), value));
            }

            @Override
            public long size() {
                return list.size();
            }

            @Override
            public Scan<T> scan() {
                return Scan.over(list.stream().<T>map(PlainCollections::valueOf).toList());
            }

            @Override
            public void removeFirst(long count) {
                list.subList(0, (int) Math.min(count, size())).clear();
            }

            @Override
            public void removeLast(long count) {
                list.reversed().subList(0, (int) Math.min(count, size())).clear();
            }

            @Override
            public void clear() {
                list.clear();
            }
        };
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        TreeMap<byte[], Item<?>> map = maps.computeIfAbsent(spec.name(), _ -> new TreeMap<>(Arrays::compareUnsigned));
        Function<K, byte[]> name = spec.keyCodec()::encode;
        return new MapState<>() {
            @Override
            public V get(K key) {
                Item<?> item = map.get(name.apply(key));
                return item == null ? null : valueOf(item);
            }

            @Override
            public void put(K key, V value) {
                map.put(name.apply(key), item(spec.name(), value));
            }

            @Override
            public void remove(K key) {
                map.remove(name.apply(key));
            }

            @Override
            public void removeRange(K from, K until) {
                between(from, until).clear();
            }

            @Override
            public Scan<Map.Entry<K, V>> scan(K from, K until) {
                NavigableMap<byte[], Item<?>> part = between(from, until);
                return Scan.of(descending -> walk(
                        descending ? part.descendingMap() : part,
                        bytes -> spec.keyCodec().decode(bytes, 0, bytes.length)));
            }

            private NavigableMap<byte[], Item<?>> between(K from, K until) {
                if (from != null && until != null && Arrays.compareUnsigned(name.apply(from), name.apply(until)) >= 0) {
                    return new TreeMap<>(map.comparator());
                }
                NavigableMap<byte[], Item<?>> tail = from == null ? map : map.tailMap(name.apply(from), true);
                return until == null ? tail : tail.headMap(name.apply(until), false);
            }
        };
    }

    /** It finds its place afresh at each step, so it sees the changes that lie ahead. */
    private static <K, V> Iterator<Map.Entry<K, V>> walk(NavigableMap<byte[], Item<?>> map, Function<byte[], K> key) {
        return new Iterator<>() {
            private byte[] last;

            @Override
            public boolean hasNext() {
                return last == null ? !map.isEmpty() : map.higherKey(last) != null;
            }

            @Override
            public Map.Entry<K, V> next() {
                last = last == null ? map.firstKey() : map.higherKey(last);
                return Map.entry(key.apply(last), PlainCollections.<V>valueOf(map.get(last)));
            }
        };
    }

    private Item<?> item(String state, Object value) {
        return new Item<>(value, nowMillis + lifetimes.applyAsLong(state));
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // A state holds only what its spec says.
    private static <T> T valueOf(Item<?> item) {
        return (T) item.value();
    }
}
