package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.ShuffleCompressor;
import java.util.List;
import java.util.Optional;

/** The answers to {@link Request}s. */
public sealed interface Response {
    /** Ask somebody else, or later. */
    @Case(1)
    record Declined(@Field(1) String reason) implements Response {}

    @Case(2)
    record Pages(@Field(2) List<PackedKey> packedKeys) implements Response {}

    /** Holds a whole {@link Message.Reply} with state in it, as a {@link ShuffleCompressor} gives it. Only {@link RpcEndpoint} sees this. */
    @Case(540)
    record Compressed(@Field(1) byte[] reply) implements Response {}

    /** The span is complete when {@code nextCommit} is past its last. */
    @Case(3)
    record Sections(
            @Field(1) List<byte[]> sections, @Field(2) long nextCommit) implements Response {}

    /**
     * There is no more when {@code nextPosition} is negative.
     *
     * @param lacksKeys whether owners before the sender may have keys in memory that it has not
     * @param lacksSavedSet whether the sender needed the saved working set, and gave the range up before it had it
     */
    @Case(4)
    record WorkingSet(
            @Field(3) List<PackedKey> packedKeys,
            @Field(2) int nextPosition,
            @Field(value = 310, optional = true) boolean lacksKeys,
            @Field(value = 1391, optional = true) boolean lacksSavedSet)
            implements Response {}

    /** @param leavesInMillis when the sender exits, if it has been told to; only a hint */
    @Case(5)
    record Bytes(@Field(1) byte[] bytes, @Field(310) Optional<Long> leavesInMillis) implements Response {}

    @Case(6)
    record Ready() implements Response {}

    @Case(7)
    record Value(@Field(1) ReadAnswer answer) implements Response {}

    /** @param next empty at the end of the partition */
    @Case(1060)
    record Scanned(@Field(1) List<Scan.Row> rows, @Field(2) Optional<CellPosition> next) implements Response {}

    @Case(1200)
    record Mended(@Field(1) Mend.Answer answer) implements Response {}

    /** @param watermark the lowest of the ranges' */
    @Case(1201)
    record AtEnd(@Field(1) long watermark) implements Response {}

    /** What a worker runs, as it said when it joined. */
    @Case(1500)
    record OwnCode(@Field(1) Code code) implements Response {}

    /** @param mayBeDeposed whether the sender has been unable to write to the control log for so long that another may lead */
    @Case(8)
    record Owners(
            @Field(1) String instance,
            @Field(2) String partitioner,
            @Field(3) int partitions,
            @Field(4) List<Grant.Source> owners,
            @Field(350) Optional<AllOwners> all,
            @Field(value = 1095, optional = true) boolean hasCanonicalKeys,
            @Field(value = 1060, optional = true) boolean answersScans,
            @Field(value = 1390, optional = true) boolean mayBeDeposed)
            implements Response {}

    /** The owners of all a stage's ranges, as of a plan. */
    record AllOwners(
            @Field(1) long plan,
            @Field(2) StageIds ids,
            @Field(3) List<Grant.Source> owners) {}

    @Case(9)
    record Status(@Field(1) JobStatus status) implements Response {}

    @Case(220)
    record Levels(@Field(1) ControllerLevels levels) implements Response {}

    @Case(910)
    record ProgressTime(@Field(1) long millis) implements Response {}

    @Case(10)
    record Observed(@Field(1) Observation observation) implements Response {}

    @Case(11)
    record Decided(@Field(1) Verdict verdict) implements Response {}

    @Case(15)
    record Remedied(@Field(1) RemedyAnswer answer) implements Response {}

    /** @param holdsRecords the answer to {@link HeldCheck#REPORT} */
    @Case(12)
    record Parts(
            @Field(1) List<Checkpoint> checkpoints,
            @Field(value = 100, optional = true) boolean holdsRecords) implements Response {}

    /** @param highest none of the ranges has given a call a later turn */
    @Case(1300)
    record TurnReached(@Field(1) Turn highest) implements Response {}

    @Case(13)
    record PartsCopied(
            @Field(1) List<Checkpoint> copies, @Field(2) Optional<String> problem) implements Response {}

    @Case(840)
    record Rewritten(@Field(1) boolean isDone, @Field(2) List<RewritePiece.Layers> written) implements Response {}

    /** The job's latest savepoints, oldest first. */
    @Case(14)
    record Saves(
            @Field(1) String job,
            @Field(2) Optional<String> refusal,
            @Field(3) List<SaveStatus> latest) implements Response {
        public Saves only(SavepointId id) {
            return new Saves(
                    job,
                    refusal,
                    latest.stream().filter(status -> status.id().equals(id)).toList());
        }
    }
}
