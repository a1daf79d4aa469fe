package dev.tidewater.node.drill;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.time.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the newest input that the job has <em>committed</em>. A record that hangs or kills a worker is committed only by
 * a skip, and is then left out, so it cannot do the same to the spares, just when they are needed. This blocks, and so must not run on the engine's loop.
 */
public final class InputSampler implements Supplier<InputSample> {
    private static final int PARTITIONS_PER_TOPIC = 4;
    private static final int RECORDS_PER_PARTITION = 5000;
    private static final int RESULTS_PER_OUTPUT = 200;
    private static final int BYTES_PER_PARTITION = 1 << 20;
    private static final int MAX_RECORD_BYTES = 64 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Executor loop;
    private final Log log;
    private final Consumer<Consumer<Result<JobStatus>>> askStatus;
    private final List<String> outputs;

    /** The log and the status are used only on the loop. */
    public InputSampler(Executor loop, Log log, Consumer<Consumer<Result<JobStatus>>> askStatus, List<String> outputs) {
        this.loop = loop;
        this.log = log;
        this.askStatus = askStatus;
        this.outputs = outputs;
    }

    /** Whatever fails is left out. */
    @Override
    public InputSample get() {
        return ask(askStatus).map(this::sample).orElse(InputSample.EMPTY);
    }

    private InputSample sample(JobStatus status) {
        Map<String, List<Entry>> topics = new HashMap<>();
        Map<String, List<Entry>> internal = new HashMap<>();
        List<RangeStatus> ranges = status.ranges();
        long position = 0;
        for (JobStatus.Stage stage : status.stages()) {
            boolean isInternal = !stage.senders().isEmpty();
            Map<Integer, Long> committed = ranges.stream()
                    .filter(range -> stage.has(range.range()))
                    .collect(Collectors.toMap(range -> stage.indexOf(range.range()), stage::homeOffsetOf, Math::min));
            committed.values().removeIf(offset -> offset <= 0);
            position += isInternal
                    ? 0
                    : committed.values().stream().mapToLong(Long::longValue).sum();
            List<Integer> indexes = new ArrayList<>(committed.keySet());
            Collections.shuffle(indexes);
            List<Entry> entries = new ArrayList<>();
            for (int index : indexes.subList(0, Math.min(indexes.size(), PARTITIONS_PER_TOPIC))) {
                Partition partition = new Partition(stage.topic(), index);
                Set<Long> skipped = status.skipped().stream()
                        .filter(site -> site.partition().equals(partition))
                        .map(CallSite::offset)
                        .collect(Collectors.toSet());
                read(
                        partition,
                        committed.getOrDefault(index, 0L),
                        isInternal ? RESULTS_PER_OUTPUT : RECORDS_PER_PARTITION,
                        isInternal,
                        skipped,
                        entries);
            }
            if (isInternal) {
                internal.put(stage.name(), entries);
            } else if (!entries.isEmpty()) {
                topics.put(stage.topic(), entries);
            }
        }
        return new InputSample(topics, internal, topics.isEmpty() ? Map.of() : newestResults(), position);
    }

    private Map<String, List<Entry>> newestResults() {
        Map<String, List<Entry>> results = new HashMap<>();
        for (String topic : outputs) {
            List<Entry> entries = new ArrayList<>();
            read(new Partition(topic, 0), Long.MAX_VALUE, RESULTS_PER_OUTPUT, false, Set.of(), entries);
            results.put(topic, entries);
        }
        return results;
    }

    private void read(
            Partition partition, long limit, int count, boolean isInternal, Set<Long> skipped, List<Entry> into) {
        Log.Extent extent = this.<Log.Extent>ask(then -> log.estimateExtent(partition, then))
                .orElse(new Log.Extent(0, 0));
        long until = Math.min(limit, extent.end());
        long offset = Math.max(extent.start(), until - count);
        long bytes = 0;
        while (offset < until && bytes < BYTES_PER_PARTITION) {
            long from = offset;
            Records records = this.<Records>ask(then -> log.read(partition, from, BYTES_PER_PARTITION, then))
                    .orElse(null);
            if (records == null || records.nextOffset() <= from) {
                return;
            }
            for (int i = 0; i < records.count() && records.offsets()[i] < until; i++) {
                if (isInternal && (!Envelope.holdsEvent(records, i) || Envelope.holdsPartial(records, i))) {
                    continue;
                }
                int envelope = isInternal ? Envelope.headerBytes(records, i) : 0;
                Entry entry = new Entry(
                        copy(records, records.keyStarts()[i], records.keyLengths()[i]),
                        copy(records, records.valueStarts()[i] + envelope, records.valueLengths()[i] - envelope),
                        OutputRecords.headersOf(records, i, OutputRecords.MAX_INPUT_HEADERS)
                                .orElse(List.of()));
                bytes += entry.bytes();
                if (entry.bytes() <= MAX_RECORD_BYTES
                        && !records.isOversized(i)
                        && !skipped.contains(records.offsets()[i])) {
                    into.add(entry);
                }
            }
            offset = records.nextOffset();
        }
    }

    private static byte @Nullable [] copy(Records records, int start, int length) {
        return length < 0 ? null : Arrays.copyOfRange(records.data(), start, start + length);
    }

    private <T> Optional<T> ask(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
        loop.execute(() -> call.accept(result ->
                answer.complete(result instanceof Result.Ok<T>(T value) ? Optional.of(value) : Optional.empty())));
        return answer.completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
