package dev.tidewater.peers.flink;

import dev.tidewater.examples.metering.MeteringAccounts;
import static org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

import dev.tidewater.peers.job.Effects;
import dev.tidewater.peers.job.MeteringJob;
import dev.tidewater.peers.job.Stored;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The keyed function for RocksDB. Head records and pages are cached on the heap, so an ordinary reading costs only its puts. */
@SuppressWarnings("NullAway.Init") // Flink calls open() first.
final class Meters extends KeyedProcessFunction<String, Input, ProducerRecord<byte[], byte[]>> implements Stored {
    /** Of each kind. Together that is about 250 MB, like Streams' record cache. */
    private static final int MAX_CACHED = 500_000;

    static final OutputTag<Input> CHARGES = new OutputTag<>("charges", Types.VALUE(Input.class));

private record PageId(String meter, long number) {}

    private final int partitions;
private final boolean hasAccounts;
    private transient MeteringJob job;
    private transient ValueState<byte[]> head;
    private transient MapState<Long, byte[]> pages;

    /** Never stale: a meter changes owner only by a restart, which opens a new function. */
    private transient Map<String, byte[]> cachedHeads;

    private transient Map<PageId, byte[]> cachedPages;
    private transient String meter;

    Meters(int partitions, boolean hasAccounts) {
this.hasAccounts = hasAccounts;
        this.partitions = partitions;
    }

    @Override
    public void open(OpenContext context) {
        job = new MeteringJob(partitions, hasAccounts);
        cachedHeads = new HashMap<>();
        cachedPages = new HashMap<>();
        head = getRuntimeContext().getState(new ValueStateDescriptor<>("head", BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
        pages = getRuntimeContext()
                .getMapState(new MapStateDescriptor<>("pages", Types.LONG, BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public void processElement(Input input, Context context, Collector<ProducerRecord<byte[], byte[]>> out)
            throws Exception {
        meter = context.getCurrentKey();
        Effects effects = input.applyTo(job, this);
        if (effects.head() != null) {
            head.update(effects.head());
            remember(cachedHeads, meter, effects.head());
        }
        for (Map.Entry<Long, byte[]> page : effects.pages().entrySet()) {
            remember(cachedPages, new PageId(meter, page.getKey()), page.getValue());
            if (page.getValue().length == 0) {
                pages.remove(page.getKey());
            } else {
                pages.put(page.getKey(), page.getValue());
            }
        }
        for (ProducerRecord<byte[], byte[]> output : effects.outputs()) {
if (output.topic().equals(MeteringAccounts.CHARGES.topic())) { context.output(CHARGES, Input.of(output)); } else { out.collect(output); } }
    }

    @Override
    public byte @Nullable [] head() throws IOException {
        byte[] cached = cachedHeads.get(meter);
        return cached != null ? cached : head.value();
    }

    @Override
    public byte @Nullable [] page(long number) throws Exception {
        PageId id = new PageId(meter, number);
        byte[] page = cachedPages.get(id);
        if (page == null) {
            page = Objects.requireNonNullElse(pages.get(number), new byte[0]);
            remember(cachedPages, id, page);
        }
        return page.length == 0 ? null : page;
    }

    @Override
    public Iterable<Map.Entry<Long, byte[]>> allPages() throws Exception {
        return pages.entries();
    }

    static <K, V> void remember(Map<K, V> cache, K key, V value) {
        if (cache.size() >= MAX_CACHED) {
            cache.clear();
        }
        cache.put(key, value);
    }
}
