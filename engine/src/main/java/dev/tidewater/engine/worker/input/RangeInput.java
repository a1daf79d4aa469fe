package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.Watermark;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The records that one range has read and not yet processed, in the order of their turns. */
public sealed interface RangeInput extends SourcePlace.Finder permits InputQueue, MergedInput {
    /** Is shown a record that is not yet at the head. Returns whether to go on. */
    interface Lookout {
        boolean see(InputBatch batch, int index, long rank, Watermark before, boolean awaitsJudgement);
    }

    /** Who looks ahead. Each has a place of its own in the input. */
    enum Seeker {
        CALLS,
        KEYS
    }

    Range range();

    /** Comes before each turn of its range. It may cost calls of the job's function. */
    void beginTurn();

    boolean isEmpty();

    InputBatch headBatch();

    int headIndex();

    /** A number that rises from each record to the next. */
    long headRank();

    /** Gives the key hashes of some of the next records, and returns how many. */
    int peekHashes(int[] hashes);

    void removeHead();

    /** Shows a seeker each record once, in order, with the watermark that it will have at the head. It stops before a batch that is not ready. */
    void lookAhead(Seeker seeker, Predicate<InputBatch> isReady, Lookout lookout);

    /** The watermark at the head. It may cost a call of the job's function. */
    long watermark();

    /** The same, for those who may not need to know it exactly. */
    Watermark lazyWatermark();

    /** The same, but no higher than where its sources would {@linkplain InputQueue#resumePoint resume}. */
    Watermark resumeWatermark();

    /** With one source, the range's watermark is its partition's. */
    @Override
    default SourcePlace placeOf(Records records, int index, Watermark ofRange) {
        return new SourcePlace(ofRange, 0);
    }

    /** That of the head's own partition, if it is ahead of the range's. It may cost a call of the job's function. */
    default long watermarkMetByHead() {
        SourcePlace place = placeOf(headBatch().records(), headIndex(), lazyWatermark());
        return Math.max(watermark(), place.watermark().millis());
    }

    /** The watermark once all that is queued has been processed. */
    long readWatermark();

    /** The first watermark at or past a time that the head will have. The time must not be past {@link #readWatermark}. */
    long watermarkReaching(long millis);

    /** Whether the record at the head raises the watermark, whatever becomes of it. */
    boolean headRaisesWatermark();

    /** Whether the record at the head may raise the watermark, and the function has yet to be run on it. */
    boolean headAwaitsJudgement();

    /** See {@link Watermark#onAccepted}. */
    void onHeadAccepted();

    /** See {@link dev.tidewater.engine.time.WatermarkRule#awaitsCommit}. */
    boolean awaitsCommit();

    /** How far it has come in each source but the home partition. */
    List<AddedSource.Advance> advances();

    /** Whether one of those calls for a commit. It is asked after every turn. */
    boolean hasAdvancedSince(Checkpoint sealed);

    /** Adds to a checkpoint what a table knows of the age of the records from there on. */
    Checkpoint withAppendTimes(Checkpoint sealed);

    /** See {@link RangeStatus#sources}. */
    List<SourceStatus> sourcesAt(Checkpoint committed);

    /**
     * For operators: how far its input goes on beyond a checkpoint. It goes on growing while nothing is read. It is unknown before the
     * first answer from Kafka, and once records go to partitions that no range reads.
     */
    long reportedLag(Checkpoint committed);

    /** How long this term has known of the first record after a checkpoint, read or not. The checkpoint must not go back. */
    long ageNanos(Checkpoint committed, long nowNanos);

    /** How long events may have waited unseen, since it has run dry and no read succeeds. */
    long unreadNanos(long nowNanos);

    /** What it waits for once it has been emptied, unless it is at the end of its input. */
    Optional<Wait> waitsFor();

    Optional<Problem> problem();

    /** See {@link dev.tidewater.engine.time.WatermarkRule#questioned}. */
    Optional<CallSite> questioned();

    RangeStatus.Reading reading();
}
