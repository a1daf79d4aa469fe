package dev.tidewater.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.fuzz.Specimens;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.checkpoint.TombstoneRetention;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.ImportedShards;
import dev.tidewater.node.importing.StartPositions;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every field of a manifest, at any depth, survives an export and an import. Whoever adds one must carry it and give it a value in
 * {@link #saved}, or else say in {@link #NOT_CARRIED} why a job does not need it.
 */
class ExportedManifestTest {
    private static final Map<String, String> NOT_CARRIED = Map.ofEntries(
            Map.entry("Savepoint.id", "an import is another savepoint"),
            Map.entry("Savepoint.job", "it is the importing code's"),
            Map.entry("Savepoint.label", "it is the import's own"),
            Map.entry("Savepoint.takenMillis", "it is the import's own"),
            Map.entry("Savepoint.sequence", "no job has taken an import"),
            Map.entry("Savepoint.featureLevel", "an import has the highest of its build"),
            Map.entry("Savepoint.codecs", "the importing code has encoded the values, and gives its own examples"),
            Map.entry("Publisher.outputs", "an import may have been edited, so it accounts for no output"),
            Map.entry("Publisher.stopped", "an import has stopped no job"),
            Map.entry("Publisher.marks", "an import has stopped no job"),
            Map.entry("Input.growths", "the exported offsets of a grown input are refused"),
            Map.entry("Checkpoint.added", "the exported offsets of a grown input are refused"),
            Map.entry("SourcePosition.floor", "only an added source has one"),
            Map.entry(
                    "SourcePosition.sentOffsets",
                    "they hold only for the job that noted them, so a restore ignores them too"),
            Map.entry("Checkpoint.epoch", "a restore numbers the epochs anew"),
            Map.entry("Checkpoint.layers", "the cells are written to new runs; see ImportTest"),
            Map.entry("Checkpoint.spans", "a savepoint has none"),
            Map.entry("Checkpoint.wayBack", "a restore drops it too"),
            Map.entry("Checkpoint.skippedTimers", "a restore drops them too"),
            Map.entry("Checkpoint.requestMillis", "a restore drops it too"));

    /** An export has these in their stored encoding, so with any field that they gain. */
    private static final Set<Class<?>> CARRIED_WHOLE =
            Set.of(JobSchema.class, SchemaVerdict.class, BroadcastPast.class);

    private static final Output<String, String> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading("in", Codecs.STRING, Codecs.STRING)
            .writing(BETWEEN)
            .process((_, _, _) -> {})
            .then(Job.reading(BETWEEN).process((_, _, _) -> {}));
    private static final TopicId TOPIC = new TopicId(11, 12);
    private static final int PARTITIONS = 2;
    private static final int MIDDLE = Slice.ALL.until() / 2;

    @TempDir
    Path directory;

    @Test
    void theSampleHasAValueInEveryFieldThatIsCarried() {
        Set<String> unset = new TreeSet<>();
        addFieldsOf(Savepoint.class, unset);
        assertThat(unset).containsAll(NOT_CARRIED.keySet());

        unset.removeAll(NOT_CARRIED.keySet());
        valuesOf(saved()).forEach((field, values) -> {
            if (!values.stream().allMatch(ExportedManifestTest::isDefault)) {
                unset.remove(field);
            }
        });

        assertThat(unset)
                .as("fields that need a value in saved(), or a reason in NOT_CARRIED")
                .isEmpty();
    }

    @Test
    void everyFieldComesBack() throws IOException {
        assertThat(valuesOf(roundTrip(1, ExportFiles::positions))).isEqualTo(valuesOf(saved()));
    }

    @Test
    void alsoFromShards() throws IOException {
        assertThat(valuesOf(roundTrip(3, ExportFiles::positions))).isEqualTo(valuesOf(saved()));
    }

    @Test
    void aRecordsSkipHoldsAtOtherOffsetsOfItsTopic() throws IOException {
        assertThat(roundTrip(1, _ -> atStartOf(TOPIC)).skips())
                .containsExactly(saved().skips().getFirst());
    }

    @Test
    void butNotInAnotherTopicOfThatName() throws IOException {
        assertThat(roundTrip(1, _ -> atStartOf(new TopicId(1, 2))).skips()).isEmpty();
    }

    private static StartPositions atStartOf(TopicId topic) {
        return new StartPositions.AtOffsets(Map.of("in", Map.of(0, 0L, 1, 0L)), Map.of("in", topic), Long.MIN_VALUE);
    }

    private static Savepoint saved() {
        Savepoint.OutputSize output = new Savepoint.OutputSize("out", 5, List.of(new KeySchemaId("out-key", 6)));
        return new Savepoint(
                new SavepointId("saved"),
                "test",
                "",
                0,
                List.of(input(), new Savepoint.Input("between", "between", true, PARTITIONS)),
                List.of(Code.of(JOB, "", List.of()).schema()),
                List.of(
                        plainPart(Range.whole(0)),
                        plainPart(new Range(1, new Slice(0, MIDDLE))),
                        fullPart(new Range(1, new Slice(MIDDLE, Slice.ALL.until()))),
                        plainPart(Range.whole(2)),
                        plainPart(Range.whole(3))),
                Optional.of(new Savepoint.Publisher(List.of("out"), true, List.of(), List.of(output))),
                List.of(new Savepoint.Timeless("in", 1, 31)),
                0,
                Optional.empty(),
                0,
                List.of(
                        new Savepoint.Skip("in", 1, 32, true, false, Optional.empty()),
                        new Savepoint.Skip("in", 0, -1, false, true, Optional.of("0123"))),
                true);
    }

    private static Savepoint.Input input() {
        SchemaVerdict verdict = SchemaVerdict.proposed(5, SchemaSelector.of(false, List.of("7"), false))
                .boundedAt(List.of(3L, 4L))
                .settled();
        InputPast past = InputPast.UNKNOWN
                .withBegun(true)
                .withLoadStart(41)
                .withRetention(Optional.of(new TombstoneRetention(42, 43)))
                .withAcceptedGaps(Optional.of(new InputPast.AcceptedGaps(List.of(44L, 45L), 46)))
                .withJoinOrder(Optional.of(JoinOrder.values()[0]));
        return new Savepoint.Input("in", "in", false, PARTITIONS, Optional.of(TOPIC))
                .withVerdicts(List.of(verdict))
                .withPast(past)
                .withPendingCuts(List.of(new GrowthCut(List.of(47L, 48L))));
    }

    private static Checkpoint plainPart(Range range) {
        return Checkpoint.empty(new Epoch(0), range, 7).withUnreadSince(8, 0);
    }

    private static Checkpoint fullPart(Range range) {
        List<SlicePosition> leads = List.of(new SlicePosition(new Slice(MIDDLE, MIDDLE + 9), 20, 2000));
        return new Checkpoint(new Epoch(0), range, 10, 1000, leads, List.of(), List.of())
                .withReadEnds(Stream.of(new LeaderEpochEnd(21, 2, 19)))
                .stoppingBefore(Stream.of(new FutureRecord(22, 9000)))
                .withUnreadSince(23, 24)
                .withPendingTombstones(Optional.of(new PendingTombstones(25, 26, 3)))
                .noting(List.of(new StateNote("loose", "its layout", "a build")))
                .afterSweeping(900)
                .confirmedAt(Optional.of(new EndConfirmation(27, 28, 26)))
                .withBroadcastPast(Optional.of((BroadcastPast) new Specimens().of(BroadcastPast.class)));
    }

    private Savepoint roundTrip(int shards, Function<ExportFiles, StartPositions> start) throws IOException {
        Path export = directory.resolve("export.jsonl");
        SavepointId id = new SavepointId("imported");
        try (OpenStore store = Stores.open(directory.resolve("store").toString())) {
            try (OutputStream out = Files.newOutputStream(export)) {
                Export.write(saved(), store, Optional.of(JOB), out);
            }
            for (int shard = 0; shard < shards; shard++) {
                ExportFiles files = new ExportFiles(List.of(export));
                Import.Plan plan = new Import.Plan(
                        id, "test", JOB, "", List.of(PARTITIONS, PARTITIONS), shard, shards, 1, 200 << 10);
                try (LocalDisk disk = new LocalDisk(Files.createTempDirectory(directory, "scratch"))) {
                    Import.writeShard(plan, files, start.apply(files), disk, store);
                }
            }
            return new ImportedShards(store, id).publish();
        }
    }

    private static void addFieldsOf(Type type, Set<String> fields) {
        if (type instanceof ParameterizedType container) {
            Stream.of(container.getActualTypeArguments()).forEach(element -> addFieldsOf(element, fields));
        } else if (type instanceof Class<?> plain && plain.isSealed()) {
            Stream.of(plain.getPermittedSubclasses()).forEach(each -> addFieldsOf(each, fields));
        } else if (type instanceof Class<?> plain && hasFields(plain)) {
            for (RecordComponent field : plain.getRecordComponents()) {
                if (fields.add(nameOf(field)) && !NOT_CARRIED.containsKey(nameOf(field))) {
                    addFieldsOf(field.getGenericType(), fields);
                }
            }
        }
    }

    /** By field, its values in order. A record stands there as its type, since its own fields have entries too. */
    private static Map<String, List<Object>> valuesOf(Savepoint savepoint) {
        Map<String, List<Object>> values = new TreeMap<>();
        addValues("", savepoint, values);
        return values;
    }

    private static void addValues(String field, Object value, Map<String, List<Object>> values) {
        switch (value) {
            case Optional<?> optional -> optional.ifPresent(present -> addValues(field, present, values));
            case List<?> list -> list.forEach(element -> addValues(field, element, values));
            case Record whole
            when hasFields(whole.getClass()) -> {
                addValues(field, whole.getClass(), values);
                Stream.of(whole.getClass().getRecordComponents())
                        .filter(own -> !NOT_CARRIED.containsKey(nameOf(own)))
                        .forEach(own -> addValues(nameOf(own), read(own, whole), values));
            }
            default -> values.computeIfAbsent(field, _ -> new ArrayList<>()).add(value);
        }
    }

    private static Object read(RecordComponent field, Record from) {
        try {
            return field.getAccessor().invoke(from);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + nameOf(field), e);
        }
    }

    private static boolean hasFields(Class<?> type) {
        return type.isRecord() && !CARRIED_WHOLE.contains(type);
    }

    private static String nameOf(RecordComponent field) {
        return field.getDeclaringRecord().getSimpleName() + "." + field.getName();
    }

    private static boolean isDefault(Object value) {
        return Set.<Object>of(0, 0L, -1, -1L, Long.MIN_VALUE, Long.MAX_VALUE, false, "")
                .contains(value);
    }
}
