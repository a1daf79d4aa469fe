package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What an upgrade needs an operator's word for. It is asked before the code has any keys, so that no range blocks for want of it. */
public final class Vouching {
    private final CodecHistory history;
    private final List<JobSchema> writers;
    private final List<JobSchema> inRunningGraph;
    private final Optional<JobSchema> lastWriter;
    private final List<Checkpoint> checkpoints;
    private final List<Checkpoint> noted;
    private final ToIntFunction<Checkpoint> stageOf;

    /**
     * @param inRunningGraph the same writers, before they were carried over to any next graph
     * @param checkpoints those that the state is in, whose notes show what is kept without being declared
     * @param stageOf gives the number of a checkpoint's stage
     */
    public Vouching(
            CodecHistory history,
            List<JobSchema> writers,
            List<JobSchema> inRunningGraph,
            List<Checkpoint> checkpoints,
            ToIntFunction<Checkpoint> stageOf) {
        this.history = history;
        this.writers = writers;
        this.inRunningGraph = inRunningGraph;
        // An import knows no builds, and its writers have been given the importing code's sides.
        this.lastWriter = inRunningGraph.reversed().stream()
                .findFirst()
                .filter(_ -> !history.builds().isEmpty());
        this.checkpoints = checkpoints;
        this.noted =
                checkpoints.stream().filter(part -> !part.notes().isEmpty()).toList();
        this.stageOf = stageOf;
    }

    /** Why some code needs a word that it lacks, if it does. It must have the writers' stages. */
    public Optional<String> doubtAbout(Code code) {
        boolean followsOtherCode = !writers.isEmpty()
                && !code.build().isEmpty()
                && !history.builds().contains(code.build());
        return strandedState(code.schema())
                .or(() -> history.doubtAbout(code, writers))
                .or(() -> Sides.doubtAbout(code.schema(), lastWriter, this::isKept)
                        .filter(_ -> followsOtherCode))
                .or(() -> followsOtherCode
                        ? OuterSides.doubtAbout(code.schema(), writers.getLast(), this::isKept)
                        : Optional.empty())
                .or(() -> IntStream.range(0, code.schema().stages().size())
                        .mapToObj(stage -> doubtAboutUndeclared(code, stage))
                        .flatMap(Optional::stream)
                        .findFirst());
    }

    /**
     * For a start from a savepoint. A record that waits there for its turn has passed the saved code's sender, and will pass this code's
     * receiver. No schema shows whether work has moved between the two.
     */
    public Optional<String> doubtAboutHeldRecords(Code code) {
        if (code.build().isEmpty()
                || history.builds().isEmpty()
                || history.builds().getLast().equals(code.build())) {
            return Optional.empty();
        }
        return checkpoints.stream()
                .filter(part -> part.broadcastPast()
                        .filter(BroadcastPast::mayHoldRecords)
                        .isPresent())
                .map(part -> code.schema().stageNames().get(stageOf.applyAsInt(part)))
                .filter(stage -> !code.schema().sameFields().contains(stage + HeldRecords.HELD))
                .findFirst()
                .map(HeldRecords::ofOtherCode);
    }

    /** A source that declares nothing may still keep state, which would stay with its front. */
    private Optional<String> strandedState(JobSchema next) {
        return noted.stream()
                .mapToInt(stageOf)
                .filter(stage -> stage >= 0)
                .mapToObj(next.stageNames()::get)
                .filter(stage -> inRunningGraph.stream().anyMatch(was -> KeyLayouts.gainsFront(stage, was, next)))
                .findFirst()
                .map(stage ->
                        "its stage %s would be re-keyed, and would lose the state that it has kept without declaring it. Give --same-key-bytes %s to leave it on its topic"
                                .formatted(stage, forShell(stage)));
    }

    private boolean isKept(int stage) {
        return checkpoints.stream().anyMatch(part -> stageOf.applyAsInt(part) == stage);
    }

    /** What a check has against some code. An obstacle that no word removes comes first, and otherwise every word that is needed. */
    public static Optional<String> refusal(Code code, Function<Code, Optional<String>> check) {
        return check.apply(code)
                .map(first -> despiteAnyWord(code, check).orElseGet(() -> first + allWordsFor(code, check)));
    }

    /** What a check would have against some code whatever an operator said. */
    public static Optional<String> despiteAnyWord(Code code, Function<Code, Optional<String>> check) {
        return check.apply(code.withSameFields(possibleWords(code)));
    }

    /** It lists those that were given too, since the options of a command replace the earlier ones. */
    private static String allWordsFor(Code code, Function<Code, Optional<String>> check) {
        List<String> possible = possibleWords(code);
        List<String> needed = possible.stream()
                .filter(word -> check.apply(code.withSameFields(possible.stream()
                                .filter(other -> !other.equals(word))
                                .toList()))
                        .isPresent())
                .toList();
        return needed.size() < 2
                ? ""
                : needed.stream()
                        .map(word -> " --same-fields " + forShell(word))
                        .collect(Collectors.joining(
                                "", ". Others need that word too. If it holds for all, run the same command with", ""));
    }

    static String forShell(String word) {
        return word.matches("[\\w.:/-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private static List<String> possibleWords(Code code) {
        return code.schema().stages().stream()
                .flatMap(stage -> Stream.concat(
                        stage.states().stream().map(StateSchema::name),
                        Stream.of(stage.name(), stage.name() + UndeclaredStates.ALL, stage.name() + HeldRecords.HELD)))
                .distinct()
                .toList();
    }

    private Optional<String> doubtAboutUndeclared(Code code, int index) {
        JobSchema schema = code.schema();
        String stage = schema.stageNames().get(index);
        if (schema.sameFields().contains(stage + UndeclaredStates.ALL)) {
            return Optional.empty();
        }
        List<StateNote> notes = noted.stream()
                .filter(part -> stageOf.applyAsInt(part) == index)
                .flatMap(part -> part.notes().stream())
                .distinct()
                .toList();
        // Any ranges may be merged. If their notes did not fit in one, it would block every build but theirs.
        boolean mayLoseNotes = StateNote.union(notes, List.of()).stream().anyMatch(StateNote::isForTheRest)
                && notes.stream().anyMatch(note -> !note.build().equals(code.build()));
        Optional<String> what = mayLoseNotes
                ? Optional.of("too much undeclared state for all the layouts to be noted")
                : notes.stream()
                        .map(StateNote::state)
                        .filter(state -> history.isUpgradedBy(code)
                                && !schema.declares(stage, state)
                                && !schema.abandoned().contains(state)
                                && !schema.sameFields().contains(state))
                        .findFirst()
                        .map(
                                "state that is not in keeping(...), such as '%s', and so cannot be compared beforehand"
                                        ::formatted);
        return what.map(it -> "its stage %s has %s. If all such state's bytes mean what they did, give --same-fields %s"
                .formatted(stage, it, stage + UndeclaredStates.ALL));
    }
}
