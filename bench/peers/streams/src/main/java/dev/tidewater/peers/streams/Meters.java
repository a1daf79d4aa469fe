package dev.tidewater.peers.streams;

import dev.tidewater.examples.metering.MeteringAccounts;
import java.util.Optional;
import dev.tidewater.peers.job.Effects;
import dev.tidewater.peers.job.MeteringJob;
import dev.tidewater.peers.job.Stored;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.internals.CacheFlushListener;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.jspecify.annotations.Nullable;

/** The first processor. The input is already partitioned by meter, so there is no shuffle. */
@SuppressWarnings("NullAway.Init") // Streams calls init() first.
final class Meters implements Processor<byte[], byte[], byte[], byte[]>, Stored {
    private static final String NAME = "meters";
    private static final String HEADS = "heads";
    private static final String PAGES = "pages";

    private final MeteringJob job;
    private final Map<Bytes, Record<byte[], byte[]>> latestResults = new HashMap<>();
    private ProcessorContext<byte[], byte[]> context;
    private KeyValueStore<Bytes, byte[]> heads;
    private KeyValueStore<Bytes, byte[]> pages;
    private byte[] meter;

    private Meters(int partitions, boolean hasAccounts) { this.job = new MeteringJob(partitions, hasAccounts);
    }

    static Topology topology(int partitions, boolean hasAccounts) {
        var bytes = Serdes.ByteArray();
        Topology topology = new Topology()
                .addSource("input", bytes.deserializer(), bytes.deserializer(), MeteringJob.INPUT_TOPIC)
                .addProcessor(NAME, () -> new Meters(partitions, hasAccounts), "input")
                // Caching the pages too gained nothing. See journal/decisions/fair-peers.md.
                .addStateStore(store(HEADS).withCachingEnabled(), NAME)
                .addStateStore(store(PAGES), NAME);
        for (String topic : MeteringJob.OUTPUT_TOPICS) {
            topology.addSink(topic, topic, bytes.serializer(), bytes.serializer(), NAME);
        }
        if (hasAccounts) {
String charges = MeteringAccounts.CHARGES.topic();
Accounts.addTo(topology.addSink(charges, charges, bytes.serializer(), bytes.serializer(), NAME));
}
return topology;
    }

    static StoreBuilder<KeyValueStore<Bytes, byte[]>> store(String name) {
        return Stores.keyValueStoreBuilder(Stores.persistentKeyValueStore(name), Serdes.Bytes(), Serdes.ByteArray());
    }

    @Override
    public void init(ProcessorContext<byte[], byte[]> context) {
        this.context = context;
        heads = context.getStateStore(HEADS);
        pages = context.getStateStore(PAGES);
        forwardResultsOnFlush(context, heads, latestResults, MeteringJob.UPSERT_TOPIC);
    }

    @Override
    public void process(Record<byte[], byte[]> record) {
        meter = record.key();
        RecordMetadata place = context.recordMetadata().orElseThrow();
        Effects effects;
        try {
            effects = job.apply(meter, record.value(), place.partition(), place.offset(), this);
        } catch (Exception e) {
            throw new StreamsException("cannot process offset " + place.offset() + " of " + context.taskId(), e);
        }
        for (ProducerRecord<byte[], byte[]> output : effects.outputs()) {
            var outgoing = new Record<>(output.key(), output.value(), record.timestamp(), output.headers());
            if (output.topic().equals(MeteringJob.UPSERT_TOPIC)) {
                latestResults.put(Bytes.wrap(meter), outgoing);
            } else {
                context.forward(outgoing, output.topic());
            }
        }
        if (effects.head() != null) {
            heads.put(Bytes.wrap(meter), effects.head());
        }
        effects.pages().forEach((number, page) -> pages.put(pageKey(number), page.length == 0 ? null : page));
    }

    /**
     * Writes a meter's result when its head leaves the cache, which is at each commit at the latest. The DSL's tables do
     * the same; the Processor API has no public hook for it, and a second store just for this would cost more.
     */
    @SuppressWarnings("unchecked")
    static void forwardResultsOnFlush(ProcessorContext<byte[], byte[]> context, KeyValueStore<Bytes, byte[]> heads, Map<Bytes, Record<byte[], byte[]>> latestResults, String topic) {
        var internal = (InternalProcessorContext<byte[], byte[]>) context;
        var self = internal.currentNode();
        CacheFlushListener<Bytes, byte[]> listener = flushed -> {
            var interrupted = internal.currentNode();
            internal.setCurrentNode(self);
            try {
                Optional.ofNullable(latestResults.remove(flushed.key())).ifPresent(result -> context.forward(result, topic));
            } finally {
                internal.setCurrentNode(interrupted);
            }
        };
        if (!((CachedStateStore<Bytes, byte[]>) heads).setFlushListener(listener, false)) {
            throw new StreamsException("the store of head records has no cache, so no result would be written");
        }
    }

    @Override
    public byte @Nullable [] head() {
        return heads.get(Bytes.wrap(meter));
    }

    @Override
    public byte @Nullable [] page(long number) {
        return pages.get(pageKey(number));
    }

    @Override
    public Iterable<Map.Entry<Long, byte[]>> allPages() {
        List<Map.Entry<Long, byte[]>> all = new ArrayList<>();
        try (KeyValueIterator<Bytes, byte[]> scan = pages.range(pageKey(0), pageKey(Long.MAX_VALUE))) {
            scan.forEachRemaining(page -> {
                long number = ByteBuffer.wrap(page.key.get()).getLong(Integer.BYTES + meter.length);
                all.add(Map.entry(number, page.value));
            });
        }
        return all;
    }

    /** The length comes first, so that no other meter's pages sort among this one's. */
    private Bytes pageKey(long number) {
        return Bytes.wrap(ByteBuffer.allocate(Integer.BYTES + meter.length + Long.BYTES)
                .putInt(meter.length)
                .put(meter)
                .putLong(number)
                .array());
    }
}
