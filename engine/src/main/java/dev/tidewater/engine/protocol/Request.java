package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What one node can ask of another. Any request may be answered with {@link Response.Declined}. */
public sealed interface Request {
    /** Requests from a new owner to an old one. */
    sealed interface OfSource extends Request {}

    /** First touches. Answered with {@link Response.Pages}, in the same order. */
    @Case(1)
    record Fetch(@Field(1) Epoch epoch, @Field(2) List<Touch> touches) implements OfSource {}

    /** @param first whether to send the rest of the key's working set too */
    record Touch(@Field(1) PageQuery query, @Field(2) boolean first) {}

    /**
     * Asks for the briefs of keys that input has named. Answered at once with {@link Response.Pages}, which has an entry for each key, in
     * the same order. An entry leaves its key out, and is empty unless the key is in memory. It needs {@link Feature#BRIEFS_ON_DEMAND}.
     */
    @Case(1010)
    record FetchBriefs(@Field(1) List<KeysOfEpoch> lists) implements OfSource {}

    record KeysOfEpoch(@Field(1) Epoch epoch, @Field(2) List<byte[]> keys) {}

    /** The next piece of a span. Answered with {@link Response.Sections}. */
    @Case(2)
    record ReadSpan(@Field(1) Span span, @Field(2) long fromCommit) implements OfSource {}

    /**
     * The next piece of what is in memory for a slice. Answered with {@link Response.WorkingSet}.
     *
     * @param held earlier epochs whose caches the asker has. Keys that are unchanged since one of them may be left out.
     */
    @Case(3)
    record ReadWorkingSet(
            @Field(1) Epoch epoch,
            @Field(2) Slice slice,
            @Field(3) int position,
            @Field(310) Optional<Pass> pass,
            @Field(540) List<Epoch> held)
            implements OfSource {
        /** An older build knows no passes, and asks for or sends everything. */
        public enum Pass {
            @Case(1)
            BRIEFS,
            @Case(2)
            REST
        }
    }

    /**
     * A piece of a run's file. Answered with {@link Response.Bytes}.
     *
     * @param awaited whether the asker's events are late for want of it; only a hint
     * @param compressed whether the asker's link is so narrow or dear that compressing the piece pays; only a hint
     */
    @Case(4)
    record ReadRun(
            @Field(1) SstView layer,
            @Field(2) long position,
            @Field(3) int length,
            @Field(value = 310, optional = true) boolean awaited,
            @Field(value = 1100, optional = true) boolean compressed)
            implements OfSource {}

    /** Requests that only open paths, ahead of a plan. Answered with {@link Response.Ready}. */
    sealed interface BeforeMove extends Request {}

    /** Controller to worker: it is likely to be given these ranges, which those workers hold now. */
    @Case(5)
    record Prepare(@Field(1) List<Range> ranges, @Field(2) List<Address> sources) implements BeforeMove {}

    /** Likely new owner to its source. */
    @Case(6)
    record Greet(@Field(1) Address newOwner) implements BeforeMove {}

    /**
     * Of a key's owner. Answered with {@link Response.Value}.
     *
     * @param stage its name; empty for the first stage that has a view
     * @param cells what to read instead of the view
     * @param asSent the key as its reader has spelt it, if that differs. It says of which partition a re-keyed stage is to name the offset
     */
    @Case(7)
    record Read(
            @Field(1) String stage,
            @Field(2) byte[] key,
            @Field(3) Optional<Selection> cells,
            @Field(4) boolean allowStale,
            @Field(1487) Optional<byte[]> asSent)
            implements Request {
        public Read(String stage, byte[] key, Optional<Selection> cells, boolean allowStale) {
            this(stage, key, cells, allowStale, Optional.empty());
        }

        public Read speltAs(byte[] given) {
            return Arrays.equals(given, key) ? this : new Read(stage, key, cells, allowStale, Optional.of(given));
        }

        public Read(byte[] key, boolean allowStale) {
            this("", key, Optional.empty(), allowStale);
        }
    }

    /**
     * Of the owner of a position, once the job has {@link Feature#SCANS}. Answered with {@link Response.Scanned}.
     *
     * @param partition its number in its stage
     */
    @Case(1060)
    record ScanStep(
            @Field(1) Scan scan,
            @Field(2) int partition,
            @Field(3) CellPosition from) implements Request {}

    /** Of a key's owner, once the job has {@link Feature#MENDS}. Answered with {@link Response.Mended}. */
    @Case(1200)
    record MakeMend(@Field(1) Mend mend) implements Request {}

    /**
     * Controller to worker, for a savepoint. Answered with {@link Response.Parts}.
     *
     * @param pause whether the ranges are to process nothing more until they are resumed
     * @param timeoutMillis when the request, and the pause, lapse
     * @param stop what the worker must have been told before it answers
     * @param held empty if held records are cut like any state
     * @param flushesTurns whether records that wait for their turns behind a stopped stage must first go on
     */
    @Case(8)
    record Cut(
            @Field(1) long attempt,
            @Field(2) List<Reach> ranges,
            @Field(3) boolean pause,
            @Field(4) long timeoutMillis,
            @Field(70) Optional<Stop> stop,
            @Field(100) Optional<HeldCheck> held,
            @Field(value = 920, optional = true) boolean flushesTurns)
            implements Request {
        public Cut(long attempt, List<Reach> ranges, boolean pause, long timeoutMillis) {
            this(attempt, ranges, pause, timeoutMillis, Optional.empty(), Optional.empty(), false);
        }
    }

