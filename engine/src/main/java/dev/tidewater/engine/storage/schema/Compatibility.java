package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.spi.RecordFormat;
import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares two versions of a job. Each answer is the first obstacle found, in words that speak of the reader as "it". */
public final class Compatibility {
    private Compatibility() {}

    /** Why some code cannot carry on from the state that these have written, if it cannot. */
    public static Optional<String> ofState(JobSchema reader, List<JobSchema> writers) {
        return ofDecoding(reader, writers)
                .or(() -> first(writers.stream().map(writer -> revival(reader, writer))))
                .or(() -> first(writers.stream().map(writer -> unaskedLoss(reader, writer, writers))))
                .or(() -> LostFields.obstacle(reader, writers));
    }

    /** As {@link #ofState}, for code that only looks at the state, and so erases no field that it skips. */
    public static Optional<String> ofDecoding(JobSchema reader, List<JobSchema> writers) {
        return first(writers.stream().map(writer -> ofState(reader, writer)));
    }

    /** Why code that runs now could not read what newer code would send it through an internal topic, if it could not. */
    public static Optional<String> ofRecords(JobSchema running, JobSchema newer) {
        return first(IntStream.range(0, running.stages().size())
                .mapToObj(i -> unreadableRecords(
                                running.stages().get(i), newer.stages().get(i))
                        .map(records ->
                                "it would send stage %s %s, which the running code cannot read. Upgrade first to code that reads both formats and still writes the old one"
                                        .formatted(running.stages().get(i).name(), records))));
    }

    /** Why some code could not read what other code would send it through an internal topic, if it could not. */
    public static Optional<String> ofRecordsFrom(JobSchema reader, JobSchema sender) {
        return ofEachStage(
                reader,
                sender,
                (now, then) -> unreadableRecords(now, then).map(records -> "cannot read its " + records));
    }

    /** The states of running code that newer code has given up, and which may have partial aggregates: a window's, or one with its stage's name. */
    public static List<String> abandonedWindows(JobSchema running, JobSchema newer) {
        if (newer.abandoned().isEmpty()) {
            return List.of();
        }
        return running.stages().stream()
                .flatMap(stage -> stage.states().stream()
                        .map(StateSchema::name)
                        .filter(state -> !newer.declares(stage.name(), state)
                                && (HeldRecords.waitIn(state) || state.equals(stage.name()))))
                .toList();
    }

    /** Why some code would send a record or a read to another stage or key than a job does, if it would. */
    public static Optional<String> ofWiring(JobSchema code, JobSchema job) {
        return ofEachStage(code, job, Compatibility::ofWiring);
    }

    /** As {@link #ofWiring(JobSchema, JobSchema)}, and why it would take a key for another. */
    public static Optional<String> ofKeys(JobSchema code, JobSchema job) {
        return ofEachStage(code, job, Compatibility::ofKeys).or(() -> KeyPrint.obstacleInStages(code, job));
    }

    private static Optional<String> ofState(JobSchema reader, JobSchema writer) {
        return ofEachStage(
                        reader,
                        writer,
                        (now, then) -> movedState(reader, now, then).or(() -> ofStage(now, then, reader.abandoned())))
                .or(() -> KeyPrint.obstacle(reader, writer));
    }

    /** An operator leaves its input's stage if another is put before it, or if its keys come in several schemas. Both can be undone. */
    private static Optional<String> movedState(JobSchema reader, StageSchema now, StageSchema then) {
        return then.states().stream()
                .map(StateSchema::name)
                .filter(state -> now.records().isEmpty()
                        && !reader.abandoned().contains(state)
                        && !reader.declares(now.name(), state))
                .filter(state -> reader.declares(state.replaceFirst("\\..*", ""), state))
                .findFirst()
                .map(
                        ("does not declare the state '%1$s', whose operator now has a stage of its own and would begin empty. To keep that state, leave the operator first on its input,"
                                        + " and if the key's codec names several schema ids, wrap that in OneSchemaKeys.of(codec, idOfTheStoredKeys). Or drop it with --abandon-state %1$s")
                                ::formatted);
    }

