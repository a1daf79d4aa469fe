package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * An operator's way out for a job that is blocked. Each gives something up, so none is carried out unless it is confirmed.
 * To add one, write a record here, a handler in {@code control.remedies}, and in the node a route and a command.
 */
public sealed interface Remedy {
    /**
     * Passes over one record or timer without calling the job's code.
     *
     * @param deadLetter whether it goes to the stage's dead-letter topic, rather than being dropped
     * @param force whether to accept it although no worker says that it is blocked or stuck there
     * @param allLate whether its stage also drops every bad record that is late, of those that its topic holds by now
     */
    @Case(1)
    record SkipRecord(
            @Field(1) CallSite site,
            @Field(2) boolean deadLetter,
            @Field(3) boolean force,
            @Field(value = 163, optional = true) boolean allLate)
            implements Remedy {
        public SkipRecord(CallSite site, boolean deadLetter, boolean force) {
            this(site, deadLetter, force, false);
        }
    }

    /** Lets the code that {@linkplain HungCall hung} on a record or timer be run on it again. */
    @Case(21)
    record RetryRecord(@Field(1) CallSite site) implements Remedy {}

    /**
     * Lets a record move the watermark, although its time leaps and the records that follow it go back.
     *
     * @param always whether that goes for every record of its stage
     */
    @Case(160)
    record BelieveTime(@Field(1) CallSite site, @Field(2) boolean always) implements Remedy {
        public boolean covers(CallSite other) {
            return always ? site.stage().equals(other.stage()) : site.equals(other);
        }
    }

    /** Makes the leading controller's store the job's, although it has no marker or an old one. */
    @Case(10)
    record AcceptStore() implements Remedy {}

    /** Goes on although outputs or journals have lost their tails. It covers the losses that are known just now. */
    @Case(33)
    record AcceptLoss() implements Remedy {}

    /** Says that a fenced worker's machine is off, so that its process can send nothing more. It accepts no loss. */
    @Case(260)
    record WorkerGone(@Field(1) String worker) implements Remedy {}

    /**
     * Goes on with a journal topic that was created again, and with the state that the running workers have.
     *
     * @param goBack whether the ranges of workers that are gone go back to their last snapshots, and so repeat results
     */
    @Case(11)
    record ReplaceJournal(
            @Field(value = 33, optional = true) boolean goBack) implements Remedy {
        public ReplaceJournal() {
            this(false);
        }
    }

    /**
     * Settles the {@link OutputDoubt}s that a topic has just now, and no later ones.
     *
     * @param partition empty for all of the topic's
     * @param skip whether the records in doubt are skipped, rather than resent
     * @param maxRecords it is refused if more than this many are in doubt
     */
    @Case(3)
    record ResumeOutput(
            @Field(1) String topic,
            @Field(2) Optional<Integer> partition,
            @Field(3) boolean skip,
            @Field(4) Optional<Long> maxRecords)
            implements Remedy {
        public boolean covers(Partition blocked) {
            return blocked.topic().equals(topic) && partition.orElse(blocked.index()) == blocked.index();
        }
    }

    /**
     * Gives up the way back to builds that do not support a feature level, although a controller pins a lower one or does not answer.
     *
     * @param level empty for the highest that the leader supports
     */
    @Case(220)
    record RaiseFeatureLevel(@Field(1) Optional<Integer> level) implements Remedy {}

    /** Sends records of schemas that a stage's codecs do not know to its dead letters. */
    @Case(250)
    record RejectSchema(@Field(1) String stage, @Field(2) SchemaSelector selector) implements Remedy {}

    /** Ends every {@link RejectSchema} of a stage. */
    @Case(251)
    record LiftVerdicts(@Field(1) String stage) implements Remedy {}

    /**
     * Has a stage read the partitions that its input has gained, although the job cannot be sure of each key's order.
     *
     * @param stage may be empty if the job has only one
     * @param counts every number of partitions that the topic has had and the job does not know, or the one that it is about to get. If there
     *     are none, those that workers have seen
     * @param countUsedByAll if present, this only says that every producer now goes by that number, which the stage reads already
     */
    @Case(380)
    record FollowInput(
            @Field(1) String stage,
            @Field(2) List<Integer> counts,
            @Field(820) Optional<Integer> countUsedByAll) implements Remedy {
        public FollowInput(String stage, List<Integer> counts) {
            this(stage, counts, Optional.empty());
        }
    }

    /** Says which row a stage's join gives an event from now on, where timestamps and arrival disagree. */
    @Case(170)
    record OrderJoin(@Field(1) String stage, @Field(2) JoinOrder order) implements Remedy {
        /** As an operator types it. */
        public String command() {
            return orderJoinCommand(stage, order.word());
        }
    }

    /** Withdraws a stage's {@link OrderJoin}. */
    @Case(920)
    record WithdrawJoinOrder(@Field(1) String stage) implements Remedy {
        /** What an operator gives for {@code --by}. */
        public static final String WORD = "default";

        /** As an operator types it. */
        public String command() {
            return orderJoinCommand(stage, WORD);
        }
    }

    private static String orderJoinCommand(String stage, String word) {
        return "tidewater order-join --stage " + CallSite.quoted(stage) + " --by " + word;
    }

    /** Has the job spread its keys over all the partitions of an output that has gained some. */
    @Case(40)
    record AdoptPartitions(@Field(1) String topic) implements Remedy {}

    /**
     * Has a stage go on reading a topic that was created again, or partitions that have lost records.
     *
     * @param stage may be empty if the job has only one
     * @param latest whether to go on at the end of each partition, rather than at its start
     * @param offsets if there are any, where to go on instead
     * @param pastGaps whether a table is instead to read every record that is left, although it may have missed a tombstone
     */
    @Case(20)
    record ResetInput(
            @Field(1) String stage,
            @Field(2) boolean latest,
            @Field(3) List<InputState.Position> offsets,
            @Field(value = 110, optional = true) boolean pastGaps)
            implements Remedy {
        /** How an operator says that. */
        public static final String PAST_GAPS = "past-gaps";

        public ResetInput(String stage, boolean latest, List<InputState.Position> offsets) {
            this(stage, latest, offsets, false);
        }
    }
}
