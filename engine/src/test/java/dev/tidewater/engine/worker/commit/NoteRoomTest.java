package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NoteRoomTest {
    private static final Checkpoint EMPTY = Checkpoint.empty(new Epoch(1), Range.whole(0), 0);

    @Test
    void theNotesOfARangeStaySmallAndSayThatSomeAreMissing() {
        List<StateNote> notes = EMPTY.noting(largeNotesOf("build")).notes();

        assertThat(StateNote.bytesOf(notes)).isLessThan(5 << 10);
        assertThat(notes.getLast()).isEqualTo(StateNote.forTheRest("build"));
    }

    @Test
    void whatTwoBuildsHaveLeftUnnotedIsTrustedToNeither() {
        Checkpoint both = EMPTY.noting(largeNotesOf("one")).noting(List.of(StateNote.forTheRest("other")));

        assertThat(both.notes().getLast().isForTheRest()).isTrue();
        assertThat(both.notes().getLast().build()).isNotIn("one", "other");
    }

    @Test
    void theNotesOfThousandsOfRangesFitInOneCommit() {
        Checkpoint full = EMPTY.noting(largeNotesOf("build"));
        NoteRoom room = new NoteRoom();

        List<List<StateNote>> fitted =
                IntStream.range(0, 5000).mapToObj(_ -> room.fit(full).notes()).toList();

        assertThat(fitted.stream().mapToInt(StateNote::bytesOf).sum()).isLessThan(1 << 20);
        assertThat(fitted.getFirst()).isEqualTo(full.notes());
        assertThat(fitted.getLast()).containsExactly(StateNote.forTheRest("build"));
    }

    private static List<StateNote> largeNotesOf(String build) {
        return IntStream.range(0, 32)
                .mapToObj(i -> new StateNote("state-" + i, "x".repeat(800), build))
                .toList();
    }
}
