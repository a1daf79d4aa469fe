package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Trims the topics between stages. They have no retention, which would also delete what a stage has yet to read.
 *
 * <p>What has been read goes after an hour if nobody can need it: no fallback would read it again, no publisher would search it for a
 * batch, and no copy of a batch in it can still arrive. Otherwise it goes after a week.
 */
public final class StageTrimmer {
    /** Well over the day for which a broker remembers a producer, since a publisher may have to find its last batch. */
    static final Duration KEPT_IF_IN_DOUBT = Duration.ofDays(7);

    /** Leaves room for clocks that differ, and time to look at what a stage was sent. */
    static final Duration KEPT_AT_LEAST = Duration.ofHours(1);

    static final Duration INTERVAL = Duration.ofMinutes(5);

    private final Ports ports;
    private final Topics topics;
    private final Consumer<Runnable> whenConfirmed;
    private long dueNanos;

    /** @param whenConfirmed runs an action once it is known that no later leader had taken over */
    public StageTrimmer(Ports ports, Topics topics, Consumer<Runnable> whenConfirmed) {
        this.ports = ports;
        this.topics = topics;
        this.whenConfirmed = whenConfirmed;
        dueNanos = ports.loop().nanos();
    }

    /**
     * @param roots every checkpoint that a range may yet be read from, but for the fallbacks
     * @param floors gives the offset below which no publisher will search a partition
     */
    public void trimIfDue(
            JobTopology layout,
            List<Checkpoint> roots,
            Collection<Checkpoint> fallbacks,
            ToLongFunction<Partition> floors) {
        if (ports.loop().nanos() - dueNanos < 0) {
            return;
        }
        dueNanos = ports.loop().nanos() + INTERVAL.toNanos();
        Map<Integer, List<Checkpoint>> byPartition = roots.stream()
                .collect(Collectors.groupingBy(root -> logOf(root, layout), TreeMap::new, Collectors.toList()));
        Map<Integer, Long> fallenBack = fallbacks.stream()
                .collect(Collectors.toMap(fallback -> logOf(fallback, layout), Checkpoint::offset, Math::min));
        Map<String, List<Map.Entry<Partition, Long>>> unneeded = new TreeMap<>();
        byPartition.forEach((number, readers) -> {
            Partition partition = layout.source(number);
            // An offset from before a reset may be of a topic that has gone.
            boolean resetting = readers.stream()
                    .anyMatch(root -> layout.inputs()
                            .get(layout.stageOf(number))
                            .state()
                            .hasBeenResetSince(partition.index(), root.epoch()));
            if (topics.useOf(partition.topic()) == TopicUse.BETWEEN_STAGES
                    && !resetting
                    && layout.readersOf(layout.stageOf(number), partition.index())
                            .allMatch(home -> coverAllKeys(home, readers))) {
                long read = readers.stream().mapToLong(Checkpoint::offset).min().orElseThrow();
                long needed =
                        Math.min(Math.min(read, fallenBack.getOrDefault(number, read)), floors.applyAsLong(partition));
                if (needed < read) {
                    trim(partition, read, KEPT_IF_IN_DOUBT.toMillis());
                }
                if (needed > 0) {
                    unneeded.computeIfAbsent(partition.topic(), _ -> new ArrayList<>())
                            .add(Map.entry(partition, needed));
                }
            }
        });
        unneeded.forEach(this::trimPromptly);
    }

    /** A log that partitions share is trimmed behind the slowest of them all. */
    private static int logOf(Checkpoint checkpoint, JobTopology layout) {
        return layout.firstInLogOf(checkpoint.range().partition());
    }

    /** A stamp can be ahead by one limit, and its batch is taken for another. */
    private void trimPromptly(String topic, List<Map.Entry<Partition, Long>> offsets) {
        Moment asked = Moment.now(ports.loop());
        ports.log().findStampLimit(topic, result -> {
            long limitMillis = result instanceof Result.Ok<Long>(Long millis) ? millis : Long.MAX_VALUE;
            long keptMillis =
                    Math.max(KEPT_AT_LEAST.toMillis(), 2 * Math.min(limitMillis, KEPT_IF_IN_DOUBT.toMillis() / 2));
            if (!Moment.now(ports.loop()).mayBeLaterThan(asked, Log.MAX_TRIM_WAIT_NANOS)) {
                offsets.forEach(each -> trim(each.getKey(), each.getValue(), keptMillis));
            }
        });
    }

    private void trim(Partition partition, long read, long keptMillis) {
        Moment asked = Moment.now(ports.loop());
        ports.log().findFirstSince(partition, ports.log().nowMillis() - keptMillis, result -> {
            if (result instanceof Result.Ok<Long>(Long young) && Math.min(read, young) > 0) {
                whenConfirmed.accept(() -> {
                    // Kafka trims by name. After a long pause, the name may be that of a new topic, which nobody has
                    // read.
                    if (!Moment.now(ports.loop()).mayBeLaterThan(asked, Log.MAX_TRIM_WAIT_NANOS)) {
                        ports.log().trim(partition, Math.min(read, young), _ -> {});
                    }
                });
            }
        });
    }

    /** A range that has never been adopted has no checkpoint, and has read nothing. */
    private static boolean coverAllKeys(int partition, List<Checkpoint> readers) {
        int covered = Slice.ALL.from();
        for (Slice slice : readers.stream()
                .filter(root -> root.range().partition() == partition)
                .map(root -> root.range().slice())
                .sorted(Comparator.comparingInt(Slice::from))
                .toList()) {
            covered = slice.from() <= covered ? Math.max(covered, slice.until()) : covered;
        }
        return covered == Slice.ALL.until();
    }
}
