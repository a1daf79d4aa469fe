package dev.tidewater.engine.storage.schema;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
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
import java.util.stream.Stream;

/**
 * Compares the state of one stage that is not in {@code keeping(...)}, of which the controller knows nothing. A range notes
 * such a state's layout no later than in the commit that first writes it, and later code is held to that before it reads a cell.
 */
public final class UndeclaredStates {
    private static final WireFormat<JobSchema> FORMAT = new WireFormat<>(JobSchema.class, 1);

    /** A range of an earlier release that has noted this many may have more. */
    private static final int MAX_NOTED_EARLIER = 32;

    private static final int MAX_LAYOUT_BYTES = 600;

    /** Begins a layout that was too long, and of which only a hash is kept. */
    private static final String HASH = "#";

    /** The layout of cells that were imported as bytes. */
    private static final String UNKNOWN = HASH + "unknown";

    /** After a stage's name, it stands for all its state that has no note. */
    static final String ALL = ":undeclared";

    private record Used(JobSchema schema, String layout) {}

    private final String stage;
    private final Set<String> declared;
    private final Code code;
    private final boolean mayLackNotes;
    private final List<String> vouchedFor;
    private final Map<String, Used> used = new HashMap<>();

    public UndeclaredStates(Stage<?, ?> stage, Code code, Trust trust) {
        this.stage = stage.name();
        this.declared = stage.states().stream().map(StateSpec::name).collect(Collectors.toSet());
        this.code = code;
        this.mayLackNotes = trust.mayLackNotes();
        this.vouchedFor = Stream.concat(code.schema().sameFields().stream(), trust.vouchedFor().stream())
                .toList();
    }

    /** For a state of which nothing says what wrote it. */
    public static StateNote noteOfUnknown(String state) {
        return new StateNote(state, UNKNOWN, "");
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
        private final boolean othersKeptMore;
        private final boolean mayHaveUnnoted;
        private List<StateNote> all;

        /** Whether a note of this epoch stands for whatever else it uses. */
        private boolean isFull;

        private OfRange(List<StateNote> inherited) {
            this.inherited = inherited;
            this.all = inherited;
            inherited.forEach(note -> noted.add(note.state()));
            passed.removeAll(noted);
            this.othersKeptMore = inherited.stream()
                    .anyMatch(note -> note.isForTheRest() && !note.build().equals(code.build()));
            this.mayHaveUnnoted = mayLackNotes
                    || (noted.size() >= MAX_NOTED_EARLIER
                            && inherited.stream().anyMatch(note -> !note.build().equals(code.build())));
            if (othersKeptMore && !isVouchedForAll()) {
                passed.clear();
            }
        }

        /** Why the code must not touch this state, if it must not. Otherwise the state is noted. */
        public Optional<String> use(StateSpec spec) {
            String name = spec.name();
            if (passed.contains(name)) {
                return Optional.empty();
            }
            Optional<String> obstacle = doubtAbout(name);
            if (obstacle.isEmpty() && (!isFull || noted.contains(name))) {
                obstacle = compareAndNote(spec);
            }
            return obstacle.map(why -> "the job refuses this code the state '" + name
                    + "', which earlier code " + (noted.contains(name) ? "kept" : "may have kept")
                    + " without declaring it: " + why
                    + ". Nothing is lost: upgrade to the earlier code, or to code that is mended");
        }

        private Optional<String> doubtAbout(String name) {
            if (othersKeptMore && !isVouchedForAll()) {
                return Optional.of("it kept too much such state for all the layouts to be noted;"
                        + " if none of their types has changed, give --same-fields " + stage + ALL);
            }
            boolean isUnknown =
                    noted.contains(name) ? notesOf(name).isEmpty() : mayHaveUnnoted && !declared.contains(name);
            if (isUnknown && !vouchedFor.contains(name) && !isVouchedForAll()) {
                return Optional.of("it comes from an import or an earlier release, so its layout was not noted;"
                        + " if it is new, or its type is as it was, give --same-fields " + name
                        + ", or for all such state --same-fields " + stage + ALL);
            }
            return Optional.empty();
        }

        private Optional<String> compareAndNote(StateSpec spec) {
            String name = spec.name();
            Used now = used.computeIfAbsent(name, _ -> describe(spec));
            List<StateNote> notes = notesOf(name);
            Optional<String> obstacle = obstacle(name, now, notes);
            if (obstacle.isEmpty()) {
                passed.add(name);
                if (!declared.contains(name)
                        && notes.stream().noneMatch(note -> note.layout().equals(now.layout()))) {
                    add(new StateNote(name, now.layout(), code.build()));
                }
            }
            return obstacle;
        }

        private void add(StateNote note) {
            all = StateNote.union(all, List.of(note));
            isFull |= !all.contains(note);
            added.add(all.contains(note) ? note : StateNote.forTheRest(code.build()));
        }

        /** Those that have a layout. Code that was vouched for has given one to what was unknown. */
        private List<StateNote> notesOf(String name) {
            return inherited.stream()
                    .filter(note -> note.state().equals(name) && !note.layout().equals(UNKNOWN))
                    .toList();
        }

        /** Whether an operator has let this code do without a state that earlier code declared. */
        public boolean isAbandoned(String state) {
            List<String> abandoned = code.schema().abandoned();
            return abandoned.contains(state) || abandoned.contains(stage + ":" + state);
        }

        /** The notes that no commit has yet. */
        public List<StateNote> drain() {
            List<StateNote> notes = List.copyOf(added);
            added.clear();
            return notes;
        }
    }

    private boolean isVouchedForAll() {
        return vouchedFor.contains(stage + ALL);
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
            } else if (!note.layout().equals(now.layout()) && !vouchedFor.contains(name)) {
                return Optional.of("its type has changed, and was too large to be kept for a comparison;"
                        + " if no stored field was removed, renamed or retyped, give --same-fields " + name);
            }
        }
        JobSchema reader = now.schema().withSameFields(vouchedFor);
        boolean isExcused = isVouchedForAll()
                && writers.stream().allMatch(writer -> writer.prints().isEmpty());
        return Compatibility.ofState(reader, writers)
                .or(() -> isExcused ? Optional.empty() : CodecPrint.obstacle(reader, writers, _ -> false));
    }

    private Used describe(StateSpec spec) {
        JobSchema schema = new JobSchema(
                        List.of(new StageSchema(
                                stage,
                                "",
                                "",
                                Optional.empty(),
                                List.of(JobSchema.describe(spec).withoutDetails()),
                                "",
                                "")),
                        code.schema().abandoned().stream()
                                .filter(name -> name.startsWith(spec.name() + ".")
                                        || name.startsWith(stage + ":" + spec.name() + "."))
                                .toList(),
                        true)
                .withPrints(CodecPrint.allIn(stage, spec));
        JobSchema withKeys = schema.withKeyPrints(KeyPrint.allIn(CodecPrint.codecsIn(stage, spec)));
        byte[] whole = FORMAT.encode(withKeys);
        // A hash must be the same in every release, and earlier ones took no prints of keys.
        byte[] bytes = whole.length <= MAX_LAYOUT_BYTES ? whole : FORMAT.encode(schema);
        return new Used(
                withKeys,
                bytes.length <= MAX_LAYOUT_BYTES
                        ? Base64.getEncoder().encodeToString(bytes)
                        : HASH + Long.toHexString(Hashing.xxh3_64().hashBytesToLong(bytes)));
    }
}
