package dev.tidewater.engine.input;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Fills one term's input queues. Each answer is offered to every range of its partition, and a range that is just ahead
 * of a read in flight waits for that read, so ranges that are near each other fall into step. One that is far behind,
 * or full, reads on its own and holds nobody up.
 */
public final class Inputs {
    private static final long NEAR_OFFSETS = 4096;
    private static final int PARTITIONS_THAT_COVER_A_READ = 4;
    private static final int SAMPLE_READS = 8;
    private static final int SAMPLE_BYTES = 16 << 10;
    private static final long WATCH_NANOS = Duration.ofSeconds(1).toNanos();

    private final Ports ports;
    private final Topics topics;
    private final Layout layout;
    private final Runnable onInput;
    private final int queueBytes;
    private final LongSupplier roundNanos;
    private final LongSupplier earliestMillis;
    private final long retryNanos;
    private final Map<Integer, List<InputQueue>> queues = new TreeMap<>();
    private final Map<Integer, List<Long>> readsInFlight = new HashMap<>();
    private final List<PartitionCheck> partitionChecks;
    private final IdlePartitions idlePartitions;
    private long serial;
    private long lastRoundNanos;
    private long lastWatchNanos;
    private int watchesInFlight;
    private int roundReadsLeft;
    private boolean roundScheduled;
    private boolean sampling;
    private int sampled = -1;

    /**
     * @param roundNanos the time between reads at the end of the log
     * @param earliestMillis a time of day that has surely passed
     */
    public Inputs(
            Ports ports,
            Settings settings,
            Topics topics,
            Layout layout,
            LongSupplier roundNanos,
            LongSupplier earliestMillis,
            Runnable onInput) {
        this.ports = ports;
        this.topics = topics;
        this.layout = layout;
        this.onInput = onInput;
        this.queueBytes = settings.commitBytes();
        this.roundNanos = roundNanos;
        this.earliestMillis = earliestMillis;
        this.retryNanos = settings.heartbeatInterval().toNanos();
        this.partitionChecks = layout.inputs().stream()
                .map(input -> new PartitionCheck(ports, input.topic(), input.partitions(), () -> serial, onInput))
                .toList();
        this.idlePartitions = new IdlePartitions(ports.log(), onInput);
        this.lastRoundNanos = ports.loop().nanos();
        this.lastWatchNanos = lastRoundNanos;
    }

    public InputQueue open(Range range, long offsetHint) {
        InputQueue queue = new InputQueue(range, offsetHint);
        queues.computeIfAbsent(range.partition(), partition -> new ArrayList<>())
                .add(queue);
        return queue;
    }

    public void close(InputQueue queue) {
        queues.computeIfPresent(
                queue.partition(), (partition, open) -> open.remove(queue) && open.isEmpty() ? null : open);
        queue.clear();
    }

    public PartitionCheck partitionCheck(int partition) {
        return partitionChecks.get(layout.stageOf(partition));
    }

    /** Whether records of the latest round are still to come, or to be processed. */
    public boolean isRoundUnfinished() {
        return roundReadsLeft > 0 || lag() > 0;
    }

    /** How many offsets the ranges are behind, all together. */
    public long lag() {
        long lag = 0;
        for (List<InputQueue> open : queues.values()) {
            for (InputQueue queue : open) {
                lag += queue.lag();
            }
        }
        return lag;
    }

    /** Reads for the queues that have room. Those at the end of the log read in rounds, which makes for fewer, fuller reads. */
    public void refill() {
        long now = ports.loop().nanos();
        long intervalNanos = roundNanos.getAsLong();
        boolean roundIsDue = now - lastRoundNanos >= intervalNanos;
        for (List<InputQueue> open : queues.values()) {
            open.sort(Comparator.comparingLong(InputQueue::readOffset));
            for (InputQueue queue : open) {
                if (!wantsRead(queue, now)) {
                    continue;
                }
                if (roundIsDue || queue.isBehind()) {
                    if (roundIsDue && lastRoundNanos != now) {
                        lastRoundNanos = now;
                        roundReadsLeft = 0;
                    }
                    read(queue.partition(), queue.readOffset());
                } else if (!roundScheduled) {
                    roundScheduled = true;
                    ports.loop().schedule(lastRoundNanos + intervalNanos - now, () -> {
                        roundScheduled = false;
                        refill();
                    });
                }
            }
        }
    }

    /** A range that is held stops reading once its queue is full, and only this tells it how far behind it falls. */
    public void watchEnds() {
        long now = ports.loop().nanos();
        if (now - lastWatchNanos < WATCH_NANOS || watchesInFlight > 0) {
            return;
        }
        lastWatchNanos = now;
        for (List<InputQueue> open : queues.values()) {
            for (InputQueue queue : open) {
                if (!queue.offered && queue.readOffset() >= 0) {
                    watchEnd(queue);
                }
                queue.offered = false;
            }
        }
    }

