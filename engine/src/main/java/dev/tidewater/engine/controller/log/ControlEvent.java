package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/** One decision. */
public sealed interface ControlEvent {
    /** The job begins, at these input offsets. */
    @Case(1)
    record Created(@Field(1) JobTopology layout, @Field(2) List<Long> startOffsets) implements ControlEvent {}

    /** The job begins instead with these closed epochs, which are the parts of a savepoint. */
    @Case(2)
    record Restored(
            @Field(1) JobTopology layout,
            @Field(2) List<Checkpoint> starts,
            @Field(3) SchemaHistory provenance) implements ControlEvent {}

    /** A step towards a change of the graph; see {@link LoggedGraph}. Without a drain, the change is called off. */
    @Case(420)
    record GraphDraining(@Field(1) Optional<LoggedGraph.Drain> drain) implements ControlEvent {}

    /**
     * The job has other stages. Those that it keeps have their ids and epochs, and the epochs of the others are forgotten.
     *
     * @param starts the closed epochs that the new stages begin with
     */
    @Case(421)
    record GraphChanged(
            @Field(1) JobTopology layout,
            @Field(2) List<Checkpoint> starts,
            @Field(3) SchemaHistory provenance) implements ControlEvent {}

    /** Newer code writes one more topic. */
    @Case(3)
    record OutputAdded(@Field(1) JobTopology.Topic topic) implements ControlEvent {}

    /** An output has been found to have more partitions, or an operator has adopted them. */
    @Case(40)
    record OutputChanged(@Field(1) JobTopology.Topic topic) implements ControlEvent {}

    /** What is known about the topic that the stage with this number reads has changed. */
    @Case(30)
    record InputChanged(@Field(1) int stage, @Field(2) InputState state) implements ControlEvent {}

    /** A term begins, as a spare. */
    @Case(4)
    record Admitted(
            @Field(1) Admission admission,
            @Field(2) Code code,
            @Field(value = 71, optional = true) long timeoutMillis) implements ControlEvent {}

    /** A term's code in full, in place of what a leader of an earlier release understood of it. */
    @Case(1500)
    record CodeRestated(@Field(1) Term term, @Field(2) Code code) implements ControlEvent {}

    /** The one step: every moved range has its new owner and epoch. */
    @Case(5)
    record Planned(
            @Field(1) Plan plan,
            @Field(2) List<Term> activated,
            @Field(3) List<Term> released,
            @Field(4) List<Move> moves,
            @Field(150) List<Term> drained)
            implements ControlEvent {}

    /**
     * An epoch's checkpoint is in its term's journal, so it no longer rests on its predecessors'.
     *
     * @param journals as in {@link EpochState}
     */
    @Case(6)
    record Adopted(@Field(1) Epoch epoch, @Field(1040) List<Long> journals) implements ControlEvent {}

    /** An epoch has its last checkpoint. Its outputs are published, but for those that are logged as pending. */
    @Case(7)
    record Closed(@Field(1) Checkpoint closing) implements ControlEvent {}

    /** A term is fenced at this journal offset. Each epoch that it had begun has been logged as closed. */
    @Case(8)
    record TermEnded(@Field(1) Term term, @Field(2) long fenceOffset) implements ControlEvent {}

    /** Nobody needs a closed epoch any more. */
    @Case(9)
    record Retired(@Field(1) Epoch epoch) implements ControlEvent {}

    /** Closing this term will start here or later, so its journal may be trimmed to here. */
    @Case(10)
    record Advanced(@Field(1) Term term, @Field(2) RecoveryPoint point) implements ControlEvent {}

    /** A journal partition that no term has used holds only probes before this offset, so it may be trimmed to there. */
    @Case(142)
    record ProbesPassed(@Field(1) int journal, @Field(2) long offset) implements ControlEvent {}

    /** A plan is over. This is only for the record. */
    @Case(11)
    record Concluded(@Field(1) PastPlan plan) implements ControlEvent {}

    /** An operator has confirmed a remedy. It stands until it is spent. */
    @Case(17)
    record RemedyApplied(@Field(1) AppliedRemedy applied) implements ControlEvent {}

    /** The remedy with this nonce has had its whole effect. */
    @Case(18)
    record RemedySpent(@Field(1) long nonce) implements ControlEvent {}

    /** A worker has given up on a call, which is not to be made again. */
    @Case(31)
    record CallHung(@Field(1) HungCall call) implements ControlEvent {}

