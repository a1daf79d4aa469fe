package dev.tidewater.node.drill;

import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Plays a sample into a drill's input over and over: a few records at a time, as traffic comes, and no faster than they are
 * processed. It stamps them from a clock that runs fast, so that timers and windows fire.
 */
final class SampleFeed {
    private static final Duration INTERVAL = Duration.ofMillis(1);
    private static final int RECORDS_PER_INTERVAL = 20;
    private static final int MAX_UNPROCESSED = 20_000;

    /** A larger record counts as several, which bounds the memory and the disk that a drill takes. */
    private static final int BYTES_PER_RECORD = 256;

    private static final long MILLIS_PER_RECORD = 5;
    private static final int RECORDS_PER_LEAP = 4000;
    private static final long LEAP_MILLIS = Duration.ofHours(1).toMillis();
    private static final int RECORDS_PER_TICK = 1000;

    private record Source(Stage<?, ?> stage, LongFunction<Entry> entries) {}

    private final MemoryLog log;
    private final Loop loop;
    private final int partitions;
    private final List<Stage<?, ?>> inputs;
    private final List<Source> sources;
    private final long weight;
    private final Map<Partition, Long> unprocessed = new HashMap<>();
    private long next;
    private long credit;
    private long millis = System.currentTimeMillis();
    private boolean started;
    private byte[] lastKey = {1};

    SampleFeed(Job job, InputSample sample, MemoryLog log, Loop loop, int partitions) {
        this.log = log;
        this.loop = loop;
        this.partitions = partitions;
        this.inputs = job.stages().stream().filter(stage -> !stage.isInternal()).toList();
        this.sources = inputs.stream()
                .filter(stage ->
                        stage.input().equals(StandIn.INPUT) || sample.topics().containsKey(stage.input()))
                .map(stage -> sourceOf(stage, sample.topics().getOrDefault(stage.input(), List.of())))
                .toList();
        double meanBytes = sample.topics().values().stream()
                .mapToDouble(entries -> entries.stream().collect(Collectors.averagingLong(Entry::bytes)))
                .max()
                .orElse(0);
        this.weight = 1 + (long) meanBytes / BYTES_PER_RECORD;
    }

    private Source sourceOf(Stage<?, ?> stage, List<Entry> entries) {
        return new Source(
                stage,
                number -> entries.isEmpty()
                        ? StandIn.event(number, millis)
                        : entries.get((int) (number % entries.size())));
    }

    /** Topics between stages count too, or a slow later stage would let them fill the heap. */
    void keepAheadOf(JobStatus status) {
        Map<Integer, Long> processed = status.ranges().stream()
                .collect(Collectors.toMap(range -> range.range().partition(), RangeStatus::offset, Math::min));
        Map<Partition, Long> slowest = new HashMap<>();
        for (JobStatus.Stage stage : status.stages()) {
            for (int i = 0; i < stage.partitions(); i++) {
                long offset = processed.getOrDefault(stage.ids().idOf(i), 0L);
                slowest.merge(new Partition(stage.topic(), i), offset, Math::min);
            }
        }
        slowest.forEach((partition, offset) -> {
            log.trim(partition, offset, _ -> {});
            log.extent(partition, result -> {
                if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                    unprocessed.put(partition, extent.end() - extent.start());
                }
            });
        });
        if (!started) {
            started = true;
            feed();
        }
    }

    /** Until then a quiet compiler may only mean that little has run, and that no window has closed. */
    boolean hasPlayedEnough() {
        return next * weight >= 3L * RECORDS_PER_LEAP;
    }

    /** One of the first stage's. */
    byte[] someKey() {
        return lastKey;
    }

    private void feed() {
        long waiting = unprocessed.values().stream().mapToLong(Long::longValue).sum();
        if (waiting * weight < MAX_UNPROCESSED) {
            for (credit += RECORDS_PER_INTERVAL; credit >= weight; credit -= weight) {
                addNext();
            }
        }
        loop.schedule(INTERVAL, this::feed);
    }

    private void addNext() {
        Source source = sources.get((int) (next % sources.size()));
        Entry entry = source.entries().apply(next / sources.size());
        Partitioner partitioner = source.stage().partitioner();
        byte[] key = entry.key();
        int index = key == null || partitioner == Partitioner.NONE
                ? (int) (next / sources.size() % partitions)
                : Keys.partition(partitioner, key, 0, key.length, partitions);
        add(new Partition(source.stage().input(), index), entry);
        if (key != null && source.equals(sources.getFirst())) {
            lastKey = key;
        }
        next++;
        millis += next % RECORDS_PER_LEAP == 0 ? LEAP_MILLIS : MILLIS_PER_RECORD;
        if (next % RECORDS_PER_TICK == 0) {
            tick();
        }
    }

    /** An empty record is a bad one, but it moves the watermark of a partition that the sample has nothing for. */
    private void tick() {
        for (Stage<?, ?> stage : inputs) {
            for (int index = 0; index < partitions; index++) {
                add(new Partition(stage.input(), index), new Entry(null, null, List.of()));
            }
        }
    }

    private void add(Partition partition, Entry entry) {
        log.add(partition, entry, millis);
        unprocessed.merge(partition, 1L, Long::sum);
    }
}