    private void watchEnd(InputQueue queue) {
        watchesInFlight++;
        ports.log().estimateExtent(layout.locate(queue.partition()), result -> {
            watchesInFlight--;
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                queue.watchedEnd = extent.end();
            }
        });
    }

    /** Follows the end of some partition for a few reads, for no range, unless it is doing so already. */
    public void sample() {
        if (!sampling) {
            sampling = true;
            // Always the same one, or a spare would end up with connections to every broker.
            sampled = sampled >= 0 ? sampled : ports.random().nextInt(layout.inputPartitions());
            Partition partition = layout.locate(sampled);
            ports.log()
                    .estimateExtent(partition, extent -> sample(partition, extent.map(Log.Extent::end), SAMPLE_READS));
        }
    }

    private void sample(Partition partition, Result<Long> offset, int readsLeft) {
        if (readsLeft > 0 && offset instanceof Result.Ok<Long>(Long from)) {
            ports.log()
                    .read(
                            partition,
                            from,
                            SAMPLE_BYTES,
                            read -> sample(partition, read.map(Records::nextOffset), readsLeft - 1));
        } else {
            sampling = false;
        }
    }

    private boolean wantsRead(InputQueue queue, long now) {
        if (queue.readOffset() < 0 || queue.queuedBytes() >= readAheadBytes() || now < queue.retryAtNanos) {
            return false;
        }
        for (long offset : readsInFlight.getOrDefault(queue.partition(), List.of())) {
            if (offset <= queue.readOffset() && queue.readOffset() - offset < NEAR_OFFSETS) {
                return false;
            }
        }
        return true;
    }

    /**
     * While one range waits for its next read the others keep the loop busy, so many ranges need less each. Records that
     * are read long before their turn only make work for the collector.
     */
    private long readAheadBytes() {
        return queues.size() < PARTITIONS_THAT_COVER_A_READ ? queueBytes : Math.max(1, queueBytes / 2);
    }

    private void read(int partition, long offset) {
        List<Long> inFlight = readsInFlight.computeIfAbsent(partition, it -> new ArrayList<>());
        if (!inFlight.isEmpty()) {
            ports.witness().saw(Rare.INPUT_READ_AT_TWO_OFFSETS);
        }
        inFlight.add(offset);
        long round = lastRoundNanos;
        roundReadsLeft++;
        long askedMillis = earliestMillis.getAsLong();
        ports.log().read(layout.locate(partition), offset, Math.max(1, queueBytes / 2), result -> {
            inFlight.remove(Long.valueOf(offset));
            roundReadsLeft -= round == lastRoundNanos ? 1 : 0;
            List<InputQueue> open = queues.getOrDefault(partition, List.of());
            switch (withoutLosses(layout.locate(partition), offset, result)) {
                case Result.Ok<Records>(Records records) -> {
                    InputBatch batch = InputBatch.of(++serial, askedMillis, ports.loop(), offset, records);
                    for (InputQueue queue : open) {
                        if (queue.queuedBytes() < 2L * queueBytes) {
                            queue.offer(batch);
                        }
                    }
                    idlePartitions.confirm(layout, partition, open);
                }
                case Result.Failed<Records> failed ->
                    open.stream()
                            .filter(queue -> queue.readOffset() == offset)
                            .forEach(queue -> onFailure(queue, failed));
            }
            onInput.run();
        });
    }

    /** Others' topics have gaps of their own, where transactions end or compaction is wanted. */
    private Result<Records> withoutLosses(Partition partition, long offset, Result<Records> read) {
        return topics.useOf(partition.topic()) == TopicUse.EXTERNAL ? read : Gaps.stopAtFirst(partition, offset, read);
    }

    private void onFailure(InputQueue queue, Result.Failed<Records> failed) {
        Partition partition = layout.locate(queue.partition());
        boolean passing = failed.fault() == Result.Fault.UNAVAILABLE;
        long pauseNanos = passing ? retryNanos / 8 : retryNanos;
        queue.problem = failed.fault() == Result.Fault.TRIMMED
                ? "input was deleted before it was read: " + partition + " no longer has offset " + queue.readOffset()
                        + ". Nothing is skipped; restore the topic, or start a new job"
                : "cannot read " + partition + " at offset " + queue.readOffset() + ": " + failed.detail();
        queue.retryAtNanos = ports.loop().nanos() + pauseNanos;
        ports.loop().schedule(pauseNanos, this::refill);
    }
}