    /**
     * The calls that hung here are forgotten, because the job is past them or an operator wants them tried again.
     *
     * @param retried if so, their {@linkplain HungCall#remainder remainder} stands
     */
    @Case(32)
    record HangCleared(
            @Field(1) CallSite site,
            @Field(value = 141, optional = true) boolean retried) implements ControlEvent {
        public HangCleared(CallSite site) {
            this(site, false);
        }
    }

    /** The job's store is the one that has this marker, or a later one. */
    @Case(25)
    record StoreMarked(@Field(1) StoreMarker marker) implements ControlEvent {}

    /** The journal is the topic with this id, and no term has been in it yet. */
    @Case(26)
    record JournalChosen(@Field(1) TopicId topic) implements ControlEvent {}

    /** An operator has settled a doubt about a term's outputs. The term is to be fenced, and its finisher goes by this. */
    @Case(22)
    record OutputResumed(@Field(1) Term term, @Field(2) Resumption resumption) implements ControlEvent {}

    /** The process of a fenced term has ended, by the word of whoever runs its machine. */
    @Case(264)
    record TermGone(@Field(1) Term term) implements OfTails {}

    /** A change in who may publish what, or has yet to; see {@link LoggedOutputs}. */
    sealed interface OfOutputs extends ControlEvent {}

    /** It replaces what was logged for that epoch. With no partitions, all is published. */
    @Case(260)
    record OutputsPending(@Field(1) PendingOutputs outputs) implements OfOutputs {}

    /** The same for a term that has ended, or ends with this record. */
    @Case(261)
    record TermUnfinished(@Field(1) UnfinishedTerm term) implements OfOutputs {}

    @Case(262)
    record FloorFound(@Field(1) LoggedOutputs.Floor floor) implements OfOutputs {}

    /** Every term may publish to all of an output's partitions from now on; see {@link OutputScopes}. */
    @Case(263)
    record OutputScattered(@Field(1) String topic) implements OfOutputs {}

    /** A step of the one savepoint that is under way; see {@link LoggedSavepoint}. */
    sealed interface OfSavepoint extends ControlEvent {}

    @Case(12)
    record SaveBegun(
            @Field(1) SavepointId id,
            @Field(2) String label,
            @Field(3) long millis,
            @Field(value = 340, optional = true) long sequence)
            implements OfSavepoint {}

    @Case(13)
    record SaveCut(@Field(1) int writers, @Field(2) List<Checkpoint> parts) implements OfSavepoint {}

    @Case(14)
    record PartsSaved(@Field(1) List<Checkpoint> copies) implements OfSavepoint {}

    @Case(15)
    record SaveEnded(
            @Field(1) Optional<String> failure,
            @Field(value = 53, optional = true) boolean leavesTombstone) implements OfSavepoint {
        public SaveEnded(Optional<String> failure) {
            this(failure, true);
        }
    }

    /** The job is to stop at a savepoint, or has come a step further in that. The savepoint's failure undoes it, unless it is final. */
    @Case(70)
    record StopChanged(@Field(1) Stop stop) implements ControlEvent {}

    /** A step in holding Kafka to what it has acknowledged; see {@link LoggedTails}. */
    sealed interface OfTails extends ControlEvent {}

    /**
     * A term ends, and leaves these to be watched.
     *
     * @param unsurveyed outputs whose receipts went with a journal, so that a leader must make one for each end
     * @param surveyed those of them for which that is done
     */
    @Case(33)
    record TailsLeft(
            @Field(1) List<Receipt> receipts,
            @Field(2) List<LoggedTails.Unchecked> unchecked,
            @Field(90) List<Partition> unsurveyed,
            @Field(91) List<Partition> surveyed,
            @Field(155) List<LateEnds> late,
            @Field(156) List<Term> noLongerLate)
            implements OfTails {
        public TailsLeft(
                List<Receipt> receipts,
                List<LoggedTails.Unchecked> unchecked,
                List<Partition> unsurveyed,
                List<Partition> surveyed) {
            this(receipts, unchecked, unsurveyed, surveyed, List.of(), List.of());
        }

        public static TailsLeft ofNoLongerLate(Term term) {
            return new TailsLeft(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(term));
        }

        public TailsLeft(List<Receipt> receipts, List<LoggedTails.Unchecked> unchecked) {
            this(receipts, unchecked, List.of(), List.of());
        }
    }

    @Case(34)
    record ReceiptSuperseded(
            @Field(1) Receipt receipt, @Field(2) Optional<Receipt> renewed) implements OfTails {}

