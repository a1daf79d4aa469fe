package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecExample;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.Optional;

/** Everything that crosses the network. */
public sealed interface Message {
    /** Builds that differ in this version cannot be upgraded a node at a time. Gate a change on a {@link Feature} instead. */
    WireFormat<Message> FORMAT = WireFormat.sent(Message.class, 9);

    /**
     * The sender's job, on all that a controller would otherwise take from anybody. A client that is no node
     * names none. What a controller sends is bound to a worker's nonce or to the job's instance.
     */
    default Optional<JobId> sender() {
        return Optional.empty();
    }

    /**
     * A request that wants one reply.
     *
     * @param instance the job that it is meant for, since ports are reused and all jobs have the same epoch numbers; empty
     *     for a controller, whose address is configured
     */
    @Case(1)
    record Call(
            @Field(1) long id,
            @Field(2) Address caller,
            @Field(3) String instance,
            @Field(4) Request request,
            @Field(5) Optional<JobId> sender)
            implements Message {}

    /** The answer to a call. */
    @Case(2)
    record Reply(@Field(1) long id, @Field(2) Response response) implements Message {}

    /** A message that wants no reply. Each is repeated, or has another way to arrive, in case it is lost. */
    sealed interface Notice extends Message {}

    /**
     * Worker to controller, until it has an assignment.
     *
     * @param tried whether it has been through a {@link Trial}
     * @param obstacle what it could not decode there
     * @param unreadable why its trials fail to read their samples, if they keep doing so
     * @param timeoutMillis its own failure timeout, which sets how often it beats
     * @param rejoins whether this process has had a term before
     * @param decoded the examples of other workers that it has been tried on
     */
    @Case(3)
    record Join(
            @Field(1) String job,
            @Field(2) long nonce,
            @Field(3) WorkerInfo info,
            @Field(4) Code code,
            @Field(5) boolean tried,
            @Field(6) Optional<String> obstacle,
            @Field(7) StoreCheck store,
            @Field(8) Optional<String> unreadable,
            @Field(9) Optional<JobId> sender,
            @Field(value = 71, optional = true) long timeoutMillis,
            @Field(value = 90, optional = true) boolean rejoins,
            @Field(240) List<CodecExample> decoded)
            implements Notice {
        public Join unableToRead(String why) {
            return new Join(
                    job,
                    nonce,
                    info,
                    code,
                    tried,
                    obstacle,
                    store,
                    Optional.of(why),
                    sender,
                    timeoutMillis,
                    rejoins,
                    decoded);
        }

        public Join afterTrial(Optional<String> found) {
            return new Join(
                    job,
                    nonce,
                    info,
                    code,
                    true,
                    obstacle.or(() -> found),
                    store,
                    Optional.empty(),
                    sender,
                    timeoutMillis,
                    rejoins,
                    decoded);
        }

        public Join afterDecoding(List<CodecExample> examples, Optional<String> found) {
            return new Join(
                    job,
                    nonce,
                    info,
                    code,
                    tried,
                    obstacle.or(() -> found),
                    store,
                    unreadable,
                    sender,
                    timeoutMillis,
                    rejoins,
                    examples);
        }

        public Join with(StoreCheck latest) {
            return new Join(
                    job,
                    nonce,
                    info,
                    code,
                    tried,
                    obstacle,
                    latest,
                    unreadable,
                    sender,
                    timeoutMillis,
                    rejoins,
                    decoded);
        }

        public Join from(Optional<JobId> latest) {
            return new Join(
                    job,
                    nonce,
                    info,
                    code,
                    tried,
                    obstacle,
                    store,
                    unreadable,
                    latest,
                    timeoutMillis,
                    rejoins,
                    decoded);
        }
    }

    /** Controller to worker: try your code on this state, or on these examples, and ask again. */
    @Case(4)
    record Trial(
            @Field(1) long nonce,
            @Field(2) List<Sample> samples,
            @Field(240) List<CodecExample> examples) implements Notice {}

    /** Some of the state of the stage with this number. */
    record Sample(@Field(1) int stage, @Field(2) Checkpoint checkpoint) {}

    /** Controller to worker: its code cannot read the job's state. */
    @Case(5)
    record Unfit(@Field(1) long nonce, @Field(2) String reason) implements Notice {}

