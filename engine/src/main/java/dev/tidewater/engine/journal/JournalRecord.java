package dev.tidewater.engine.journal;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.checkpoint.SentOffsets;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One record of a journal partition. Terms reuse partitions, and zombies write late, so each names its term. */
public sealed interface JournalRecord {
    WireFormat<JournalRecord> FORMAT = WireFormat.leveled(JournalRecord.class, 5, Map.of());

    /**
     * A checkpoint of every range of a term that advanced.
     *
     * @param publishedThrough the outputs of all commits up to this one are in their topics, or are carried again in {@code outputs}
     * @param restatement includes this commit's own sections
     * @param silentOutputs blocked partitions to which the term has no batch on its way, and sends none before another commit
     * @param outputEnds with a restatement, and including this commit's own outputs. Earlier releases wrote none
     * @param receipts all of the term's with a restatement, and otherwise the new ones
     * @param lateCopies likewise
     * @param backlog only with a restatement
     */
    @Case(1)
    record Commit(
            @Field(1) Term term,
            @Field(2) long number,
            @Field(4) long publishedThrough,
            @Field(5) Optional<Restatement> restatement,
            @Field(6) List<Section> sections,
            @Field(7) List<OutputBatch> outputs,
            @Field(8) List<Partition> silentOutputs,
            @Field(33) List<OutputEnds> outputEnds,
            @Field(34) List<Receipt> receipts,
            @Field(value = 35, optional = true) long address,
            @Field(95) List<LateCopy> lateCopies,
            @Field(260) Optional<BacklogNotes> backlog)
            implements JournalRecord, Addressed {
        /** One that tells nothing of earlier outputs. */
        public Commit(
                Term term,
                long number,
                long publishedThrough,
                Optional<Restatement> restatement,
                List<Section> sections,
                List<OutputBatch> outputs,
                List<Partition> silentOutputs) {
            this(
                    term,
                    number,
                    publishedThrough,
                    restatement,
                    sections,
                    outputs,
                    silentOutputs,
                    List.of(),
                    List.of(),
                    0,
                    List.of(),
                    Optional.empty());
        }

        /** The same commit with all unpublished batches before its own, so that a finisher needs no earlier one. */
        public Commit carrying(List<OutputBatch> unpublished, Optional<BacklogNotes> notes) {
            List<OutputBatch> all =
                    Stream.concat(unpublished.stream(), outputs.stream()).toList();
            return new Commit(
                    term,
                    number,
                    number - 1,
                    restatement,
                    sections,
                    all,
                    silentOutputs,
                    outputEnds,
                    receipts,
                    address,
                    lateCopies,
                    notes);
        }
    }

    /**
     * For each partition of a topic, the next sequence that the term will use, and a floor for it.
     *
     * @param packed in place of the two lists
     */
    record OutputEnds(
            @Field(1) String topic,
            @Field(2) List<Long> sequences,
            @Field(3) List<Position> floors,
            @Field(1040) Optional<byte[]> packed) {

        /** Is shown one partition. */
        public interface Visitor {
            void onEnd(int partition, long sequence, Position floor);
        }

        public static OutputEnds listed(
                String topic, int partitions, IntToLongFunction sequences, IntFunction<Position> floors) {
            return new OutputEnds(
                    topic,
                    IntStream.range(0, partitions)
                            .mapToObj(sequences::applyAsLong)
                            .toList(),
                    IntStream.range(0, partitions).mapToObj(floors).toList(),
                    Optional.empty());
        }

        /** Only for a job that has the feature. */
        public static OutputEnds packed(
                String topic, int partitions, IntToLongFunction sequences, IntFunction<Position> floors) {
            return new OutputEnds(
                    topic, List.of(), List.of(), Optional.of(PackedEnds.pack(partitions, sequences, floors)));
        }

        public int partitions() {
            return packed.map(PackedEnds::partitionsIn).orElse(sequences.size());
        }

        public void visit(IntPredicate isWanted, Visitor visitor) {
            packed.ifPresent(bytes -> PackedEnds.unpack(bytes, isWanted, visitor));
            IntStream.range(0, sequences.size())
                    .filter(isWanted)
                    .forEach(index -> visitor.onEnd(index, sequences.get(index), floors.get(index)));
        }
    }