    @Case(35)
    record OutputLost(@Field(1) Receipt receipt) implements OfTails {}

    @Case(36)
    record CommitsLost(@Field(1) LoggedTails.LostCommits loss) implements OfTails {}

    @Case(37)
    record EndChecked(@Field(1) LoggedTails.Unchecked end) implements OfTails {}

    /** The late ends of some terms have moved from the log to the store. */
    @Case(1050)
    record EndsFiled(@Field(1) LateFile file) implements OfTails {}

    /** No batch of its terms can arrive any more, or an operator has given up looking. */
    @Case(1051)
    record FileChecked(@Field(1) String name) implements OfTails {}

    /**
     * An operator has accepted every loss that is logged.
     *
     * @param inDoubt terms that may end although not every output has answered for them
     */
    @Case(38)
    record LossesAccepted(@Field(83) List<Term> inDoubt) implements OfTails {}

    /** A step in the watch for late copies; see {@link LateCopies}. */
    sealed interface OfRepeats extends ControlEvent {}

    /** Requests of a term or of its finishers may still bring these. */
    @Case(95)
    record CopiesAwaited(@Field(1) List<LateCopy> copies) implements OfRepeats {}

    @Case(96)
    record CopiesExpired(@Field(1) List<LateCopy> copies) implements OfRepeats {}

    @Case(97)
    record RepeatFound(@Field(1) LateCopy.Repeat repeat) implements OfRepeats {}

    /** An operator has seen every repeat that is logged. */
    @Case(98)
    record RepeatsAccepted() implements OfRepeats {}

    /** An open epoch can go back to this checkpoint, which has no spans, if its journal and its owner are both lost. */
    @Case(39)
    record FallbackMoved(@Field(1) Checkpoint fallback) implements ControlEvent {}

    /** The job does not exist yet, but runs are about to be uploaded for it. Whoever creates it takes this instance, and so collects them. */
    @Case(53)
    record InstanceChosen(@Field(1) String instance) implements ControlEvent {}

    /** From here on only nodes that support this feature level may join or lead. None uses it yet. */
    @Case(220)
    record FeatureLevelRequired(@Field(1) int level) implements ControlEvent {}

    /** The level that was required comes into force. */
    @Case(221)
    record FeatureLevelRaised(@Field(1) int level) implements ControlEvent {}

    /** A job that is to end has published all its results. */
    @Case(1200)
    record InputEnded() implements ControlEvent {}

    /** Everything, so that the log before it can be trimmed. */
    @Case(16)
    record Restated(
            @Field(1) long version,
            @Field(2) Optional<JobTopology> layout,
            @Field(3) Plan plan,
            @Field(4) long nextTerm,
            @Field(5) long nextEpoch,
            @Field(6) List<Member> members,
            @Field(7) List<EpochState> epochStates,
            @Field(8) List<Long> journalEnds,
            @Field(9) List<PastPlan> history,
            @Field(10) SchemaHistory provenance,
            @Field(11) List<LoggedSavepoint> savings,
            @Field(12) LoggedRemedies remedies,
            @Field(15) Optional<StoreMarker> storeMarker,
            @Field(16) TopicId journalId,
            @Field(17) List<HungCall> hungCalls,
            @Field(33) Optional<LoggedTails.Restated> tails,
            @Field(34) List<Checkpoint> fallbacks,
            @Field(70) Optional<Stop> stop,
            @Field(53) Optional<String> chosenInstance,
            @Field(95) Optional<LoggedRepeats> repeats,
            @Field(value = 220, optional = true) int requiredLevel,
            @Field(260) Optional<LoggedOutputs.Restated> outputs,
            @Field(420) Optional<LoggedGraph> graph)
            implements ControlEvent {}

    /**
     * @param sizedMillis when the job was last given a size
     * @param order the nonce of the last order carried out, so that a new leader does not carry out its repeat
     * @param overruled if a schedule gave the job its size, the last size that anything else did
     */
    record Plan(
            @Field(1) long number,
            @Field(2) String reason,
            @Field(3) long startedMillis,
            @Field(4) int wantedWorkers,
            @Field(5) long sizedMillis,
            @Field(6) long order,
            @Field(341) Optional<Sizing> overruled) {}

    /** A number of workers, and when it was asked for. */
    record Sizing(@Field(1) int workers, @Field(2) long millis) {}

    /** A new epoch, which succeeds the current epochs that its range overlaps. */
    record Move(
            @Field(1) Epoch epoch,
            @Field(2) Range range,
            @Field(3) Term owner) {}
}