    /**
     * Leader to worker, once the job has {@link Feature#COMMON_TURN}. Answered with {@link Response.TurnReached} when these epochs are open
     * and have passed a turn. They pass {@link Turn#NONE} at once.
     *
     * @param limited the stages that are to give no call a turn which is due later, until a {@link Resume} of this attempt
     * @param timeoutMillis when the request lapses. So does the limit, but for a {@link RenewLimit}
     */
    @Case(1300)
    record ReachTurn(
            @Field(1) long attempt,
            @Field(2) List<Epoch> epochs,
            @Field(3) Turn turn,
            @Field(4) List<Integer> limited,
            @Field(5) long timeoutMillis)
            implements Request {}

    /** Leader to worker. The limit of a {@link ReachTurn} lasts for another timeout, unless it has ended. */
    @Case(1460)
    record RenewLimit(@Field(1) long attempt) implements Request {}

    /**
     * Leader to worker, in a job that is to end. Answered with {@link Response.AtEnd} if these epochs of one stage are all done.
     *
     * @param ends of the stage's partitions, by their numbers in Kafka
     * @param watermark through which their timers must have fired
     */
    @Case(1201)
    record CheckEnd(
            @Field(1) List<Epoch> epochs,
            @Field(2) List<Long> ends,
            @Field(3) long watermark) implements Request {}

    /** Leader to worker. Answered with {@link Response.OwnCode} if the worker still has this term. */
    @Case(1500)
    record DescribeCode(@Field(1) Term term) implements Request {}

    /** An epoch, and an input offset that it must have come to before it is cut. */
    record Reach(@Field(1) Epoch epoch, @Field(2) long offset) {}

    /** Answered with {@link Response.Ready} only if the attempt's ranges have been paused all the time since their cut. */
    @Case(9)
    record Resume(@Field(1) long attempt) implements Request {}

    /**
     * All that a worker is to copy. Answered at once with {@link Response.PartsCopied}.
     *
     * @param incremental whether the savepoint has joined the pool of its job
     * @param pooled the copies that the pool already has of the parts' files
     */
    @Case(10)
    record CopyParts(
            @Field(1) SavepointId savepoint,
            @Field(2) List<Checkpoint> parts,
            @Field(value = 370, optional = true) boolean incremental,
            @Field(371) List<SstFile> pooled)
            implements Request {}

    /**
     * Controller to a worker that waits to join. Answered with {@link Response.Rewritten}, and repeated until that is done.
     *
     * @param nonce of the worker's application
     * @param attempt its files are numbered from here on
     * @param piece left out once the worker has answered
     */
    @Case(840)
    record Rewrite(
            @Field(1) long nonce,
            @Field(2) String instance,
            @Field(3) long attempt,
            @Field(4) Optional<RewritePiece> piece)
            implements Request {}

    /** Requests to the controller. */
    sealed interface OfController extends Request {}

    /**
     * Who owns this key's partition, and if there is a later plan than a known one, who owns the stage's others? Answered with {@link Response.Owners}.
     *
     * @param partition stands in for the key's, if the answer {@linkplain Response.Owners#answersScans says so}
     */
    @Case(11)
    record Locate(
            @Field(1) String stage,
            @Field(2) byte[] key,
            @Field(350) Optional<Long> knownPlan,
            @Field(1060) Optional<Integer> partition)
            implements OfController {
        public Locate(String stage, byte[] key) {
            this(stage, key, Optional.empty(), Optional.empty());
        }
    }

    /** Answered with {@link Response.Status}. */
    @Case(12)
    record Describe() implements OfController {}

    /** Leader to any controller. Answered with {@link Response.Levels}. */
    @Case(220)
    record DescribeLevels() implements OfController {}

    /** A standby to the leader, for the times of its ticks. Answered with {@link Response.ProgressTime}. */
    @Case(910)
    record ReadProgressClock() implements OfController {}

    /** A dry run. Answered with {@link Response.Decided}. */
    @Case(13)
    record Preview(@Field(1) Command command) implements OfController {}

    /** Answered with {@link Response.Observed}, whose samples go this far back. */
    @Case(14)
    record Observe(@Field(1) long lastMillis) implements OfController {}

    /** Answered with {@link Response.Decided}. A repeat has the same nonce, and is not carried out again. */
    @Case(15)
    record Order(@Field(1) long nonce, @Field(2) Command command) implements OfController {}

    /**
     * Answered with {@link Response.Remedied}. A repeat has the same nonce, and is not carried out again.
     *
     * @param confirmed if not, nothing changes
     */
    @Case(19)
    record ApplyRemedy(
            @Field(1) long nonce,
            @Field(2) Remedy remedy,
            @Field(3) boolean confirmed) implements OfController {}

    /** Answered with {@link Response.Saves}. */
    sealed interface OfSavepoints extends OfController {}

    /** Begins a savepoint, whose id follows from the nonce, and may stop the job at it. */
    @Case(16)
    record Save(
            @Field(1) long nonce,
            @Field(2) String label,
            @Field(value = 70, optional = true) boolean stop) implements OfSavepoints {}

    /** Gives up on a savepoint if it is under way. */
    @Case(17)
    record AbandonSave(@Field(1) SavepointId id) implements OfSavepoints {}

    @Case(18)
    record DescribeSaves() implements OfSavepoints {}
}
