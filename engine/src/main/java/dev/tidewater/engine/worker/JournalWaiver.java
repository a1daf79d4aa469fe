package dev.tidewater.engine.worker;

import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import java.util.Collection;

/**
 * A term's part in replacing a lost journal. It processes nothing more, counts what it has processed without the journal, saves
 * that to the store, and releases each epoch once the store has all of it.
 *
 * <p>Counting without the journal is safe only because nobody can read that journal any more, and the controller has logged that
 * it will take this term's word: the term had not ended by then, so no other owner of its keys has begun.
 */
final class JournalWaiver {
    private final Committer committer;
    private final Collection<RangeTask> ranges;
    private boolean ordered;
    private boolean draftCounted;
    private int resumptionsTaken;

    JournalWaiver(Committer committer, Collection<RangeTask> ranges) {
        this.committer = committer;
        this.ranges = ranges;
    }

    void update(Message.Assignment assignment) {
        if (!ordered
                && assignment.remedies().stream()
                        .anyMatch(applied -> applied.remedy() instanceof Remedy.ReplaceJournal)) {
            ordered = true;
            committer.afterNextCommit(() -> draftCounted = true);
            committer.waiveJournal();
        }
        // No finisher can come any more, and a release waits for the outputs.
        while (ordered && resumptionsTaken < assignment.resumptions().size()) {
            committer.outputs().resume(assignment.resumptions().get(resumptionsTaken++));
        }
    }

    void tick() {
        if (!draftCounted) {
            return;
        }
        for (RangeTask range : ranges) {
            range.whileOpen().map(RangeProcessor::state).ifPresent(state -> {
                if (state.lineage().spans().isEmpty()) {
                    range.release();
                } else {
                    state.upkeep().snapshotIfDue(committer.counted(), true, true);
                }
            });
        }
    }
}