    /** Voids all later records of a term. */
    @Case(2)
    record Fence(@Field(1) Term term) implements JournalRecord {}

    /** Means nothing. The controller appends one to learn whether a partition is well, and a publisher to learn the time. */
    @Case(3)
    record Probe() implements JournalRecord {}

    /** Part of a commit that the topic would not take whole. */
    @Case(460)
    record Part(
            @Field(1) Term term,
            @Field(2) long address,
            @Field(3) RecordPart.Piece piece) implements JournalRecord, RecordPart {
        @Override
        public long writer() {
            return term.number();
        }
    }

    /** One range's part of a commit: its next input offset, its watermark, and groups of changed cells, oldest first. */
    record Section(
            @Field(1) Epoch epoch,
            @Field(2) long offset,
            @Field(3) long watermark,
            @Field(4) byte[] groups,
            @Field(5) List<LeaderEpochEnd> readEnds,
            @Field(30) List<Long> skippedTimers,
            @Field(31) Optional<FutureRecord> futureRecord,
            @Field(60) List<StateNote> notes,
            @Field(380) List<AddedSource.Advance> added,
            @Field(300) Optional<BroadcastPast> broadcastPast,
            @Field(442) Optional<EndConfirmation> confirmation,
            @Field(value = 910, optional = true) long sweptDeletionMillis,
            @Field(1486) Optional<SentOffsets> sentOffsets) {
        /** Of a range with one source. */
        public Section(
                Epoch epoch,
                long offset,
                long watermark,
                byte[] groups,
                List<LeaderEpochEnd> readEnds,
                List<Long> skippedTimers,
                Optional<FutureRecord> futureRecord,
                List<StateNote> notes) {
            this(
                    epoch,
                    offset,
                    watermark,
                    groups,
                    readEnds,
                    skippedTimers,
                    futureRecord,
                    notes,
                    List.of(),
                    Optional.empty(),
                    Optional.empty(),
                    0,
                    Optional.empty());
        }

        /**
         * The checkpoint that follows from this section, but for its cells. The range's owner and the controller that closes a
         * dead owner's term both go by this, so a failover cannot lose what a handover keeps.
         */
        public Checkpoint applyTo(Checkpoint before) {
            Checkpoint after = (broadcastPast.isEmpty() ? before : before.withBroadcastPast(broadcastPast))
                    .advancedTo(offset, watermark)
                    .advancedBy(added)
                    .afterSent(sentOffsets)
                    .confirmedAt(confirmation)
                    .afterSweeping(sweptDeletionMillis)
                    .withReadEnds(readEnds)
                    .afterSkipping(skippedTimers)
                    .noting(notes);
            return futureRecord.isEmpty() ? after : after.stoppingBefore(futureRecord.stream());
        }

        public Section withNotes(List<StateNote> others) {
            return new Section(
                    epoch,
                    offset,
                    watermark,
                    groups,
                    readEnds,
                    skippedTimers,
                    futureRecord,
                    others,
                    added,
                    broadcastPast,
                    confirmation,
                    sweptDeletionMillis,
                    sentOffsets);
        }
    }

    /**
     * Output records for one partition. Sequences here never wrap; Kafka gets their low 31 bits.
     *
     * @param floor an end that the partition had before this commit, so that these records can only be written after it
     */
    record OutputBatch(
            @Field(1) Partition partition,
            @Field(2) long firstSequence,
            @Field(3) int count,
            @Field(4) byte[] records,
            @Field(5) Position floor) {
        public long endSequence() {
            return firstSequence + count;
        }

        public OutputBatch withFloor(Position other) {
            return new OutputBatch(partition, firstSequence, count, records, other);
        }
    }
}
