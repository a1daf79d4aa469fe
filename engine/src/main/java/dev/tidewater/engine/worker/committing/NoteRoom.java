package dev.tidewater.engine.worker.committing;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.StateNote;
import dev.tidewater.engine.commit.JournalRecord.Section;
import java.util.List;

/** The room for notes in one commit. However many ranges a worker has, those that do not fit shrink to one short note each. */
final class NoteRoom {
    private static final int MOST_BYTES = 768 << 10;

    private int left = MOST_BYTES;

    Checkpoint fit(Checkpoint checkpoint) {
        return takes(checkpoint.notes()) ? checkpoint : checkpoint.withNotes(StateNote.summaryOf(checkpoint.notes()));
    }

    Section fit(Section section) {
        return takes(section.notes()) ? section : section.withNotes(StateNote.summaryOf(section.notes()));
    }

    private boolean takes(List<StateNote> notes) {
        int bytes = StateNote.bytesOf(notes);
        if (bytes > left) {
            return false;
        }
        left -= bytes;
        return true;
    }
}