    /**
     * An abandoned state's cells stay as they were, and would pass for current. An earlier build let such a state be declared
     * again, and its list of writers does not show whether that was done, so what it abandoned counts only once this build has too.
     */
    private static Optional<String> revival(JobSchema reader, JobSchema writer) {
        return ofEachStage(
                reader,
                writer,
                (now, then) -> now.states().stream()
                        .map(StateSchema::name)
                        .filter(name ->
                                writer.namesLostFields() && writer.abandoned().contains(name))
                        .filter(name -> then.states().stream()
                                .noneMatch(state -> state.name().equals(name)))
                        .findFirst()
                        .map(
                                "declares the state '%s', which was given up with --abandon-state, so that its stored values are out of date; give the state or its operator a new name"
                                        ::formatted));
    }

    /**
     * An abandoned name stays with all later code, and stands for every stage. If code that had the name still declared the state,
     * the operator did not mean that one.
     */
    private static Optional<String> unaskedLoss(JobSchema reader, JobSchema writer, List<JobSchema> writers) {
        return ofEachStage(
                reader,
                writer,
                (now, then) -> then.states().stream()
                        .map(StateSchema::name)
                        .filter(name -> writer.abandoned().contains(name)
                                && !reader.declares(now.name(), name)
                                && !reader.abandoned().contains(now.name() + ":" + name)
                                && writers.stream()
                                        .noneMatch(other ->
                                                other.abandoned().contains(name) && !other.declares(now.name(), name)))
                        .findFirst()
                        .map(name ->
                                "does not declare the state '%s', which it kept when that name was given up before; list it in keeping(...), or drop it too by adding --abandon-state %s:%s"
                                        .formatted(name, now.name(), name)));
    }

    private static Optional<String> ofEachStage(
            JobSchema reader, JobSchema writer, BiFunction<StageSchema, StageSchema, Optional<String>> check) {
        List<String> names = reader.stageNames();
        if (!names.equals(writer.stageNames())) {
            return Optional.of("its stages are %s, but the state is that of %s".formatted(names, writer.stageNames()));
        }
        return first(IntStream.range(0, names.size())
                .mapToObj(
                        i -> check.apply(reader.stages().get(i), writer.stages().get(i))
                                .map(obstacle -> "its stage " + names.get(i) + " " + obstacle)));
    }

    private static Optional<String> ofWiring(StageSchema reader, StageSchema writer) {
        if (!reader.wiring().equals(writer.wiring())) {
            return Optional.of(
                    reader.wiring().equals(writer.withTimers().wiring())
                            ? "would be the first with onTimer(...), a time to live, a window or a process(...) there"
                            : reader.wiring() + ", but the state is that of one which " + writer.wiring());
        }
        if (!JobSchema.areAlike(reader.sides(), writer.sides())) {
            return Optional.of("joins %s, but the state is that of one which joins %s; put the sides back in that order"
                    .formatted(reader.sides(), writer.sides()));
        }
        return Optional.empty();
    }

    private static Optional<String> ofKeys(StageSchema reader, StageSchema writer) {
        return ofWiring(reader, writer).or(() -> ofKeyFormats(reader, writer));
    }

    /** A codec that has only begun to sort, or to keep offsets, can be told not to, which keeps the state. */
    private static String keyAdvice(String format, String stored, String otherwise) {
        if (format.startsWith(stored) && format.endsWith("/offsets")) {
            return "; their times were read in UTC, so add enable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE) to each JsonCodec.mapper() of the job";
        }
        if (format.equals(stored + "/sorted-sets")) {
            return "; add withUnsortedSets() to their codec";
        }
        return format.equals(stored + "/sorted-maps") ? "; add withUnsortedMaps() to their codec" : otherwise;
    }

