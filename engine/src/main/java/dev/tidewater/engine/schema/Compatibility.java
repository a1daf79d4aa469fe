package dev.tidewater.engine.schema;

import dev.tidewater.engine.schema.JobSchema.StageSchema;
import dev.tidewater.engine.schema.JobSchema.StateSchema;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares two versions of a job. Each answer is the first obstacle found, in words that speak of the reader as "it". */
public final class Compatibility {
    private Compatibility() {}

    /** Why some code cannot carry on from the state that these have written, if it cannot. */
    public static Optional<String> ofState(JobSchema reader, List<JobSchema> writers) {
        return first(writers.stream().map(writer -> ofState(reader, writer)));
    }

    /** Why code that runs now could not read what newer code would send it through an internal topic, if it could not. */
    public static Optional<String> ofRecords(JobSchema running, JobSchema newer) {
        return first(IntStream.range(0, running.stages().size())
                .mapToObj(i -> unreadableRecords(
                                running.stages().get(i), newer.stages().get(i))
                        .map(format ->
                                "it would send stage %s records of format '%s', which the running code cannot read. Upgrade first to code that reads both formats and still writes the old one"
                                        .formatted(running.stages().get(i).name(), format))));
    }

    private static Optional<String> ofState(JobSchema reader, JobSchema writer) {
        List<String> names = reader.stages().stream().map(StageSchema::name).toList();
        List<String> formerNames =
                writer.stages().stream().map(StageSchema::name).toList();
        if (!names.equals(formerNames)) {
            return Optional.of("its stages are %s, but the state is that of %s".formatted(names, formerNames));
        }
        return first(IntStream.range(0, names.size())
                .mapToObj(i -> ofStage(reader.stages().get(i), writer.stages().get(i), reader.abandoned())
                        .map(obstacle -> "its stage " + names.get(i) + " " + obstacle)));
    }

    private static Optional<String> ofStage(StageSchema reader, StageSchema writer, List<String> abandoned) {
        if (!reader.wiring().equals(writer.wiring())) {
            return Optional.of(
                    reader.wiring().equals(writer.withTimers().wiring())
                            ? "would be the first with onTimer(...), a time to live, a window or a process(...) there, and a running stage cannot gain timers; start a new job from a savepoint"
                            : reader.wiring() + ", but the state is that of one which " + writer.wiring());
        }
        if (!JobSchema.areAlike(reader.keyFormat(), writer.keyFormat())) {
            return Optional.of("has keys of format '%s', but those in the state are '%s'"
                    .formatted(reader.keyFormat(), writer.keyFormat()));
        }
        return unreadableRecords(reader, writer)
                .map(format -> "cannot read records of format '" + format + "', which its internal topic may hold")
                .or(() -> first(writer.states().stream().map(written -> ofOneState(reader, written, abandoned))));
    }

    private static Optional<String> ofOneState(StageSchema stage, StateSchema written, List<String> abandoned) {
        Optional<StateSchema> found = stage.states().stream()
                .filter(state -> state.name().equals(written.name()))
                .findFirst();
        String state = "the state '" + written.name() + "'";
        if (found.isEmpty()) {
            return abandoned.contains(written.name())
                    ? Optional.empty()
                    : Optional.of("does not declare " + state
                            + "; list it in keeping(...), or leave its operator's name and windows as they were, or drop it with --abandon-state "
                            + written.name());
        }
        StateSchema read = found.get();
        if (read.kind() != written.kind()) {
            return Optional.of("has %s as a %s, but it is stored as a %s; use a new name"
                    .formatted(state, read.kind(), written.kind()));
        }
        // A key in another format would be another key, so here it is not enough to be able to read the old.
        if (!JobSchema.areAlike(read.keyFormat(), written.keyFormat())) {
            return Optional.of("gives %s keys of format '%s', but the stored ones are '%s'; use a new name"
                    .formatted(state, read.keyFormat(), written.keyFormat()));
        }
        String stored = written.values().written();
        if (read.values().canRead(stored)) {
            return Optional.empty();
        }
        return Optional.of(read.values()
                .changeSince(stored)
                .map(change -> "cannot read " + state + ": " + change)
                .orElse(
                        "reads %s as '%s', but it is stored as '%s'; teach the codec that format and list it in olderFormats()"
                                .formatted(state, read.values().written(), stored)));
    }

    private static Optional<String> unreadableRecords(StageSchema reader, StageSchema writer) {
        return writer.records()
                .map(JobSchema.Formats::written)
                .filter(format -> reader.records()
                        .filter(formats -> formats.canRead(format))
                        .isEmpty());
    }

    private static Optional<String> first(Stream<Optional<String>> obstacles) {
        return obstacles.flatMap(Optional::stream).findFirst();
    }
}
