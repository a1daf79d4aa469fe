package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlLogWriter;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.journal.CommitSequence;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.OutputRecovery;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Ends a term: fence first, then read what counted, then publish what it had not. If that last step makes no headway, the term ends
 * all the same, and its {@link OutputFinisher} goes on.
 */
public final class TermCloser implements LogScan.Visitor<JournalRecord> {
    /** Is given the last checkpoint of each epoch that the term had begun. */
    public interface Sequel {
        void onClosed(Collection<Checkpoint> closings, long fenceOffset);
    }

    /**
     * What this leader knows of the worker.
     *
     * @param commits how many it has said to count
     * @param isGone whether its process was seen to end. Its address may have gone silent since
     */
    public record LastHeard(long commits, BooleanSupplier isGone) {}

    /** What all of a leader's closers share. */
    record Shared(
            OutputRecovery.Budget budget, ExcessSearches searches, ScopeFinder scopes, UnfinishedTerms unfinished) {}

    /** Each keeps a journal partition to itself, and a worker that keeps dying would add them without end. */
    private static final int MAX_UNFINISHED_TERMS = 1_024;

    private final ControlState state;
    private final Ports ports;
    private final Partition journal;
    private final Admission admission;
    private final JournalRecord.Fence fence;
    private final Sequel sequel;
    private final Shared shared;
    private final Duration patience;
    private final LastHeard heard;
    private final TailCheck tail;
    private final OutputFinisher finisher;
    private final Backoff fencing;
    private final Map<Epoch, Checkpoint> checkpoints = new TreeMap<>();
    private final List<LateCopy> lateCopies = new ArrayList<>();
    private final ControlLogWriter decisions;
    private RecoveryPoint from;
    private CommitSequence commits;
    private long ownFenceOffset;
    private long lastCommit;
    private int leaderEpoch;
    private OptionalInt lastCommitsLeaderEpoch = OptionalInt.empty();

    /** That of the first commit after some that the journal has lost. It is void, and so are all later ones. */
    private Optional<Long> gapOffset = Optional.empty();

    /** The first fence's, from when it is done with the outputs until the term has ended. */
    private Optional<Long> endOffset = Optional.empty();

    private boolean isDoneWithOutputs;
    private Optional<String> readProblem = Optional.empty();

    private TermCloser(
            LeaderContext context,
            Admission admission,
            RecoveryPoint from,
            LastHeard heard,
            Shared shared,
            Sequel sequel) {
        this.state = context.state();
        this.ports = context.ports();
        this.decisions = context.decisions();
        this.from = from;
        this.heard = heard;
        this.shared = shared;
        this.patience = context.settings().tickInterval();
        this.tail = new TailCheck(context, admission, shared.searches(), shared.scopes(), this::endIfReady);
        this.journal = context.journal(admission.journal());
        this.admission = admission;
        this.fence = new JournalRecord.Fence(admission.term());
        this.sequel = sequel;
        this.commits = new CommitSequence(admission.term(), from.commit(), ports.witness());
        this.finisher = new OutputFinisher(context, admission, from, shared.budget(), shared.searches());
        this.fencing = new Backoff(ports.loop());
    }

    static TermCloser close(
            LeaderContext context,
            Admission admission,
            RecoveryPoint from,
            LastHeard heard,
            Shared shared,
            Sequel sequel) {
        TermCloser closer = new TermCloser(context, admission, from, heard, shared, sequel);
        closer.appendFence();
        return closer;
    }

