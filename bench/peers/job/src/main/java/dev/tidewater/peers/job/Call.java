package dev.tidewater.peers.job;

import dev.tidewater.api.Context;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The context of one event. It offers just what metering uses, so that a peer pays for no generality: one value, one
 * map with numbers for keys, and outputs under the event's own key but for those to the next stage.
 */
final class Call implements Context {
    private final byte[] key;
    private final Pages pages;
    private final List<ProducerRecord<byte[], byte[]>> outputs = new ArrayList<>(2);
    private byte @Nullable [] head;

    Call(byte[] key, Stored stored) throws IOException {
        this.key = key;
        this.pages = new Pages(stored);
        this.head = stored.head();
    }

    Effects effects() {
        return new Effects(head, pages.changes(), outputs);
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        if (!spec.name().equals("meter")) {
            throw unused("a second value");
        }
        return new ValueState<>() {
            @Override
            public @Nullable T get() {
                return head == null ? null : spec.codec().decode(head, 0, head.length);
            }

            @Override
            public void set(T value) {
                head = spec.codec().encode(value);
            }

            @Override
            public void clear() {
                throw unused("clearing a value");
            }
        };
    }

    @Override
    @SuppressWarnings("unchecked") // Metering's one map is keyed by slot number.
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        return (MapState<K, V>) new PagedMap<>(pages, spec.valueCodec());
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        throw unused("lists");
    }

    @Override
    public <K, V> void emit(Output<K, V> output, K id, V value) {
        byte[] bytes = value instanceof byte[] raw ? raw : output.valueCodec().encode(value);
        byte[] keyBytes = output.isInternal() ? output.keyCodec().encode(id) : key;
outputs.add(new ProducerRecord<>(output.topic(), keyBytes, bytes));
    }

    @Override
    public <Q, A> A call(Service<Q, A> service, Q request) {
        throw new UnsupportedOperationException("this job calls no services");
    }

    @Override
    public Timers timers() {
        throw unused("timers");
    }

    @Override
    public long timestampMillis() {
        throw unused("record timestamps");
    }

    private static UnsupportedOperationException unused(String what) {
        return new UnsupportedOperationException("metering has begun to use " + what + "; add that to the peers' Call");
    }
}