    /**
     * Worker to controller. The serial counts heartbeats; the version is that of its assignment.
     *
     * @param unanswered whether it has had no word from any controller for two failure timeouts
     */
    @Case(6)
    record Heartbeat(
            @Field(1) Term term,
            @Field(2) long nonce,
            @Field(3) Address address,
            @Field(4) long serial,
            @Field(5) long version,
            @Field(6) Report report,
            @Field(7) Optional<JobId> sender,
            @Field(value = 71, optional = true) boolean unanswered)
            implements Notice {}

    /**
     * Worker to controller, in place of a heartbeat: it lives, and has no news.
     *
     * @param reportSerial that of its last {@link Heartbeat}
     */
    @Case(1040)
    record Pulse(
            @Field(1) Term term,
            @Field(2) long nonce,
            @Field(3) long serial,
            @Field(4) long version,
            @Field(5) long reportSerial,
            @Field(6) Optional<Checkup> checkup)
            implements Notice {}

    /**
     * Worker to every controller, from another thread, while its engine's thread does not come back.
     *
     * @param site empty unless it is in one call of the job's code
     * @param newestEpoch the newest that it was given, which shows whether its input has been reset since
     */
    @Case(11)
    record Stuck(
            @Field(1) String job,
            @Field(2) String worker,
            @Field(3) Optional<CallSite> site,
            @Field(4) String frame,
            @Field(5) Optional<Epoch> newestEpoch,
            @Field(6) Optional<JobId> sender)
            implements Notice {}

    /**
     * Worker to every controller, before each {@link Join}: the last process in its directory ended in a call.
     *
     * @param nonce that of the term which died, and so the same whichever process reports it
     */
    @Case(60)
    record Died(
            @Field(1) long nonce,
            @Field(2) LastCall call,
            @Field(3) Optional<JobId> sender) implements Notice {}

    /** Worker to every controller, from another thread, in place of a heartbeat that its engine's thread is too busy to send. */
    @Case(18)
    record Busy(@Field(1) Term term, @Field(2) long nonce) implements Notice {}

    /**
     * Worker to every controller, from another thread, until it is evicted: its engine's thread is taken to be lost.
     *
     * @param call empty if the thread is not in a call for a record or a timer
     * @param newestEpoch as in {@link Stuck}
     */
    @Case(19)
    record TimedOut(
            @Field(1) Term term,
            @Field(2) long nonce,
            @Field(3) Address address,
            @Field(4) Optional<HungCall> call,
            @Field(5) Optional<Epoch> newestEpoch,
            @Field(6) Optional<JobId> sender)
            implements Notice {}

    /**
     * Controller to worker: all that it is to hold. A higher version replaces a lower.
     *
     * @param sinceFenceMillis how long ago, at least, an owner was last fenced, if one may have been
     * @param trust empty if there is nothing to say
     * @param pendingOutputs its own, and those of its ranges' earlier owners
     * @param outputScope the partitions that it may publish to, or empty for all
     * @param abandonedWindows the states of its windows that another worker's code has given up, and would drop partial aggregates for
     */
    @Case(7)
    record Assignment(
            @Field(1) Address controller,
            @Field(2) long version,
            @Field(3) JobTopology layout,
            @Field(4) Admission admission,
            @Field(5) List<Grant> grants,
            @Field(6) boolean dismissed,
            @Field(7) List<AppliedRemedy> remedies,
            @Field(8) List<Resumption> resumptions,
            @Field(9) List<HungCall> hungCalls,
            @Field(70) Optional<Stop> stop,
            @Field(60) Optional<Long> sinceFenceMillis,
            @Field(111) Optional<Trust> trust,
            @Field(115) List<HeldRecord> heldRecords,
            @Field(260) List<PendingOutputs> pendingOutputs,
            @Field(261) Optional<PartitionSet> outputScope,
            @Field(150) List<Address> heirs,
            @Field(180) List<String> abandonedWindows)
            implements Notice {}

    /**
     * Controller to worker: its assignment is up to date.
     *
     * @param idleUntilWatermark the lowest {@link Report#idleUntilWatermark}, if every worker has one
     * @param pulsesPerReport how many heartbeats in a row may give way to a {@link Pulse}
     */
    @Case(8)
    record Unchanged(
            @Field(1) Address controller,
            @Field(115) List<HeldRecord> heldRecords,
            @Field(340) Optional<Long> idleUntilWatermark,
            @Field(value = 1040, optional = true) int pulsesPerReport)
            implements Notice {
        public Unchanged withPulsesPerReport(int pulses) {
            return new Unchanged(controller, heldRecords, idleUntilWatermark, pulses);
        }
    }

