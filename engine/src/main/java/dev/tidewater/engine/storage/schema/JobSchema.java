package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.RecordFormat;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parts of a job's code that its stored state depends on.
 *
 * @param abandoned the names of state, and of fields of state, that it may leave unread
 * @param namesLostFields false if it is from a build that let code drop a stored field without naming it
 * @param sameFields the states and internal topics of which an operator has said that no stored field is lost or retyped
 * @param prints those of its hand-written codecs. Earlier releases took none
 * @param canonicalKeys see {@link CanonicalKeys}
 * @param keyPrints those of its stored keys. Earlier releases took none
 * @param keyFieldChecks see {@link KeyFieldChecks}
 */
public record JobSchema(
        @Field(1) List<StageSchema> stages,
        @Field(2) List<String> abandoned,
        @Field(value = 3, optional = true) boolean namesLostFields,
        @Field(60) List<String> sameFields,
        @Field(108) List<CodecPrint> prints,
        @Field(1095) List<String> canonicalKeys,
        @Field(1320) List<KeyPrint> keyPrints,
        @Field(1321) List<String> keyFieldChecks) {
    private static final Pattern SOURCE = Pattern.compile("reads (\\S+) partitioned by (\\w+)");
    private static final String WITH_TIMERS = " and with onTimer(...)";
    private static final String WITHOUT_TIMERS = " and without onTimer(...)";
    /**
     * @param wiring everything that decides which records reach which key, when, and where ranges may be cut, in words for an error message
     * @param records the values in its input, if that is an internal topic
     * @param keyFields those of its keys, if the job's own codec writes them and describes them
     * @param sides which stages feed which side, if its records are those of a join
     * @param checksKeys whether its layout is {@link KeyLayout#CHECKED}. A stage that is re-keyed shows that by its front
     * @param hasImportedKeys whether it is checked, and an import has stored its keys as the job's codec spells them
     */
    public record StageSchema(
            @Field(1) String name,
            @Field(2) String wiring,
            @Field(3) String keyFormat,
            @Field(4) Optional<Formats> records,
            @Field(5) List<StateSchema> states,
            @Field(value = 6, optional = true) String keyFields,
            @Field(value = 7, optional = true) String sides,
            @Field(value = 950, optional = true) boolean checksKeys,
            @Field(value = 930, optional = true) boolean hasImportedKeys) {
        public StageSchema(
                String name,
                String wiring,
                String keyFormat,
                Optional<Formats> records,
                List<StateSchema> states,
                String keyFields,
                String sides) {
            this(name, wiring, keyFormat, records, states, keyFields, sides, false, false);
        }

        /** What it would have been on another topic. */
        StageSchema reading(Optional<String> topic) {
            String moved = topic.map(
                            other -> SOURCE.matcher(wiring).replaceFirst("reads " + other + " partitioned by $2"))
                    .orElse(wiring);
            return new StageSchema(
                    name, moved, keyFormat, records, states, keyFields, sides, checksKeys, hasImportedKeys);
        }

        StageSchema named(String other) {
            return new StageSchema(
                    other, wiring, keyFormat, records, states, keyFields, sides, checksKeys, hasImportedKeys);
        }

        StageSchema withStates(List<StateSchema> others) {
            return new StageSchema(
                    name, wiring, keyFormat, records, others, keyFields, sides, checksKeys, hasImportedKeys);
        }

        /** As an import writes it. */
        public StageSchema imported() {
            return new StageSchema(name, wiring, keyFormat, records, states, keyFields, sides, checksKeys, checksKeys);
        }

        /** What it would have been with an onTimer(...) that it never used. */
        StageSchema withTimers() {
            return new StageSchema(
                    name,
                    wiring.replace(WITHOUT_TIMERS, WITH_TIMERS),
                    keyFormat,
                    records,
                    states,
                    keyFields,
                    sides,
                    checksKeys,
                    hasImportedKeys);
        }
    }

    /**
     * @param keyFormat that of a map's keys
     * @param keyFields those of a map's keys, if their codec describes them
     * @param clock by which it expires, if it does. Earlier builds did not say
     * @param keptMillis how long its cells outlast their end in event time, for late events. Earlier builds did not say
     */
    public record StateSchema(
            @Field(1) String name,
            @Field(2) Kind kind,
            @Field(3) String keyFormat,
            @Field(4) Formats values,
            @Field(value = 5, optional = true) String keyFields,
            @Field(value = 158, optional = true) String clock,
            @Field(1500) Optional<Long> keptMillis) {
        StateSchema(String name, Kind kind, String keyFormat, Formats values, String keyFields) {
            this(name, kind, keyFormat, values, keyFields, "", Optional.empty());
        }

        /** What a range notes. A long note is known by its hash, which must be the same in every release. */
        StateSchema withoutDetails() {
            List<Part> parts = values.parts().stream()
                    .map(part -> new Part(part.written(), part.older(), part.fields(), Optional.empty()))
                    .toList();
            return new StateSchema(
                    name,
                    kind,
                    keyFormat,
                    new Formats(values.written(), values.older(), parts),
                    keyFields,
                    clock,
                    keptMillis);
        }

        StateSchema expiringIn(Timer.Domain domain, long latenessMillis) {
            return domain == Timer.Domain.EVENT_TIME
                    ? new StateSchema(
                            name, kind, keyFormat, values, keyFields, "event time", Optional.of(latenessMillis))
                    : new StateSchema(name, kind, keyFormat, values, keyFields, "processing time", Optional.empty());
        }
    }

    /** How a state is laid out in cells. */
    public enum Kind {
        @Case(1)
        VALUE,
        @Case(2)
        MAP,
        @Case(3)
        LIST
    }

    /**
     * What a codec writes, and what else it reads. One that does not name its format is taken at its word.
     *
     * @param parts the innermost codecs that it is made of, or itself, where they say more than its format does
     */
    public record Formats(
            @Field(1) String written,
            @Field(2) List<String> older,
            @Field(3) List<Part> parts) {
        public Formats(String written, List<String> older) {
            this(written, older, List.of());
        }

        public static Formats of(Codec<?> codec) {
            List<Part> parts = innermost(codec)
                    .map(part -> new Part(
                            part.format(),
                            olderFormatsOf(part),
                            part.describeFields(),
                            Optional.of(part.describeValues()).filter(values -> !values.isEmpty())))
                    .toList();
            boolean sayMore = parts.size() > 1 || !parts.getFirst().fields().isEmpty();
            return new Formats(codec.format(), olderFormatsOf(codec), sayMore ? parts : List.of());
        }

        public boolean canRead(String format) {
            return areAlike(written, format)
                    || older.contains(format)
                    || (RecordFormat.areVersions(written, format)
                            && RecordFormat.obstacle(written, format).isEmpty());
        }

        /** Whether it decodes what was stored, although it may skip some fields. */
        boolean canRead(Formats stored) {
            return canRead(stored.written()) && changeSince(stored).isEmpty();
        }

        /** The change to a field or a part that keeps it from reading what was stored, if that is the trouble. */
        Optional<String> changeSince(Formats stored) {
            if (readsWithALoss(stored.written())
                    || partsBeside(stored)
                            .anyMatch(both -> both.now()
                                    .formats()
                                    .readsWithALoss(both.then().written()))) {
                return Optional.of(
                        "its Avro schema would round a stored number, read bytes as text, or read a removed symbol as"
                                + " the enum's default; put that type back or, if that is meant, add withLossyUpgrades() to the codec");
            }
            return Stream.concat(
                            descriptionsBeside(stored)
                                    .flatMap(both -> RecordFormat.obstacle(both.now(), both.then()).stream()),
                            partsBeside(stored)
                                    .filter(both -> !both.now()
                                            .formats()
                                            .canRead(both.then().written()))
                                    .map(both -> "a part of it is declared as '%s', but stored as '%s'"
                                            .formatted(
                                                    both.now().written(),
                                                    both.then().written())))
                    .findFirst();
        }

        private boolean readsWithALoss(String format) {
            return older.contains(format + "/lossy");
        }

        Stream<RecordFormat.LostField> lostFields(Formats stored) {
            return descriptionsBeside(stored)
                    .flatMap(both -> RecordFormat.lostFields(both.now(), both.then()).stream())
                    .distinct();
        }

        /** Why it could not read some stored values, by what only {@link Codec#describeValues} shows. */
        Optional<String> narrowingSince(Formats stored) {
            return partsBeside(stored)
                    .map(both -> new Both<>(
                            both.now().values().orElse(""), both.then().values().orElse("")))
                    .filter(both -> RecordFormat.areVersions(both.now(), both.then()))
                    .flatMap(both -> RecordFormat.obstacle(both.now(), both.then()).stream())
                    .findFirst();
        }

        boolean hasField(String path) {
            return RecordFormat.hasField(written, path)
                    || parts.stream().anyMatch(part -> RecordFormat.hasField(part.written() + part.fields(), path));
        }

        /** Whether a codec in it lists fields that its format does not show. */
        boolean describesFields() {
            return parts.stream().anyMatch(part -> !part.fields().isEmpty());
        }

        /** Whether it describes the fields of some part whose stored fields nobody described, and claims no change of format. */
        boolean cannotBeComparedWith(Formats stored) {
            if (older.contains(stored.written())) {
                return false;
            }
            return stored.parts().isEmpty()
                    ? describesFields()
                    : partsBeside(stored)
                            .anyMatch(both -> both.now().describesMoreThan(both.then())
                                    && !both.now().older().contains(both.then().written()));
        }

        /** Whether it claims the very format of something whose fields were described, and describes none itself. */
        boolean isSilentAbout(Formats stored) {
            if (parts.isEmpty()) {
                return !written.isEmpty()
                        && written.equals(stored.written())
                        && stored.parts().stream()
                                .anyMatch(part -> !part.fields().isEmpty());
            }
            return partsBeside(stored)
                    .anyMatch(both -> both.now().written().equals(both.then().written())
                            && both.now().fields().isEmpty()
                            && !both.then().fields().isEmpty());
        }

        /** The lists of fields that are versions of each other. A codec that lists a stored format as older vouches for it. */
        private Stream<Both<String>> descriptionsBeside(Formats stored) {
            Stream<Both<String>> whole = older.contains(stored.written())
                    ? Stream.empty()
                    : Stream.of(new Both<>(written, stored.written()));
            Stream<Both<String>> ofParts = partsBeside(stored)
                    .flatMap(both -> Stream.concat(
                            both.now().formats().descriptionsBeside(both.then().formats()),
                            Stream.of(
                                    new Both<>(both.now().fields(), both.then().fields()))));
            return Stream.concat(whole, ofParts).filter(both -> RecordFormat.areVersions(both.now(), both.then()));
        }

        private Stream<Both<Part>> partsBeside(Formats stored) {
            return IntStream.range(0, parts.size() == stored.parts().size() ? parts.size() : 0)
                    .mapToObj(i -> new Both<>(parts.get(i), stored.parts().get(i)));
        }
    }

    /**
     * A codec that is not wrapped around another.
     *
     * @param values see {@link Codec#describeValues}
     */
    public record Part(
            @Field(1) String written,
            @Field(2) List<String> older,
            @Field(3) String fields,
            @Field(240) Optional<String> values) {
        Formats formats() {
            return new Formats(written, older);
        }

        boolean describesMoreThan(Part other) {
            return (!fields.isEmpty() && other.fields.isEmpty())
                    || (fields.contains(RecordFormat.IN_DETAIL) && !other.fields.contains(RecordFormat.IN_DETAIL));
        }
    }

    private record Both<T>(T now, T then) {}

    public JobSchema(List<StageSchema> stages, List<String> abandoned, boolean namesLostFields) {
        this(stages, abandoned, namesLostFields, List.of(), List.of(), List.of(), List.of(), List.of());
    }

    JobSchema withStages(List<StageSchema> others) {
        return new JobSchema(
                others, abandoned, namesLostFields, sameFields, prints, canonicalKeys, keyPrints, keyFieldChecks);
    }

    public JobSchema withPrints(List<CodecPrint> taken) {
        return new JobSchema(
                stages,
                abandoned,
                namesLostFields,
                sameFields,
                List.copyOf(taken),
                canonicalKeys,
                keyPrints,
                keyFieldChecks);
    }

    public JobSchema withCanonicalKeys(List<String> places) {
        return new JobSchema(stages, abandoned, namesLostFields, sameFields, prints, places, keyPrints, keyFieldChecks);
    }

    public JobSchema withKeyPrints(List<KeyPrint> taken) {
        return new JobSchema(
                stages, abandoned, namesLostFields, sameFields, prints, canonicalKeys, taken, keyFieldChecks);
    }

    public JobSchema withKeyFieldChecks(List<String> checked) {
        return new JobSchema(stages, abandoned, namesLostFields, sameFields, prints, canonicalKeys, keyPrints, checked);
    }

    public JobSchema withSameFields(List<String> names) {
        return new JobSchema(
                stages,
                abandoned,
                namesLostFields,
                names.stream().distinct().sorted().toList(),
                prints,
                canonicalKeys,
                keyPrints,
                keyFieldChecks);
    }

    public static JobSchema of(Job job, List<String> abandoned) {
        return new JobSchema(
                        job.stages().stream().map(stage -> describe(job, stage)).toList(),
                        abandoned.stream().sorted().toList(),
                        true)
                .withCanonicalKeys(CanonicalKeys.in(job))
                .withKeyPrints(KeyPrint.allIn(CodecPrint.codecsIn(job)))
                .withKeyFieldChecks(KeyFieldChecks.in(job));
    }

    public List<String> stageNames() {
        return stages.stream().map(StageSchema::name).toList();
    }

    /** This as the past of a new job, which is laid out afresh and so may have timers where this had none. */
    public JobSchema inheritedBy(JobSchema heir) {
        return new JobSchema(
                stages.stream()
                        .map(stage -> heir.hasTimersIn(stage.name()) ? stage.withTimers() : stage)
                        .map(stage -> stage.reading(heir.topicOf(stage.name())))
                        .toList(),
                abandoned,
                namesLostFields,
                sameFields,
                prints,
                canonicalKeys,
                keyPrints,
                keyFieldChecks);
    }

    /**
     * This as the past of another graph. Stages are matched by name, and a new one has no state. No record is in flight when a graph
     * changes, so every internal topic holds only what the heir writes.
     */
    public JobSchema carriedOverTo(JobSchema heir) {
        List<StageSchema> carried = heir.stages.stream()
                .map(next -> {
                    Optional<StageSchema> was =
                            stageNamed(next.name()).filter(_ -> !KeyLayouts.gainsFront(next.name(), this, heir));
                    return new StageSchema(
                            next.name(),
                            next.wiring(),
                            was.orElse(next).keyFormat(),
                            next.records(),
                            was.map(StageSchema::states).orElse(List.of()),
                            was.orElse(next).keyFields(),
                            next.sides(),
                            was.orElse(next).checksKeys(),
                            was.filter(StageSchema::hasImportedKeys).isPresent());
                })
                .toList();
        List<CodecPrint> kept = prints.stream()
                .filter(print -> heir.stageNamed(print.place().stage()).isPresent())
                .toList();
        return new JobSchema(
                carried,
                abandoned,
                namesLostFields,
                sameFields,
                kept,
                CanonicalKeys.carriedOver(this, heir),
                keyPrints.stream()
                        .filter(print -> heir.stageNamed(print.place().stage()).isPresent())
                        .toList(),
                KeyFieldChecks.carriedOver(this, heir));
    }

    Optional<StageSchema> stageNamed(String name) {
        return stages.stream().filter(stage -> stage.name().equals(name)).findFirst();
    }

    /** How a stage divides its keys among partitions, unless it reads an internal topic. */
    public Optional<String> partitionerOf(String name) {
        return sourceOf(name).map(source -> source.group(2));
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

    public boolean hasEventTimeIn(String name) {
        return stages.stream()
                .anyMatch(stage -> stage.name().equals(name) && stage.wiring().contains(", with event time"));
    }

    boolean declares(String stageName, String state) {
        return stages.stream()
                .filter(stage -> stage.name().equals(stageName))
                .flatMap(stage -> stage.states().stream())
                .anyMatch(declared -> declared.name().equals(state));
    }

    boolean hasTimersIn(String name) {
        return stages.stream()
                .anyMatch(stage -> stage.name().equals(name) && stage.wiring().endsWith(WITH_TIMERS));
    }

    static boolean areAlike(String oneFormat, String other) {
        return oneFormat.isEmpty() || other.isEmpty() || oneFormat.equals(other);
    }

    private static List<String> olderFormatsOf(Codec<?> codec) {
        return codec.olderFormats().stream().sorted().toList();
    }

    static Stream<Codec<?>> innermost(Codec<?> codec) {
        return codec.parts().isEmpty()
                ? Stream.of(codec)
                : codec.parts().stream().flatMap(JobSchema::innermost);
    }

    private static String fieldsOf(Codec<?> codec) {
        return innermost(codec).map(Codec::describeFields).collect(Collectors.joining());
    }

    private static String sidesOf(Codec<?> codec) {
        return codec.parts().isEmpty()
                ? ""
                : codec.describeFields()
                        + codec.parts().stream().map(JobSchema::sidesOf).collect(Collectors.joining());
    }

    private static StageSchema describe(Job job, Stage<?, ?> stage) {
        String source = stage.isInternal()
                ? "reads the internal topic %s from %s"
                        .formatted(
                                stage.input(),
                                job.sendersTo(stage).stream().map(Stage::name).toList())
                : "reads %s partitioned by %s"
                        .formatted(stage.input(), stage.partitioner().name());
        return new StageSchema(
                stage.name(),
                source + (job.hasEventTime(stage) ? ", with" : ", without") + " event time"
                        + (stage.onTimer() == null ? WITHOUT_TIMERS : WITH_TIMERS),
                stage.isInternal()
                        ? stage.keyCodec().keyFormat()
                        : stage.keyCodec().format(),
                stage.isInternal() ? Optional.of(Formats.of(stage.valueCodec())) : Optional.empty(),
                stage.states().stream()
                        .map(spec -> describe(stage, spec))
                        .sorted(Comparator.comparing(StateSchema::name))
                        .toList(),
                stage.isInternal() ? fieldsOf(stage.keyCodec()) : "",
                stage.isInternal() ? sidesOf(stage.valueCodec()) : "",
                stage.keyLayout() == KeyLayout.CHECKED,
                false);
    }

    private static StateSchema describe(Stage<?, ?> stage, StateSpec spec) {
        StateSchema state = describe(spec);
        return StoredExpiry.of(stage).values().stream()
                .filter(expiry -> expiry.isStoredAs(spec.name()))
                .findFirst()
                .map(expiry -> state.expiringIn(expiry.domain(), StoredExpiry.latenessMillisOf(stage)))
                .orElse(state);
    }

    /** The names alone, which is all that a read needs to compare. */
    public static Formats formatsOf(StateSpec spec) {
        Codec<?> values = switch (spec) {
            case ValueSpec<?> value -> value.codec();
            case ListSpec<?> list -> list.codec();
            case MapSpec<?, ?> map -> map.valueCodec();
        };
        return new Formats(values.format(), olderFormatsOf(values));
    }

    static StateSchema describe(StateSpec spec) {
        return switch (spec) {
            case ValueSpec<?> value -> new StateSchema(spec.name(), Kind.VALUE, "", Formats.of(value.codec()), "");
            case ListSpec<?> list -> new StateSchema(spec.name(), Kind.LIST, "", Formats.of(list.codec()), "");
            case MapSpec<?, ?> map ->
                new StateSchema(
                        spec.name(),
                        Kind.MAP,
                        map.keyCodec().keyFormat(),
                        Formats.of(map.valueCodec()),
                        fieldsOf(map.keyCodec()));
        };
    }
}
