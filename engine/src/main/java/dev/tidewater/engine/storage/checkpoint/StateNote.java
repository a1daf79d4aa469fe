package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How some code laid out a state that it did not declare. It stays with the keys that may have such cells.
 *
 * @param state empty in a note that stands for all those that there was no room for
 * @param layout means something only to the package that compares schemas
 * @param build of the code that first used this layout
 */
public record StateNote(
        @Field(1) String state,
        @Field(2) String layout,
        @Field(3) String build) {
    /** Notes are in every checkpoint. */
    private static final int MAX_BYTES_IN_A_RANGE = 4 << 10;

    private static final int FRAMING_BYTES = 12;
    private static final String SEVERAL_BUILDS = "several";

    /** Says that this build has kept state whose layout is not noted. */
    public static StateNote forTheRest(String build) {
        return new StateNote("", "", build);
    }

    public boolean isForTheRest() {
        return layout.isEmpty();
    }

    /** One of each layout, oldest first, as far as there is room. */
    public static List<StateNote> union(List<StateNote> older, List<StateNote> newer) {
        Map<List<String>, StateNote> kept = new LinkedHashMap<>();
        List<StateNote> rest = new ArrayList<>();
        int room = MAX_BYTES_IN_A_RANGE;
        for (StateNote note : Stream.concat(older.stream(), newer.stream()).toList()) {
            List<String> key = List.of(note.state, note.layout);
            if (kept.containsKey(key)) {
                continue;
            }
            if (note.isForTheRest() || note.bytes() > room) {
                rest.add(note);
            } else {
                kept.put(key, note);
                room -= note.bytes();
            }
        }
        return Stream.concat(kept.values().stream(), summaryOf(rest).stream()).toList();
    }

    /** At most one note, which lets no code use the state that these would have kept from it. */
    public static List<StateNote> summaryOf(List<StateNote> notes) {
        return notes.stream()
                .map(StateNote::build)
                .reduce((one, other) -> one.equals(other) ? one : SEVERAL_BUILDS)
                .map(StateNote::forTheRest)
                .stream()
                .toList();
    }

    public static int bytesOf(List<StateNote> notes) {
        int bytes = 0;
        for (StateNote note : notes) {
            bytes += note.bytes();
        }
        return bytes;
    }

    private int bytes() {
        return FRAMING_BYTES + state.getBytes(StandardCharsets.UTF_8).length + layout.length() + build.length();
    }
}
