package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.Optional;

/** One epoch, as its term's commits see it. */
public interface Participant {
    /** Its part of the commit that is being sealed, if it has advanced. */
    Optional<JournalRecord.Section> seal(long commit, long seekOffset);

    /** Returns whether the commit that has just been sealed is its last. */
    boolean sealRelease();

    /** What a restatement says of it. It is left out only once the control log has its end. */
    Optional<Checkpoint> restate();

    /** Its last commit counts, and the outputs up to that one are published. */
    void close();
}