    private static Optional<String> ofKeyFormats(StageSchema reader, StageSchema writer) {
        if (!JobSchema.areAlike(reader.keyFormat(), writer.keyFormat())) {
            return Optional.of("has keys of format '%s', but those in the state are '%s'%s"
                    .formatted(
                            reader.keyFormat(),
                            writer.keyFormat(),
                            keyAdvice(reader.keyFormat(), writer.keyFormat(), "")));
        }
        if (!haveTheSameKeys(reader.keyFields(), writer.keyFields())) {
            return Optional.of(
                    "has keys with the fields %s, but those in the state have %s, and would not be found; put the key's type back as it was"
                            .formatted(reader.keyFields(), writer.keyFields()));
        }
        return Optional.empty();
    }

    private static boolean haveTheSameKeys(String fields, String otherFields) {
        return JobSchema.areAlike(fields, otherFields) || RecordFormat.describeOneKey(fields, otherFields);
    }

    private static Optional<String> ofStage(StageSchema reader, StageSchema writer, List<String> abandoned) {
        return ofKeys(reader, writer)
                .or(() -> unreadableRecords(reader, writer)
                        .map(records -> "cannot read " + records + ", which its internal topic may hold"))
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
                            + (HeldRecords.waitIn(written.name())
                                    ? ", which holds records whose results are yet to come"
                                    : "")
                            + "; list it in keeping(...), or leave its operator's name and windows as they were, or drop it with --abandon-state "
                            + written.name());
        }
        StateSchema read = found.get();
        if (read.kind() != written.kind()) {
            return Optional.of("has %s as a %s, but it is stored as a %s; use a new name"
                    .formatted(state, read.kind(), written.kind()));
        }
        // A stored end does not say which clock it is of.
        if (!JobSchema.areAlike(read.clock(), written.clock())) {
            return Optional.of(
                    "has %s expire in %s, but it is stored with ends in %s; put its time to live back, or use a new name"
                            .formatted(state, read.clock(), written.clock()));
        }
        long keptMillis = written.keptMillis().orElse(Long.MAX_VALUE);
        if (read.keptMillis().orElse(0L) > keptMillis) {
            return Optional.of(
                    "allows events to be %d ms late, but what has expired in %s was kept for only %d ms, so late events would miss it; put the lateness back, or use a new name"
                            .formatted(read.keptMillis().orElseThrow(), state, keptMillis));
        }
        // A key in another format would be another key, so here it is not enough to be able to read the old.
        if (!JobSchema.areAlike(read.keyFormat(), written.keyFormat())) {
            return Optional.of("gives %s keys of format '%s', but the stored ones are '%s'%s"
                    .formatted(
                            state,
                            read.keyFormat(),
                            written.keyFormat(),
                            keyAdvice(read.keyFormat(), written.keyFormat(), "; use a new name")));
        }
        if (!haveTheSameKeys(read.keyFields(), written.keyFields())) {
            return Optional.of("gives %s keys with the fields %s, but the stored ones have %s; use a new name"
                    .formatted(state, read.keyFields(), written.keyFields()));
        }
        Formats stored = written.values();
        if (read.values().canRead(stored)) {
            return Optional.empty();
        }
        return Optional.of(read.values()
                .changeSince(stored)
                .map(change -> "cannot read " + state + ": " + change)
                .orElse(
                        "reads %s as '%s', but it is stored as '%s'; teach the codec that format and list it in olderFormats()"
                                .formatted(state, read.values().written(), stored.written())));
    }

    static Optional<String> unreadableRecords(StageSchema reader, StageSchema writer) {
        return writer.records()
                .filter(sent -> reader.records()
                        .filter(formats -> formats.canRead(sent))
                        .isEmpty())
                .map(sent -> "records of format '" + sent.written() + "'"
                        + reader.records()
                                .flatMap(formats -> formats.changeSince(sent))
                                .map(change -> " (" + change + ")")
                                .orElse(""));
    }

    private static Optional<String> first(Stream<Optional<String>> obstacles) {
        return obstacles.flatMap(Optional::stream).findFirst();
    }
}
