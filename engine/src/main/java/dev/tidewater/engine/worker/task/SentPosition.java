package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionHistory.Lane;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SentOffsets;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a range of a re-keyed stage has come in the topic that its senders write. Reads name these offsets, since nobody could compare
 * those of the internal topic with anything. See {@link SentOffsets}.
 */
final class SentPosition {
    /**
     * The senders' topic, as one layout has it.
     *
     * @param reading a reset may take the topic's offsets back, and so may a start from a savepoint
     */
    private record Front(JobTopology layout, InputState state, PartitionHistory history, long reading) {
        static Front in(JobTopology layout, int stage) {
            JobTopology.Input input = layout.inputs().get(stage);
            long lastReset = input.state().resets().stream()
                    .mapToLong(reset -> reset.firstEpoch().number())
                    .max()
                    .orElse(0);
            long reading = (lastReset << Integer.SIZE)
                    | Integer.toUnsignedLong(layout.instance().hashCode());
            return new Front(layout, input.state(), input.history(), reading);
        }
    }

    private final TaskContext taskContext;
    private final Slice slice;
    private final int frontNumber;
    private final Partitioner partitioner;
    private final Predicate<KeyHandle> mayHoldRecordsOf;

    /** Keys that are ahead have had records beyond those that pass before this offset. It is 0 if their earlier owners have said which. */
    private final long countsFrom;

    /** By the numbers of their lanes. */
    private final Map<Integer, Long> unsealed = new HashMap<>();

    private Front front;

    /** Unlike a checkpoint's, these are whole at any feature level. */
    private List<SentOffsets> sealed;

    private List<SentOffsets> counted;
    private boolean hasUnstored;

    private SentPosition(TaskContext taskContext, Checkpoint start, int frontNumber, Predicate<KeyHandle> holds) {
        JobTopology layout = taskContext.stages().layout();
        this.taskContext = taskContext;
        this.slice = start.range().slice();
        this.frontNumber = frontNumber;
        this.partitioner = taskContext
                .stages()
                .of(layout.partitionOf(frontNumber, 0))
                .stage()
                .partitioner();
        this.mayHoldRecordsOf = holds;
        this.front = Front.in(taskContext.inputs().layout(), frontNumber);
        List<SentOffsets> known = start.source().sentOffsets();
        List<SlicePosition> leads = start.source().leads();
        boolean isWhole = leads.stream()
                .allMatch(lead -> known.stream().anyMatch(part -> part.slice().covers(lead.slice())));
        this.countsFrom = isWhole
                ? 0
                : leads.stream().mapToLong(SlicePosition::offset).max().orElseThrow();
        this.sealed = isWhole ? known : List.of();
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

    /** For each record that leaves the input. Only those count that lie where a sender would write their key now, and were read since the last reset. */
    void onPassed(Records records, int index) {
        int header = Envelope.headerBytes(records, index);
        SentRecord.Place place = SentRecord.placeIn(
                        records.data(), records.valueStarts()[index] + header, records.valueLengths()[index] - header)
                .orElse(null);
        if (header == 0 || place == null || records.offsets()[index] < countsFrom) {
            return;
        }
        followLayout();
        Lane lane = front.history.laneOf(partitioner, records.data(), place.keyStart(), place.keyLength());
        if (place.partition() == lane.source().partition()
                && place.lastReset() == front.state.lastResetOf(place.partition())) {
            unsealed.put(lane.number(), place.offset() + 1);
        }
    }

    /** What a commit is to store. */
    Optional<SentOffsets> seal(boolean hasLeads) {
        followLayout();
        if (unsealed.isEmpty()) {
            return Optional.empty();
        }
        SentOffsets news = new SentOffsets(
                slice,
                front.reading,
                unsealed.entrySet().stream()
                        .sorted(Map.Entry.comparingByKey())
                        .map(end -> new SentOffsets.End(end.getKey(), end.getValue()))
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
        followLayout();
        Lane lane = front.history.laneOf(partitioner, asSent, 0, asSent.length);
        long offset = SentOffsets.offsetIn(countedOnly ? counted : sealed, front.reading, key.hash(), lane.number());
        if (!countedOnly) {
            offset = Math.max(offset, unsealed.getOrDefault(lane.number(), offset));
        }
        return answer.at(lane.source().partition(), mayHoldRecordsOf.test(key) ? SentOffsets.UNKNOWN : offset);
    }

    /** The same for any key, as of a commit that has just been sealed. The function is thread-safe. */
    BiFunction<ReadAnswer, byte[], ReadAnswer> labelsAt(Checkpoint commit) {
        boolean mayHoldRecords =
                commit.broadcastPast().filter(BroadcastPast::mayHoldRecords).isPresent();
        List<SentOffsets> known = mayHoldRecords ? List.of() : sealed;
        followLayout();
        Front now = front;
        return (answer, key) -> {
            Lane lane = now.history.laneOf(partitioner, key, 0, key.length);
            return answer.at(
                    lane.source().partition(), SentOffsets.offsetIn(known, now.reading, Keys.hash(key), lane.number()));
        };
    }

    @SuppressWarnings("ReferenceEquality") // It is asked for every record, and a layout is replaced whole.
    private void followLayout() {
        JobTopology layout = taskContext.inputs().layout();
        if (layout != front.layout) {
            long reading = front.reading;
            front = Front.in(layout, frontNumber);
            if (front.reading != reading) {
                unsealed.clear();
            }
        }
    }
}