    /**
     * Controller to every controller, while its code is a later graph than the job's.
     *
     * @param nonce stands for what it has prepared
     * @param change what it would do to the job, in words
     * @param hindrance why it is not ready to take over, if it is not
     * @param needs empty if it has none
     */
    @Case(420)
    record GraphOffer(
            @Field(1) long nonce,
            @Field(2) int version,
            @Field(3) String build,
            @Field(4) String change,
            @Field(5) Optional<Problem> hindrance,
            @Field(6) Optional<JobId> sender,
            @Field(100) Optional<ClosingNeeds> needs)
            implements Notice {}

    /** Controller to worker: its term is over. */
    @Case(9)
    record Evicted(@Field(1) long nonce) implements Notice {}

    /**
     * Old owner to new: this epoch is released. It is sent again as the epoch's pending outputs get published.
     *
     * @param sinceFenceMillis how long ago, at least, an earlier owner of its keys was fenced, if one may have been
     * @param pendingOutputs all that may be unpublished for its keys
     * @param ancestors this epoch and those before it, if it knows which keys it has changed; otherwise none
     * @param detailedPast as the closing's, but it also says which cuts of the broadcast tables each of the latest keys has seen
     */
    @Case(10)
    record Handover(
            @Field(1) String instance,
            @Field(2) Checkpoint closing,
            @Field(60) Optional<Long> sinceFenceMillis,
            @Field(260) List<PendingOutputs> pendingOutputs,
            @Field(320) List<Ancestor> ancestors,
            @Field(920) Optional<BroadcastPast> detailedPast)
            implements Notice {}

    /** An earlier owner to the heirs in its assignment, while no controller passes this on: only these outputs are still pending. */
    @Case(150)
    record Published(@Field(1) String instance, @Field(2) List<PendingOutputs> pending) implements Notice {}

    /** Controller to worker, admitted or not: the job's store has this marker or a later one. */
    @Case(15)
    record ExpectMarker(@Field(1) long nonce, @Field(2) StoreMarker marker) implements Notice {}

    /** Controller to worker, admitted or not: the leader's store has this challenge or a later one. */
    @Case(70)
    record Challenge(@Field(1) long nonce, @Field(2) StoreChallenge challenge) implements Notice {}

    /**
     * Controller to worker: some of the runs that the job needs and the store lacks; none only if it lacks none. The same goes for damage.
     *
     * @param seen those of the worker's checkpoints with a way back whose newer runs the store has
     * @param strayed the epochs of the others, if the store has all that their ways back need
     */
    @Case(16)
    record LostRuns(
            @Field(1) long nonce,
            @Field(2) List<SstFile> runs,
            @Field(53) Optional<ScrubStatus> scrub,
            @Field(100) List<Checkpoint> seen,
            @Field(101) List<Epoch> strayed)
            implements Notice {}

    /** Controller to worker: the operator wants the runs of the savepoint that the job started from to be rewritten now. */
    @Case(17)
    record DetachSavepoint(@Field(1) long nonce) implements Notice {}

    /** Controller to a worker that is stopping: nobody is left to take its ranges, so it is to publish its last results before its fence. */
    @Case(42)
    record Quit(@Field(1) long nonce) implements Notice {}

    /**
     * Worker to controller, and controller to workers: joins wait to hear how far their sides have come.
     *
     * @param clockMillis the sender's time, by the clock that progress is measured on
     * @param forMillis for how long to keep telling them; 0 if this only tells the time
     */
    @Case(230)
    record ProgressWanted(
            @Field(1) String instance,
            @Field(2) Address from,
            @Field(3) long clockMillis,
            @Field(4) long forMillis) implements Notice {}

    /** A standby to the other controllers: it has seen an input grow, and has later ends from before that than the control log has. */
    @Case(900)
    record GrowthSeen(
            @Field(1) String instance,
            @Field(2) String topic,
            @Field(3) TopicId topicId,
            @Field(4) GrowthCut cut) implements Notice {}
}
