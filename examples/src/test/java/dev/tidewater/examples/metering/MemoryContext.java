package dev.tidewater.examples.metering;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Scan;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Runs the job for one key. State is held as bytes, so the codecs are tested too. */
final class MemoryContext implements Context {
    static final ObjectMapper JSON = new ObjectMapper();

    final NavigableMap<byte[], byte[]> map = new TreeMap<>(Arrays::compareUnsigned);
    final Map<String, byte[]> values = new HashMap<>();

    private final Stage<?, ?> job = new Metering().jobWith(Map.of()).stages().get(0);
    private final Map<String, List<JsonNode>> emitted = new HashMap<>();
    private final byte[] key;

    MemoryContext(byte[] key) {
        this.key = key;
    }

    void send(String event) throws Exception {
        emitted.clear();
        process(job, Codecs.STRING.encode(event));
    }

    /** What the last event wrote to a topic. */
    List<JsonNode> emitted(String topic) {
        return emitted.getOrDefault(topic, List.of());
    }

    JsonNode view() {
        byte[] answer = view(job);
        return answer == null ? null : parse(answer);
    }

    @Override
    public <K, V> void emit(Output<K, V> output, K outputKey, V outputValue) {
        assertThat(output.keyCodec().encode(outputKey)).isEqualTo(key);
        emitted.computeIfAbsent(output.topic(), topic -> new ArrayList<>())
                .add(parse(output.valueCodec().encode(outputValue)));
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return new ValueState<>() {
            @Override
            public T get() {
                return decode(spec.codec(), values.get(spec.name()));
            }

            @Override
            public void set(T next) {
                values.put(spec.name(), spec.codec().encode(next));
            }

            @Override
            public void clear() {
                values.remove(spec.name());
            }
        };
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        Codec<K> keys = spec.keyCodec();
        return new MapState<>() {
            @Override
            public V get(K entryKey) {
                return decode(spec.valueCodec(), map.get(keys.encode(entryKey)));
            }

            @Override
            public void put(K entryKey, V entryValue) {
                map.put(keys.encode(entryKey), spec.valueCodec().encode(entryValue));
            }

            @Override
            public void remove(K entryKey) {
                map.remove(keys.encode(entryKey));
            }

            @Override
            public Scan<Map.Entry<K, V>> scan(K from, K until) {
                return Scan.over(read(from == null ? map : map.subMap(keys.encode(from), keys.encode(until))));
            }

            @Override
            public void removeRange(K from, K until) {
                throw new AssertionError("metering removes slots one by one");
            }

            private List<Map.Entry<K, V>> read(Map<byte[], byte[]> part) {
                return part.entrySet().stream()
                        .map(e -> Map.entry(decode(keys, e.getKey()), decode(spec.valueCodec(), e.getValue())))
                        .toList();
            }
        };
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        throw new AssertionError("metering keeps no list");
    }

    @Override
    public long timestampMillis() {
        throw new AssertionError("metering goes by the meter's clock");
    }

    @Override
    public <Q, A> A call(Service<Q, A> service, Q request) {
        throw new UnsupportedOperationException("this job calls no services");
    }

    @Override
    public Timers timers() {
        throw new AssertionError("metering has no timers");
    }

    private <K, V> void process(Stage<K, V> typed, byte[] event) throws Exception {
        typed.function().process(decode(typed.keyCodec(), key), decode(typed.valueCodec(), event), this);
    }

    private <K> byte[] view(Stage<K, ?> typed) {
        return typed.view().read(decode(typed.keyCodec(), key), this);
    }

    /** Decodes from the middle of a larger array, as the engine does. */
    private static <T> T decode(Codec<T> codec, byte[] bytes) {
        if (bytes == null) {
            return null;
        }
        byte[] padded = new byte[bytes.length + 6];
        Arrays.fill(padded, (byte) '1');
        System.arraycopy(bytes, 0, padded, 3, bytes.length);
        return codec.decode(padded, 3, bytes.length);
    }

    static JsonNode parse(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
