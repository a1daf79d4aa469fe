package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.Optional;

/** One epoch, as its term's commits see it. */
public interface Participant {
    Epoch epoch();

    Range range();

    /** Its part of the commit that is being sealed, if it has advanced. */
    Optional<JournalRecord.Section> seal(long commit, long seekOffset);

    /** Returns whether the commit that has just been sealed is its last. */
    boolean sealRelease();

    /** What a restatement says of it. It is left out only once the control log has its end. */
    Optional<Checkpoint> restate();

    /**
     * Its last commit counts, so its successors may begin. It is called again as outputs get published.
     *
     * @param pending all that may be unpublished for its keys
     */
    void handOver(List<PendingOutputs> pending);
}
