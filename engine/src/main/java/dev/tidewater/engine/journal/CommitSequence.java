package dev.tidewater.engine.journal;

import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import java.util.Optional;

/** Picks one term's commits out of a journal, each once and in order, past copies and other terms' records. */
public final class CommitSequence {
    private final Term term;
    private final CoverageSink witness;
    private long next;

    public CommitSequence(Term term, long first, CoverageSink witness) {
        this.term = term;
        this.next = first;
        this.witness = witness;
    }

    /** Whether it is a commit of the term that follows one which the journal lacks. */
    public boolean isBeyondAGap(JournalRecord record) {
        return record instanceof Commit commit && commit.term().equals(term) && commit.number() > next;
    }

    public Optional<Commit> accept(JournalRecord record) {
        if (!(record instanceof Commit commit)) {
            return Optional.empty();
        }
        if (!commit.term().equals(term) || commit.number() < next) {
            witness.saw(CoverageMark.STALE_RECORD_SKIPPED);
            return Optional.empty();
        }
        if (commit.number() > next) {
            throw new IllegalStateException(
                    "the journal has commit " + commit.number() + " of " + term + " but not commit " + next
                            + ", which Kafka had acknowledged. Check the brokers, and that nothing else trims the journal");
        }
        next++;
        return Optional.of(commit);
    }
}