    /** Why it is not getting on, if it is not. */
    Optional<Problem> problem() {
        return fencing.problem()
                .map(why -> "cannot write a fence to " + journal + ": " + why)
                .or(() -> readProblem)
                .map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(journal, why))
                .or(finisher::problem)
                .or(tail::problem)
                .or(this::lostCheckpoint);
    }

    private Optional<Problem> lostCheckpoint() {
        return endOffset
                .flatMap(_ -> findLostRange())
                .map(epochState -> "finds no checkpoint of range " + epochState.range() + " in " + journal
                        + ", which has lost its tail. Delete that topic, and see 'tidewater status' for the ways on")
                .map(why -> KafkaProblem.JOURNAL_CHECKPOINT_LOST.of(journal, why));
    }

    /** A partition that it has been waiting for, whatever the cause. */
    Optional<Partition> findAwaited(Duration atLeast) {
        if (fencing.problem().isPresent() || readProblem.isPresent()) {
            return Optional.of(journal);
        }
        return finisher.findAwaited(atLeast).or(tail::findAwaited);
    }

    boolean awaitsAnOutput() {
        return tail.problem().isPresent();
    }

    void onJoin(Message.Join join) {
        tail.onJoin(join);
    }

    void onDisconnect(Address peer) {
        tail.onDisconnect(peer);
    }

    OutputFinisher finisher() {
        return finisher;
    }

    private void appendFence() {
        byte[] record = JournalRecord.FORMAT.encode(new JournalRecord.Fence(admission.term()));
        fencing.<Long>persist(then -> ports.log().append(journal, record, then), offset -> {
            ownFenceOffset = offset;
            if (offset < from.seekOffset()) {
                goBack();
            } else {
                LogScan.start(ports, journal, JournalRecord.FORMAT, from.seekOffset(), this);
            }
        });
    }

    /** The journal has lost even the recovery point, so the term's first restatement that is left must do. */
    private void goBack() {
        tail.onCommitsMissing();
        fencing.<Log.Extent>persist(
                then -> ports.log().extent(journal, then),
                extent -> LogScan.start(ports, journal, JournalRecord.FORMAT, extent.start(), new LogScan.Visitor<>() {
                    @Override
                    public boolean onRecord(long offset, JournalRecord record) {
                        if (record instanceof Commit commit
                                && commit.term().equals(admission.term())
                                && commit.restatement().isPresent()) {
                            readFrom(new RecoveryPoint(commit.number(), offset));
                            return false;
                        }
                        if (record.equals(fence)) {
                            readFrom(new RecoveryPoint(1, offset));
                            return false;
                        }
                        return true;
                    }

                    @Override
                    public void onTrimmed() {
                        goBack();
                    }
                }));
    }

    private void readFrom(RecoveryPoint point) {
        from = point;
        gapOffset = Optional.empty();
        commits = new CommitSequence(admission.term(), point.commit(), ports.witness());
        finisher.startAgainFrom(point);
        LogScan.start(ports, journal, JournalRecord.FORMAT, point.seekOffset(), this);
    }

    /** An output may have fallen silent, or an operator may have accepted a loss. */
    void tick() {
        if (tail.isHeldUp() && state.layout().has(Feature.UNASKED_OUTPUTS) && hasRoomToLeaveOutputs()) {
            ports.witness().saw(CoverageMark.SILENT_OUTPUT_PUT_OFF);
            tail.putOffTheSilent(finisher::checkTailLater);
        }
        endIfReady();
    }

    private void endIfReady() {
        if (endOffset.isPresent() && tail.letsTheTermEnd() && findLostRange().isEmpty()) {
            long offset = endOffset.get();
            endOffset = Optional.empty();
            tail.handOver();
            if (!lateCopies.isEmpty()) {
                decisions.decide(new ControlEvent.CopiesAwaited(List.copyOf(lateCopies)));
            }
            // The replacement of a lost journal may have ended the term.
            if (!state.hasEnded(admission.term()) && finisher.logWhatIsLeft()) {
                shared.unfinished().add(admission.term(), finisher);
            }
            sequel.onClosed(checkpoints.values(), offset);
        }
    }

    private void finishOutputs(long fenceOffset) {
        finisher.begin(gapOffset.orElse(fenceOffset), fenceOffset == ownFenceOffset && gapOffset.isEmpty(), () -> {
            finisher.logProgress();
            onDoneWithOutputs(fenceOffset);
        });
        if (!isDoneWithOutputs) {
            closeReleased();
            leaveOutputsIfStalled(fenceOffset, finisher.unpublished());
        }
    }

    /** Their successors hold everything back until they are logged, and this term's later results may be waiting for those successors. */
    private void closeReleased() {
        for (Checkpoint closing : checkpoints.values()) {
            if (finisher.isReleased(closing.epoch()) && state.isOpen(closing.epoch())) {
                finisher.logPending(state.epochState(closing.epoch()));
                decisions.decide(new ControlEvent.Closed(closing));
            }
        }
    }

    private void leaveOutputsIfStalled(long fenceOffset, PartitionSet before) {
        ports.loop().schedule(patience, () -> {
            if (isDoneWithOutputs || state.hasEnded(admission.term())) {
                return;
            }
            PartitionSet left = finisher.unpublished();
            if (left.equals(before) && mayLeaveOutputs()) {
                finisher.checkTailLater(tail.putOff(left));
                onDoneWithOutputs(fenceOffset);
            } else {
                leaveOutputsIfStalled(fenceOffset, left);
            }
        });
    }

    private boolean mayLeaveOutputs() {
        return state.layout().has(Feature.INHERITED_OUTPUTS) && tail.hasHeardTheOutputs() && hasRoomToLeaveOutputs();
    }

    private boolean hasRoomToLeaveOutputs() {
        return !shared.budget().isExhausted() && shared.unfinished().finishers().size() < MAX_UNFINISHED_TERMS;
    }

    private void onDoneWithOutputs(long fenceOffset) {
        if (!isDoneWithOutputs) {
            isDoneWithOutputs = true;
            endOffset = Optional.of(fenceOffset);
            tail.onPublished();
            endIfReady();
        }
    }

    /** An epoch that is known to have begun, of which the journal has lost every checkpoint. */
    private Optional<EpochState> findLostRange() {
        return state.epochStatesOf(admission.term())
                .filter(epochState ->
                        epochState.adopted() && !epochState.isClosed() && !checkpoints.containsKey(epochState.epoch()))
                .findFirst();
    }

    @Override
    public void onLeaderEpoch(int epoch) {
        leaderEpoch = epoch;
    }

    /** The term ends at its first fence, which need not be this closer's: a commit between two fences is void. */
    @Override
    public boolean onRecord(long offset, JournalRecord record) {
        readProblem = Optional.empty();
        if (!record.equals(fence)) {
            if (commits.isBeyondAGap(record) && gapOffset.isEmpty()) {
                gapOffset = Optional.of(offset);
                tail.onCommitsMissing();
            }
            if (gapOffset.isEmpty()) {
                commits.accept(record).ifPresent(commit -> replay(commit, offset));
            }
            return true;
        }
        if (from.commit() > 1 && lastCommitsLeaderEpoch.isEmpty()) {
            goBack();
            return false;
        }
        if (offset < ownFenceOffset) {
            ports.witness().saw(CoverageMark.SECOND_FENCE);
        }
        if (lastCommit < heard.commits()) {
            tail.onCommitsMissing();
        }
        tail.start(countElections(), heard.isGone().getAsBoolean(), new LastBatches.Fences(offset, ownFenceOffset));
        finishOutputs(offset);
        return false;
    }

    /** Since the last commit. An old broker may have restarted and kept its leader epoch, which counts as one. */
    private int countElections() {
        // A term's first commit has no outputs, and it is given no ranges until it has reported that one, unless nobody
        // has.
        int seen = lastCommitsLeaderEpoch.isEmpty() ? 1 : leaderEpoch - lastCommitsLeaderEpoch.getAsInt();
        return seen == 0 && ports.log().unseenRestarts() != 0 ? 1 : seen;
    }

    @Override
    public void onTrouble(String detail) {
        readProblem = Optional.of("cannot read " + journal + ": " + detail);
    }

    /** Only a later leader trims past a recovery point that this one knows, and this one is about to find that out. */
    @Override
    public void onTrimmed() {
        readProblem = Optional.of(
                "cannot read " + journal + ": it has been trimmed, by a later controller or by something else");
    }

    private void replay(Commit commit, long offset) {
        finisher.onCommit(commit);
        commit.restatement().ifPresent(_ -> lateCopies.clear());
        lateCopies.addAll(commit.lateCopies());
        tail.onCommit(commit);
        lastCommit = commit.number();
        lastCommitsLeaderEpoch = OptionalInt.of(leaderEpoch);
        if (commit.restatement().isPresent()) {
            commit.restatement()
                    .get()
                    .wholeCheckpoints()
                    .forEach(checkpoint -> checkpoints.put(checkpoint.epoch(), checkpoint));
            return;
        }
        for (JournalRecord.Section section : commit.sections()) {
            Checkpoint checkpoint = section.applyTo(Objects.requireNonNull(checkpoints.get(section.epoch())));
            Span span = new Span(
                    commit.term(),
                    section.epoch(),
                    checkpoint.range().slice(),
                    admission.journal(),
                    offset,
                    commit.number(),
                    commit.number());
            checkpoints.put(section.epoch(), section.groups().length == 0 ? checkpoint : checkpoint.followedBy(span));
        }
    }
}
