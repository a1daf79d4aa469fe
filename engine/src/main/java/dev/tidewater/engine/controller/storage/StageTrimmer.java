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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Trims the topics between stages. They have no retention, which would also delete what a stage has yet to read. */
public final class StageTrimmer {
    /** Well over the day for which a broker remembers a producer, since a publisher may have to find its last batch. */
    static final Duration KEPT_AT_LEAST = Duration.ofDays(7);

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

    /** @param roots every checkpoint that a range may yet be read from */
    public void trimIfDue(JobTopology layout, List<Checkpoint> roots) {
        if (ports.loop().nanos() - dueNanos < 0) {
            return;
        }
        dueNanos = ports.loop().nanos() + INTERVAL.toNanos();
        Map<Integer, List<Checkpoint>> byPartition = roots.stream()
                .collect(Collectors.groupingBy(root -> root.range().partition(), TreeMap::new, Collectors.toList()));
        byPartition.forEach((number, readers) -> {
            Partition partition = layout.source(number);
            // An offset from before a reset may be of a topic that has gone.
            boolean resetting = readers.stream()
                    .anyMatch(root -> layout.inputs()
                            .get(layout.stageOf(number))
                            .state()
                            .hasBeenResetSince(partition.index(), root.epoch()));
            if (topics.useOf(partition.topic()) == TopicUse.BETWEEN_STAGES && !resetting && coverAllKeys(readers)) {
                trim(
                        partition,
                        readers.stream().mapToLong(Checkpoint::offset).min().orElseThrow());
            }
        });
    }

    private void trim(Partition partition, long read) {
        Moment asked = Moment.now(ports.loop());
        ports.log().findFirstSince(partition, ports.log().nowMillis() - KEPT_AT_LEAST.toMillis(), result -> {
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
    private static boolean coverAllKeys(List<Checkpoint> readers) {
        int covered = Slice.ALL.from();
        for (Slice slice : readers.stream()
                .map(root -> root.range().slice())
                .sorted(Comparator.comparingInt(Slice::from))
                .toList()) {
            covered = slice.from() <= covered ? Math.max(covered, slice.until()) : covered;
        }
        return covered == Slice.ALL.until();
    }
}
