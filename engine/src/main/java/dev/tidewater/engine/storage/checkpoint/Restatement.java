package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * All that a term holds as of one commit.
 *
 * @param checkpoints some may have only a summary of their notes; see {@link #wholeCheckpoints}
 * @param runsSettledBelow the term will never add a run with a lower number to a lineage
 * @param sharedNotes one copy of the notes that there was no room to repeat in each checkpoint
 */
public record Restatement(
        @Field(1) List<Checkpoint> checkpoints,
        @Field(2) long runsSettledBelow,
        @Field(129) List<StateNote> sharedNotes,
        @Field(130) List<NotesOf> shares) {
    public static final Restatement NONE = new Restatement(List.of(), 0);

    /** @param indexes those of all its notes among the shared ones */
    public record NotesOf(@Field(1) Epoch epoch, @Field(2) List<Long> indexes) {}

    public Restatement(List<Checkpoint> checkpoints, long runsSettledBelow) {
        this(checkpoints, runsSettledBelow, List.of(), List.of());
    }

    /** With their shared notes, which whoever starts a range from one needs. */
    public List<Checkpoint> wholeCheckpoints() {
        Map<Epoch, List<StateNote>> notes = shares.stream()
                .collect(Collectors.toMap(
                        NotesOf::epoch,
                        share -> share.indexes().stream()
                                .map(index -> sharedNotes.get(Math.toIntExact(index)))
                                .toList()));
        return checkpoints.stream()
                .map(checkpoint -> checkpoint.withNotes(notes.getOrDefault(checkpoint.epoch(), checkpoint.notes())))
                .toList();
    }
}
