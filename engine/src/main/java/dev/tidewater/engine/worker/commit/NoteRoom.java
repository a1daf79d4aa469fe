package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord.Section;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The room for notes in one commit. However many ranges a worker has, those that do not fit shrink to one short note each.
 * Ranges mostly have the same notes, so a restatement also has one copy of what was left out of its checkpoints.
 */
final class NoteRoom {
    private static final int MAX_BYTES = 768 << 10;

    private static final int MAX_SHARED_BYTES = 128 << 10;

    private final Map<StateNote, Long> shared = new LinkedHashMap<>();
    private int left = MAX_BYTES;
    private int sharedLeft = MAX_SHARED_BYTES;

    Restatement restate(List<Checkpoint> checkpoints, long runsSettledBelow) {
        List<Checkpoint> fitted = new ArrayList<>();
        List<Restatement.NotesOf> shares = new ArrayList<>();
        for (Checkpoint checkpoint : checkpoints) {
            fitted.add(fit(checkpoint));
            if (!fitted.getLast().notes().equals(checkpoint.notes())) {
                share(checkpoint.notes())
                        .ifPresent(indexes -> shares.add(new Restatement.NotesOf(checkpoint.epoch(), indexes)));
            }
        }
        return new Restatement(List.copyOf(fitted), runsSettledBelow, List.copyOf(shared.keySet()), shares);
    }

    Checkpoint fit(Checkpoint checkpoint) {
        return takes(checkpoint.notes()) ? checkpoint : checkpoint.withNotes(StateNote.summaryOf(checkpoint.notes()));
    }

    Section fit(Section section) {
        return takes(section.notes()) ? section : section.withNotes(StateNote.summaryOf(section.notes()));
    }

    private Optional<List<Long>> share(List<StateNote> notes) {
        List<StateNote> missing =
                notes.stream().filter(note -> !shared.containsKey(note)).toList();
        int bytes = StateNote.bytesOf(missing);
        if (bytes > sharedLeft) {
            return Optional.empty();
        }
        sharedLeft -= bytes;
        return Optional.of(notes.stream()
                .map(note -> shared.computeIfAbsent(note, _ -> (long) shared.size()))
                .toList());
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
