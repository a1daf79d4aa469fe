package dev.tidewater.engine.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.RecordFormat;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parts of a job's code that its stored state depends on.
 *
 * @param abandoned the names of state that it may leave unread
 */
public record JobSchema(
        @Field(1) List<StageSchema> stages, @Field(2) List<String> abandoned) {
    private static final Pattern SOURCE = Pattern.compile("reads (\\S+) partitioned by (\\w+)");
    private static final String WITH_TIMERS = " and with onTimer(...)";
    private static final String WITHOUT_TIMERS = " and without onTimer(...)";
    /**
     * @param wiring everything that decides which records reach which key, when, and where ranges may be cut, in words for an error message
     * @param records the values in its input, if that is an internal topic
     */
    public record StageSchema(
            @Field(1) String name,
            @Field(2) String wiring,
            @Field(3) String keyFormat,
            @Field(4) Optional<Formats> records,
            @Field(5) List<StateSchema> states) {

        /** What it would have been on another topic. */
        StageSchema reading(Optional<String> topic) {
            String moved = topic.map(
                            other -> SOURCE.matcher(wiring).replaceFirst("reads " + other + " partitioned by $2"))
                    .orElse(wiring);
            return new StageSchema(name, moved, keyFormat, records, states);
        }

        /** What it would have been with an onTimer(...) that it never used. */
        StageSchema withTimers() {
            return new StageSchema(name, wiring.replace(WITHOUT_TIMERS, WITH_TIMERS), keyFormat, records, states);
        }
    }

    /** @param keyFormat that of a map's keys */
    public record StateSchema(
            @Field(1) String name,
            @Field(2) Kind kind,
            @Field(3) String keyFormat,
            @Field(4) Formats values) {}

    /** How a state is laid out in cells. */
    public enum Kind {
        @Case(1)
        VALUE,
        @Case(2)
        MAP,
        @Case(3)
        LIST
    }

    /** What a codec writes, and what else it reads. One that does not name its format is taken at its word. */
    public record Formats(
            @Field(1) String written, @Field(2) List<String> older) {
        public static Formats of(Codec<?> codec) {
            return new Formats(
                    codec.format(), codec.olderFormats().stream().sorted().toList());
        }

        public boolean canRead(String format) {
            return areAlike(written, format)
                    || older.contains(format)
                    || (RecordFormat.areVersions(written, format)
                            && RecordFormat.obstacle(written, format).isEmpty());
        }

        /** The change to a record that keeps it from reading a format, if that is the trouble. */
        Optional<String> changeSince(String format) {
            return RecordFormat.areVersions(written, format)
                    ? RecordFormat.obstacle(written, format)
                    : Optional.empty();
        }
    }

    public static JobSchema of(Job job, List<String> abandoned) {
        return new JobSchema(
                job.stages().stream().map(stage -> describe(job, stage)).toList(),
                abandoned.stream().sorted().toList());
    }

    /** This as the past of a new job, which is laid out afresh and so may have timers where this had none. */
    public JobSchema inheritedBy(JobSchema heir) {
        return new JobSchema(
                stages.stream()
                        .map(stage -> heir.hasTimersIn(stage.name()) ? stage.withTimers() : stage)
                        .map(stage -> stage.reading(heir.topicOf(stage.name())))
                        .toList(),
                abandoned);
    }

    /** How a stage divides its keys among partitions, unless it reads an internal topic. */
    public Optional<Partitioner> partitionerOf(String name) {
        return sourceOf(name).map(source -> Partitioner.valueOf(source.group(2)));
    }

    private Optional<String> topicOf(String name) {
        return sourceOf(name).map(source -> source.group(1));
    }

    private Optional<Matcher> sourceOf(String name) {
        return stages.stream()
                .filter(stage -> stage.name().equals(name))
                .map(stage -> SOURCE.matcher(stage.wiring()))
                .filter(Matcher::lookingAt)
                .findFirst();
    }

    private boolean hasTimersIn(String name) {
        return stages.stream()
                .anyMatch(stage -> stage.name().equals(name) && stage.wiring().endsWith(WITH_TIMERS));
    }

    static boolean areAlike(String oneFormat, String other) {
        return oneFormat.isEmpty() || other.isEmpty() || oneFormat.equals(other);
    }

    private static StageSchema describe(Job job, Stage<?, ?> stage) {
        String source = stage.isInternal()
                ? "reads the internal topic %s from %s"
                        .formatted(
                                stage.input(),
                                job.sendersTo(stage).stream().map(Stage::name).toList())
                : "reads %s partitioned by %s".formatted(stage.input(), stage.partitioner());
        return new StageSchema(
                stage.name(),
                source + (job.hasEventTime(stage) ? ", with" : ", without") + " event time"
                        + (stage.onTimer() == null ? WITHOUT_TIMERS : WITH_TIMERS),
                stage.keyCodec().format(),
                stage.isInternal() ? Optional.of(Formats.of(stage.valueCodec())) : Optional.empty(),
                stage.states().stream()
                        .map(JobSchema::describe)
                        .sorted(Comparator.comparing(StateSchema::name))
                        .toList());
    }

    public static StateSchema describe(StateSpec spec) {
        return switch (spec) {
            case ValueSpec<?> value -> new StateSchema(spec.name(), Kind.VALUE, "", Formats.of(value.codec()));
            case ListSpec<?> list -> new StateSchema(spec.name(), Kind.LIST, "", Formats.of(list.codec()));
            case MapSpec<?, ?> map ->
                new StateSchema(spec.name(), Kind.MAP, map.keyCodec().format(), Formats.of(map.valueCodec()));
        };
    }
}
