package dev.tidewater.engine.control.membership;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.commit.CommitSequence;
import dev.tidewater.engine.commit.Finisher;
import dev.tidewater.engine.commit.JournalRecord;
import dev.tidewater.engine.commit.JournalRecord.Commit;
import dev.tidewater.engine.commit.LogScan;
import dev.tidewater.engine.commit.Publisher;
import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.Resumption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Ends a term: fence first, then read what counted, then publish what it had not. */
public final class TermCloser implements LogScan.Visitor<JournalRecord> {
    /** Is given the last checkpoint of each epoch that the term had begun. */
    public interface Sequel {
        void onClosed(Collection<Checkpoint> closings, long fenceOffset);
    }

    private final Ports ports;
    private final Partition journal;
    private final Admission admission;
    private final JournalRecord.Fence fence;
    private final Sequel sequel;
    private final CommitSequence commits;
    private final Publisher publisher;
    private final Finisher finisher;
    private final Backoff fencing;
    private final Map<Epoch, Checkpoint> checkpoints = new TreeMap<>();
    private long ownFenceOffset;
    private int resumptionsTaken;
    private Optional<String> readProblem = Optional.empty();

    private TermCloser(
            LeaderContext context, Admission admission, RecoveryPoint from, Finisher.Budget budget, Sequel sequel) {
        this.ports = context.ports();
        this.journal = context.journal(admission.journal());
        this.admission = admission;
        this.fence = new JournalRecord.Fence(admission.term());
        this.sequel = sequel;
        this.commits = new CommitSequence(admission.term(), from.commit(), ports.witness());
        this.publisher =
                Publisher.ofFencedTerm(ports, journal, admission.producerId(), context.decisions()::whenConfirmed);
        this.finisher = new Finisher(ports, journal, admission.term(), from, publisher, budget);
        this.fencing = new Backoff(ports.loop());
        context.state().layout().inputs().stream()
                .map(Layout.Input::topic)
                .filter(topic -> context.topics().useOf(topic) == TopicUse.EXTERNAL)
                .forEach(publisher::markAsInput);
    }

    static TermCloser close(
            LeaderContext context, Admission admission, RecoveryPoint from, Finisher.Budget budget, Sequel sequel) {
        TermCloser closer = new TermCloser(context, admission, from, budget, sequel);
        closer.appendFence(from);
        return closer;
    }

    /** Why it is not getting on, if it is not. */
    Optional<String> problem() {
        return fencing.problem()
                .map(why -> "cannot write a fence to " + journal + ": " + why)
                .or(() -> readProblem)
                .or(publisher::problem)
                .or(finisher::problem);
    }

    long heldBytes() {
        return finisher.heldBytes();
    }

    /** @param durable all of the term's resumptions so far */
    void resume(List<Resumption> durable) {
        for (; resumptionsTaken < durable.size(); resumptionsTaken++) {
            publisher.resume(durable.get(resumptionsTaken));
        }
    }

    boolean hasTaken(List<Resumption> resumptions) {
        return resumptionsTaken == resumptions.size();
    }

    List<OutputDoubt> doubts() {
        return publisher.doubts();
    }

    private void appendFence(RecoveryPoint from) {
        byte[] record = JournalRecord.FORMAT.encode(new JournalRecord.Fence(admission.term()));
        fencing.<Long>persist(then -> ports.log().append(journal, record, then), offset -> {
            ownFenceOffset = offset;
            LogScan.start(ports, journal, JournalRecord.FORMAT, from.seekOffset(), this);
        });
    }

    /** The term ends at its first fence, which need not be this closer's: a commit between two fences is void. */
    @Override
    public boolean onRecord(long offset, JournalRecord record) {
        readProblem = Optional.empty();
        if (!record.equals(fence)) {
            commits.accept(record).ifPresent(commit -> replay(commit, offset));
            return true;
        }
        if (offset < ownFenceOffset) {
            ports.witness().saw(Rare.SECOND_FENCE);
        }
        finisher.finish(offset, offset == ownFenceOffset, () -> sequel.onClosed(checkpoints.values(), offset));
        if (publisher.backlogBytes() > 0) {
            ports.witness().saw(Rare.OUTPUTS_FINISHED_FOR_DEAD_TERM);
        }
        return false;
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
        if (commit.restatement().isPresent()) {
            commit.restatement()
                    .get()
                    .checkpoints()
                    .forEach(checkpoint -> checkpoints.put(checkpoint.epoch(), checkpoint));
            return;
        }
        for (JournalRecord.Section section : commit.sections()) {
            Checkpoint checkpoint = Objects.requireNonNull(checkpoints.get(section.epoch()))
                    .advancedTo(section.offset(), section.watermark())
                    .withReadEnds(section.readEnds().stream())
                    .afterSkipping(section.skippedTimers())
                    .stoppingBefore(section.futureRecord().stream())
                    .noting(section.notes());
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
