package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.WholeRecords;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.PartSituation;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P4: a term ends at its first fence, and what it writes later is void. This reads the control log and the journals as they are
 * replicated, and passes on what counts. It applies the rules of
 * docs/protocol/moves.md itself, and shares only the decoders with the engine.
 */
public final class FenceChecker implements SimPartition.Observer {
    private static final Logger LOG = LoggerFactory.getLogger(FenceChecker.class);

    private static final class Life {
        final Admission admission;
        final Map<Long, Integer> commitHashes = new HashMap<>();
        long firstFence = -1;
        int commitsBeforeFence;
        boolean wroteAfterFence;
        boolean wasFencedAmongParts;

        Life(Admission admission) {
            this.admission = admission;
        }
    }

    private final Coverage coverage;
    private final OwnershipChecker ownership;
    private final LevelChecker levels = new LevelChecker();
    private final WholeRecords<ControlRecord> controlRecords = new WholeRecords<>(ControlRecord.FORMAT);
    private final WholeRecords<JournalRecord> journalRecords = new WholeRecords<>(JournalRecord.FORMAT);
    private final Map<Term, Life> lives = new HashMap<>();
    private final Map<Integer, Life> lastInJournal = new HashMap<>();
    private Consumer<ControlEvent> listener = _ -> {};
    private long generation;
    private long nextBatch;
    private int claims;
    private boolean hasDecisions;

    public FenceChecker(Coverage coverage, OwnershipChecker ownership) {
        this.coverage = coverage;
        this.ownership = ownership;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (partition.topic().equals(Cluster.TOPICS.control())) {
            controlRecords.add(partition, entry).ifPresent(found -> {
                noteIf(found.wasInParts(), PartSituation.DECISIONS_IN_PARTS);
                onControl(offset, found.record());
            });
        } else if (partition.topic().equals(Cluster.TOPICS.journal())) {
            journalRecords.add(partition, entry).ifPresent(found -> {
                switch (found.record()) {
                    case JournalRecord.Commit commit -> {
                        onCommit(partition.index(), offset, commit, Arrays.hashCode(found.bytes()));
                        noteIf(found.wasInParts(), PartSituation.COMMIT_IN_PARTS);
                        noteIf(
                                found.wasInParts() && life(commit.term()).wasFencedAmongParts,
                                PartSituation.COMMIT_COMPLETED_AFTER_FENCE);
                    }
                    case JournalRecord.Fence(Term term) -> onFence(term, offset);
                    case JournalRecord.Probe _, JournalRecord.Part _ -> {}
                }
            });
        }
    }

    /** Sets who else hears of each decision that counts. */
    public void listen(Consumer<ControlEvent> newListener) {
        listener = newListener;
    }

    /** The offset of the last claim in the control log. */
    public long generation() {
        return generation;
    }

    /** How many the control log has had since its first decision. Every controller that finds it empty claims it. */
    public int claims() {
        return claims;
    }

    public void requireGeneration(long expected, String why) {
        if (generation != expected) {
            throw new Violation("P5", why + ", yet the controller of generation " + expected + " was deposed");
        }
    }

    /** Where the records that count end in a journal: nowhere, while a term is open in it. */
    long endOf(int journal) {
        Life life = lastInJournal.get(journal);
        if (life == null) {
            return 0;
        }
        return life.firstFence < 0 ? Long.MAX_VALUE : life.firstFence;
    }

    private void noteIf(boolean happened, PartSituation situation) {
        if (happened) {
            coverage.reached(situation);
        }
    }

    private void onControl(long offset, ControlRecord record) {
        switch (record) {
            case ControlRecord.Probe _, ControlRecord.Part _ -> {}
            case ControlRecord.Claim claim -> {
                LOG.debug("control log at {}: {}", offset, claim);
                generation = offset;
                nextBatch = 1;
                claims += hasDecisions ? 1 : 0;
            }
            case ControlRecord.Batch batch
            when batch.generation() != generation -> coverage.reached(Situation.DEPOSED_CONTROLLER_WROTE);
            case ControlRecord.Batch batch -> {
                if (batch.number() == nextBatch) {
                    nextBatch++;
                    batch.events().forEach(this::onDecision);
                }
            }
        }
    }

    private void onDecision(ControlEvent event) {
        LOG.debug("decided: {}", event);
        hasDecisions = true;
        if (event instanceof ControlEvent.Admitted(Admission admission, Code _, long _)) {
            Life life = new Life(admission);
            Life before = lastInJournal.put(admission.journal(), life);
            if (lives.put(admission.term(), life) != null || (before != null && before.firstFence < 0)) {
                throw new Violation("P4", admission + " has the number or the journal of a term that is not fenced");
            }
        } else if (event instanceof ControlEvent.TermEnded(Term term, long fenceOffset)
                && !ownership.isJournalWaived()
                && fenceOffset != life(term).firstFence) {
            throw new Violation("P4", event + " is not at the term's first fence, " + life(term).firstFence);
        }
        if (event instanceof ControlEvent.JournalChosen) {
            lastInJournal.clear();
        }
        levels.onDecision(event);
        ownership.onDecision(event);
        listener.accept(event);
    }

    private void onFence(Term term, long offset) {
        Life life = life(term);
        LOG.debug("fence for {} at {}", term, offset);
        if (life.firstFence < 0) {
            life.firstFence = offset;
            life.wasFencedAmongParts = journalRecords.isAmongPartsOf(term.number());
            life.commitsBeforeFence = life.commitHashes.size();
            ownership.onFence(term);
        } else {
            coverage.reached(life.wroteAfterFence ? Situation.COMMIT_BETWEEN_FENCES : Situation.FENCED_TWICE);
        }
    }

    private void onCommit(int journal, long offset, JournalRecord.Commit commit, int hash) {
        Life life = life(commit.term());
        String what = "commit " + commit.number() + " of " + commit.term();
        if (journal != life.admission.journal() || commit.number() > life.commitHashes.size() + 1) {
            throw new Violation("P4", what + " is out of place at offset " + offset + " of journal " + journal);
        }
        Integer earlier = life.commitHashes.put(commit.number(), hash);
        if (earlier != null && earlier != hash) {
            throw new Violation("P4", what + " was written twice, with different contents");
        }
        if (life.firstFence >= 0) {
            // What follows an unused journal's fence is never trimmed, so there may be only what was in flight.
            if (commit.number() > life.commitsBeforeFence + 1) {
                throw new Violation("P4", what + " was written although the one before it came after the fence");
            }
            life.wroteAfterFence = true;
            boolean reused = !life.equals(lastInJournal.get(journal));
            coverage.reached(reused ? Situation.RECORD_OF_AN_EARLIER_TERM : Situation.COMMIT_AFTER_FENCE);
        } else if (earlier != null) {
            coverage.reached(Situation.COMMIT_WRITTEN_TWICE);
        } else {
            if (LOG.isDebugEnabled()) {
                LOG.debug(
                        "{} at {}: {} {}",
                        what,
                        offset,
                        commit.sections().stream()
                                .map(section -> section.epoch() + "@" + section.offset())
                                .toList(),
                        commit.restatement().map(String::valueOf).orElse(""));
            }
            ownership.onCommit(commit);
        }
    }

    private Life life(Term term) {
        Life life = lives.get(term);
        if (life == null) {
            throw new Violation("P4", term + " is in a journal, but the control log has not admitted it");
        }
        return life;
    }
}
