package dev.tidewater.engine.schema;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.engine.checkpoint.StateNote;
import dev.tidewater.engine.schema.JobSchema.StageSchema;
import dev.tidewater.engine.wire.WireFormat;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the state of one stage that is not in {@code keeping(...)}, of which the controller knows nothing. A range notes
 * such a state's layout no later than in the commit that first writes it, and later code is held to that before it reads a cell.
 */
public final class UndeclaredStates {
    private static final WireFormat<JobSchema> FORMAT = new WireFormat<>(JobSchema.class, 1);

    /** Notes are in every checkpoint, so their number and their size are limited. */
    private static final int MOST_NOTED_STATES = 32;

    private static final int MOST_LAYOUT_BYTES = 600;

    /** Begins a layout that was too long, and of which only a hash is kept. */
    private static final String HASH = "#";

    private record Used(JobSchema schema, String layout) {}

    private final String stage;
    private final Set<String> declared;
    private final Code code;
    private final Map<String, Used> used = new HashMap<>();

    public UndeclaredStates(Stage<?, ?> stage, Code code) {
        this.stage = stage.name();
        this.declared = stage.states().stream().map(StateSpec::name).collect(Collectors.toSet());
        this.code = code;
    }

    /** @param inherited the notes of the range's first checkpoint */
    public OfRange ofRange(List<StateNote> inherited) {
        return new OfRange(inherited);
    }

    /** What one epoch has inherited and adds. */
    public final class OfRange {
        private final List<StateNote> inherited;
        private final Set<String> noted = new HashSet<>();
        private final Set<String> passed = new HashSet<>(declared);
        private final List<StateNote> added = new ArrayList<>(0);

        private OfRange(List<StateNote> inherited) {
            this.inherited = inherited;
            inherited.forEach(note -> noted.add(note.state()));
            passed.removeAll(noted);
        }

        /** Why the code must not touch this state, if it must not. Otherwise the state is noted. */
        public Optional<String> use(StateSpec spec) {
            String name = spec.name();
            if (passed.contains(name) || (noted.size() >= MOST_NOTED_STATES && !noted.contains(name))) {
                return Optional.empty();
            }
            Used now = used.computeIfAbsent(name, _ -> describe(spec));
            List<StateNote> notes =
                    inherited.stream().filter(note -> note.state().equals(name)).toList();
            Optional<String> obstacle = obstacle(name, now, notes);
            if (obstacle.isEmpty()) {
                passed.add(name);
                noted.add(name);
                if (!declared.contains(name)
                        && notes.stream().noneMatch(note -> note.layout().equals(now.layout()))) {
                    added.add(new StateNote(name, now.layout(), code.build()));
                }
            }
            return obstacle.map(why -> "the job refuses this code the state '" + name
                    + "', which earlier code kept without declaring it: " + why
                    + ". Nothing is lost: upgrade to the earlier code, or to code that is mended");
        }

        /** The notes that no commit has yet. */
        public List<StateNote> drain() {
            List<StateNote> notes = List.copyOf(added);
            added.clear();
            return notes;
        }
    }

    private Optional<String> obstacle(String name, Used now, List<StateNote> notes) {
        // One build may use a name in two ways, and a mere move must not block that.
        if (notes.stream()
                .allMatch(note -> !code.build().isEmpty() && note.build().equals(code.build()))) {
            return Optional.empty();
        }
        List<JobSchema> writers = new ArrayList<>();
        for (StateNote note : notes) {
            if (!note.layout().startsWith(HASH)) {
                writers.add(FORMAT.decode(Base64.getDecoder().decode(note.layout())));
            } else if (!note.layout().equals(now.layout())
                    && !code.schema().sameFields().contains(name)) {
                return Optional.of("its type has changed, and was too large to be kept for a comparison;"
                        + " if no stored field was removed, renamed or retyped, give --same-fields " + name);
            }
        }
        return Compatibility.ofState(now.schema().withSameFields(code.schema().sameFields()), writers);
    }

    private Used describe(StateSpec spec) {
        JobSchema schema = new JobSchema(
                List.of(new StageSchema(stage, "", "", Optional.empty(), List.of(JobSchema.describe(spec)), "", "")),
                code.schema().abandoned().stream()
                        .filter(name -> name.startsWith(spec.name() + "."))
                        .toList(),
                true);
        byte[] bytes = FORMAT.encode(schema);
        return new Used(
                schema,
                bytes.length <= MOST_LAYOUT_BYTES
                        ? Base64.getEncoder().encodeToString(bytes)
                        : HASH + Long.toHexString(Hashing.xxh3_64().hashBytesToLong(bytes)));
    }
}
