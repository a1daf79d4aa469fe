package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SentOffsets;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a range of a re-keyed stage has come in the topic that its senders write. Reads name these offsets, since nobody could compare
 * those of the internal topic with anything. See {@link SentOffsets}.
 */
final class SentPosition {
    private final TaskContext taskContext;
    private final Slice slice;
    private final int frontNumber;
    private final Stage<?, ?> front;
    private final Predicate<KeyHandle> mayHoldRecordsOf;

    /** By partition, for those that are set in {@link #unsealed}. */
    private final long[] ends;

    private final BitSet unsealed = new BitSet();

    /** Unlike a checkpoint's, these are whole at any feature level. */
    private List<SentOffsets> sealed;

    private List<SentOffsets> counted;
    private boolean hasUnstored;

    private SentPosition(TaskContext taskContext, Checkpoint start, int frontNumber, Predicate<KeyHandle> holds) {
        JobTopology layout = taskContext.stages().layout();
        this.taskContext = taskContext;
        this.slice = start.range().slice();
        this.frontNumber = frontNumber;
        this.front = taskContext.stages().of(layout.partitionOf(frontNumber, 0)).stage();
        this.mayHoldRecordsOf = holds;
        this.ends = new long[layout.inputs().get(frontNumber).partitions()];
        this.sealed = start.source().sentOffsets();
        this.counted = sealed;
    }

    /** Null unless the range's stage is re-keyed. */
    static @Nullable SentPosition of(TaskContext taskContext, Checkpoint start, @Nullable RangeTimers timers) {
        Stage<?, ?> stage = taskContext.stages().of(start.range().partition()).stage();
        if (stage.keyLayout() != KeyLayout.REKEYED) {
            return null;
        }
        int front = taskContext.stages().layout().numberOf(KeyLayout.frontOf(stage.name()));
        return new SentPosition(taskContext, start, front, key -> timers != null && timers.mayHoldRecordsOf(key));
    }

    /** For each record that leaves the input. As on the topic itself, only those in the partition of their key's range count. */
    void onPassed(Records records, int index) {
        int header = Envelope.headerBytes(records, index);
        SentRecord.Place place = SentRecord.placeIn(
                        records.data(), records.valueStarts()[index] + header, records.valueLengths()[index] - header)
                .orElse(null);
        if (header > 0
                && place != null
                && place.partition() == partitionOf(records.data(), place.keyStart(), place.keyLength())) {
            ends[place.partition()] = place.offset() + 1;
            unsealed.set(place.partition());
        }
    }

    /** What a commit is to store. */
    Optional<SentOffsets> seal(boolean hasLeads) {
        if (unsealed.isEmpty()) {
            return Optional.empty();
        }
        SentOffsets news = new SentOffsets(
                slice,
                reading(),
                unsealed.stream()
                        .mapToObj(partition -> new SentOffsets.End(partition, ends[partition]))
                        .toList());
        unsealed.clear();
        List<SentOffsets> all = news.addedTo(sealed, hasLeads);
        sealed = all;
        taskContext.committer().afterNextCommit(() -> counted = all);
        SentOffsets toStore = hasUnstored ? all.getLast() : news;
        hasUnstored = !taskContext.termContext().features().has(Feature.SENT_OFFSETS);
        return hasUnstored ? Optional.empty() : Optional.of(toStore);
    }

    /** See {@link RangeCheckpoints#answer}. A record that waits for its turn has passed, and yet is not in its key's state. */
    ReadAnswer label(ReadAnswer answer, KeyHandle key, byte[] asSent, boolean countedOnly) {
        int partition = partitionOf(asSent, 0, asSent.length);
        long offset = SentOffsets.offsetIn(countedOnly ? counted : sealed, reading(), key.hash(), partition);
        if (!countedOnly && unsealed.get(partition)) {
            offset = Math.max(offset, ends[partition]);
        }
        return answer.at(partition, mayHoldRecordsOf.test(key) ? SentOffsets.UNKNOWN : offset);
    }

    /** The same for any key, as of a commit that has just been sealed. The function is thread-safe. */
    BiFunction<ReadAnswer, byte[], ReadAnswer> labelsAt(Checkpoint commit) {
        boolean mayHoldRecords =
                commit.broadcastPast().filter(BroadcastPast::mayHoldRecords).isPresent();
        List<SentOffsets> known = mayHoldRecords ? List.of() : sealed;
        long reading = reading();
        return (answer, key) -> {
            int partition = partitionOf(key, 0, key.length);
            return answer.at(partition, SentOffsets.offsetIn(known, reading, Keys.hash(key), partition));
        };
    }

    private int partitionOf(byte[] bytes, int start, int length) {
        return Keys.partition(front.partitioner(), bytes, start, length, ends.length);
    }

    /** A reset may take the topic's offsets back, and so may a start from a savepoint. */
    private long reading() {
        JobTopology layout = taskContext.inputs().layout();
        long lastReset = layout.inputs().get(frontNumber).state().resets().stream()
                .mapToLong(reset -> reset.firstEpoch().number())
                .max()
                .orElse(0);
        return (lastReset << Integer.SIZE)
                | Integer.toUnsignedLong(layout.instance().hashCode());
    }
}
