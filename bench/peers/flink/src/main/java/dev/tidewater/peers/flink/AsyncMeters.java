package dev.tidewater.peers.flink;

import static org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

import dev.tidewater.peers.job.Effects;
import dev.tidewater.peers.job.MeteringJob;
import dev.tidewater.peers.job.Stored;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The keyed function for ForSt, which keeps its files in the shared store only under the asynchronous state API. Flink
 * holds back a meter's next event until all of this one's reads and writes are done, and runs other meters meanwhile.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open() first.
final class AsyncMeters extends KeyedProcessFunction<String, Input, ProducerRecord<byte[], byte[]>> {
    private final int partitions;
    private transient MeteringJob job;
    private transient ValueState<byte[]> head;
    private transient MapState<Long, byte[]> pages;

    AsyncMeters(int partitions) {
        this.partitions = partitions;
    }

    @Override
    public void open(OpenContext context) {
        job = new MeteringJob(partitions, false);
        head = getRuntimeContext().getState(new ValueStateDescriptor<>("head", BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
        pages = getRuntimeContext()
                .getMapState(new MapStateDescriptor<>("pages", Types.LONG, BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public void processElement(Input input, Context context, Collector<ProducerRecord<byte[], byte[]>> out) {
        head.asyncValue().thenAccept(bytes -> attempt(input, new Fetched(bytes), out));
    }

    /** An event learns from its first attempt which pages to fetch, side by side. */
    private void attempt(Input input, Fetched fetched, Collector<ProducerRecord<byte[], byte[]>> out) throws Exception {
        Effects effects = input.applyTo(job, fetched);
        if (fetched.lacksPages()) {
            fetched.fetchFrom(pages).thenAccept(_ -> attempt(input, fetched, out));
            return;
        }
        if (effects.head() != null) {
            head.asyncUpdate(effects.head());
        }
        effects.pages().forEach((number, page) -> {
            if (page.length == 0) {
                pages.asyncRemove(number);
            } else {
                pages.asyncPut(number, page);
            }
        });
        effects.outputs().forEach(out::collect);
    }

    /** What has arrived of a meter's state. A page that has not reads as absent, and is noted. */
    private static final class Fetched implements Stored {
        private final byte @Nullable [] head;
        private final Map<Long, byte[]> present = new HashMap<>();
        private final Set<Long> answered = new HashSet<>();
        private final Set<Long> wanted = new HashSet<>();
        private boolean wantsAll;
        private boolean hasAll;

        Fetched(byte @Nullable [] head) {
            this.head = head;
        }

        @Override
        public byte @Nullable [] head() {
            return head;
        }

        @Override
        public byte @Nullable [] page(long number) {
            if (!answered.contains(number)) {
                wanted.add(number);
            }
            return present.get(number);
        }

        @Override
        public Iterable<Map.Entry<Long, byte[]>> allPages() {
            wantsAll = true;
            return present.entrySet();
        }

        boolean lacksPages() {
            return !hasAll && (wantsAll || !wanted.isEmpty());
        }

        StateFuture<?> fetchFrom(MapState<Long, byte[]> pages) {
            if (wantsAll) {
                hasAll = true;
                return pages.asyncEntries()
                        .thenCompose(all -> all.onNext(page -> {
                            present.put(page.getKey(), page.getValue());
                        }));
            }
            List<StateFuture<Void>> reads = wanted.stream()
                    .map(number -> pages.asyncGet(number).thenAccept(page -> present.compute(number, (_, _) -> page)))
                    .toList();
            answered.addAll(wanted);
            wanted.clear();
            return StateFutureUtils.combineAll(reads);
        }
    }
}
