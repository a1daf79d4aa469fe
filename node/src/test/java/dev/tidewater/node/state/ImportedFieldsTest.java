package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Timestamp;
import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.PaneSpans;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.ProtobufCodec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.ImportedShards;
import dev.tidewater.node.importing.StartPositions;
import dev.tidewater.node.problem.ProblemException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import loses no field, and brings none back, that an upgrade would not. */
class ImportedFieldsTest {
    record Line(String item, Double price) {}

    record Order(Set<Line> lines) {}

    record Bill(long events, BigDecimal amount) {}

    record Renamed(long events, BigDecimal total) {}

    record Plain(long events) {}

    sealed interface Balance {}

    record Owes(long cents) implements Balance {}

    record IsOwed(long cents) implements Balance {}

    record Link(Link next) {}

    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final String BILL = "{'events':3,'amount':300}";

    @TempDir
    Path directory;

    private OpenStore store;
    private int imports;
    private int partitions = 1;

    @BeforeEach
    void open() throws IOException {
        store = Stores.open(directory.resolve("store").toString());
    }

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'lines':[{'item':'a','prize':1}]}                        | it would lose .lines[].prize
            {'lines':[{'item':'a','price':1},{'item':'b'}]}           | it lacks .lines[].price
            {'lines':[{'item':'a','price':1},{'item':'a','price':1}]} | it would lose .lines[]
            {'line':null}                                             | it lacks .lines
            """)
    void jsonMustHaveExactlyItsFields(String value, String reason) {
        assertThatThrownBy(() -> write(keeping(JsonCodec.of(Order.class)), cell(value)))
                .isInstanceOf(ProblemException.class)
                .hasMessageContainingAll(":1: ", reason);
    }

    @Test
    void itMayHaveThemInAnyOrderAndSpelling() throws IOException {
        Job job = keeping(JsonCodec.of(Order.class));

        Savepoint made = write(job, cell("{'lines':[{'price':1,'item':'b'},{'item':'a','price':null}]}"));

        assertThat(export(made, job)).contains("{\"item\":\"b\",\"price\":1.0}");
    }

    record Narrow(float small, double large) {}

    @ParameterizedTest
    @CsvSource({
        "123456789, 1",
        "1, 9007199254740993",
        "0.123456789, 1",
        "1, 1234567890.123456789012",
        "1e-60, 1",
        "1e60, 1"
    })
    void aNumberIsNeverRounded(String small, String large) {
        for (Codec<Narrow> codec : List.of(Codecs.record(Narrow.class), JsonCodec.of(Narrow.class))) {
            assertThatThrownBy(() -> write(keeping(codec), cell("{'small':%s,'large':%s}".formatted(small, large))))
                    .isInstanceOf(ProblemException.class)
                    .hasMessageMatching(".*:1: .*(would be stored as|too large).*");
        }
    }

    @ParameterizedTest
    @CsvSource({"0.1, 0.1", "0.10000000149011612, 0.10000000000000001", "1e-1, 0.1000"})
    void itMayBeWrittenWithMoreOfItsDigits(String small, String large) throws IOException {
        for (Codec<Narrow> codec : List.of(Codecs.record(Narrow.class), JsonCodec.of(Narrow.class))) {
            Savepoint made = write(keeping(codec), cell("{'small':%s,'large':%s}".formatted(small, large)));

            assertThat(export(made, keeping(codec))).contains("{\"small\":0.1,\"large\":0.1}");
        }
    }

    static final class OneByte implements Codec<Long> {
        @Override
        public byte[] encode(Long value) {
            return new byte[] {value.byteValue()};
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return (long) bytes[offset];
        }
    }

    @Test
    void norIsItCutByTheCodec() {
        assertThatThrownBy(() -> write(keeping(new OneByte()), cell("300")))
                .hasMessageContaining("300 would be stored as 44");
        assertThatThrownBy(() -> write(keeping(Codecs.FLOAT), cell("123456790")))
                .hasMessageContaining("would be stored as 123456792");
    }

    @Test
    void aProtobufValueCanBeEdited() throws IOException {
        Job job = keeping(ProtobufCodec.of(Timestamp.parser()));
        String bytes = Base64.getEncoder()
                .encodeToString(
                        Timestamp.newBuilder().setSeconds(5).setNanos(7).build().toByteArray());
        String exported = export(write(job, cell("{'base64':'" + bytes + "'}")), job);

        assertThat(export(write(job, exported.replace("seconds: 5", "seconds: 6")), job))
                .contains("seconds: 6\\nnanos: 7");
        assertThatThrownBy(() -> write(job, exported.replace("seconds: 5", "second: 6")))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("Timestamp.second");
    }

    @Test
    void aRenamedFieldIsRefusedUnlessTheExportIsEditedToo() throws IOException {
        Job old = keeping(JsonCodec.of(Bill.class));
        Job renamed = keeping(JsonCodec.of(Renamed.class));
        String export = export(write(old, cell(BILL)), old);

        assertThatThrownBy(() -> write(renamed, export)).hasMessageContaining("it would lose .amount");
        Savepoint edited = write(renamed, export.replace("\"amount\"", "\"total\""));
        assertThat(obstacle(renamed, edited)).isEmpty();
        assertThat(export(edited, renamed)).contains("\"total\":300");
    }

    @Test
    void bytesThatTheCodeWouldPartlyEraseAreRefusedWithAnyCodec() throws IOException {
        for (boolean isJson : List.of(true, false)) {
            Job renamed = keeping(isJson ? JsonCodec.of(Renamed.class) : Codecs.record(Renamed.class));
            Job old = keeping(isJson ? JsonCodec.of(Bill.class) : Codecs.record(Bill.class));
            String export = export(write(old, cell(BILL)), renamed);

            assertThatThrownBy(() -> write(renamed, export))
                    .isInstanceOf(ProblemException.class)
                    .hasMessageContaining("lacks the stored field bill.amount");
        }
    }

    @Test
    void anAbandonedFieldStaysAbandoned() throws IOException {
        Job old = keeping(JsonCodec.of(Bill.class));
        Job plain = keeping(JsonCodec.of(Plain.class));
        Savepoint upgraded = upgraded(write(old, cell(BILL)), plain, "bill.amount");

        Savepoint again = write(plain, export(write(plain, export(upgraded, plain)), plain));

        assertThat(obstacle(plain, again)).isEmpty();
        assertThat(obstacle(old, again).orElseThrow()).contains("was given up");
        assertThatThrownBy(() -> write(old, export(upgraded, old))).hasMessageContaining("was given up");
    }

    @Test
    void anAbandonedStateStaysAbandoned() throws IOException {
        Job old = keeping(Codecs.LONG);
        Job without = Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, _, _) -> {});
        String export = export(upgraded(write(old, cell("7")), without, "bill"), without);

        Savepoint again = write(without, export);

        assertThat(obstacle(without, again, "bill")).isEmpty();
        assertThat(obstacle(old, again).orElseThrow()).contains("was given up");
        assertThatThrownBy(() -> write(old, export)).hasMessageContaining("was given up");
    }

    @Test
    void aNameThatOneStageAbandonedMayStillBeKeptByAnother() throws IOException {
        Job old = twoStages(true);
        Job job = twoStages(false);
        String cells = cell("7") + "\n" + cell("8").replace("\"in\"", "\"other\"");
        String export = export(upgraded(write(old, cells), job, "bill"), job);

        Savepoint again = write(job, export);

        assertThat(export(again, job)).contains("\"value\":8");
        assertThat(obstacle(job, again, "bill")).isEmpty();
        assertThat(obstacle(old, again).orElseThrow()).contains("was given up");
        assertThatThrownBy(() -> write(old, export)).hasMessageContaining("was given up");
    }

    @Test
    void cellsFromBeforeATimeToLiveStayApartFromTheLiveOnes() throws IOException {
        Job expiring = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .expiring(new ValueSpec<>("bill", Codecs.LONG), Ttl.inProcessingTime(Duration.ofHours(1)))
                .process((_, _, _) -> {});
        Job plain = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(new ValueSpec<>("bill", Codecs.LONG))
                .onTimer((_, _, _) -> {})
                .process((_, _, _) -> {});
        String export = export(upgraded(write(plain, cell("7")), expiring, "bill"), expiring)
                        .replace("\"cells\":1", "\"cells\":2")
                + cell("8,'expires':9");

        Savepoint again = write(expiring, export, "bill");

        assertThat(export(again, expiring))
                .contains("\"bill\",\"abandoned\":true,\"value\":{\"base64\"", "\"bill\",\"value\":8,\"expires\":9");
        assertThat(obstacle(expiring, again, "bill")).isEmpty();
        assertThatThrownBy(() -> write(expiring, export)).hasMessageContaining("was abandoned");
    }

    @Test
    void theCaseOfASealedInterfaceIsShownAndCanBeGiven() throws IOException {
        Codec<Balance> codec = Codecs.record(Balance.class);
        Job job = keeping(codec);
        String bytes = Base64.getEncoder().encodeToString(codec.encode(new Owes(5)));

        String earlier = export(write(job, cell("{'cents':5},'value_bytes':'" + bytes + "'")), job);
        String edited = export(write(job, earlier.replace("Owes", "IsOwed")), job);

        assertThat(earlier).contains("{\"@type\":\"Owes\",\"cents\":5}}");
        assertThat(edited).contains("{\"@type\":\"IsOwed\",\"cents\":5}}");
        assertThatThrownBy(() -> write(job, earlier.replace("Owes", "Plain")))
                .hasMessageContaining("'Plain' is not a Balance");
    }

    @Test
    void aDeepRecordIsShownToItsEnd() throws IOException {
        Job job = keeping(Codecs.record(Link.class));
        String chain = "{\"next\":".repeat(120) + "null" + "}".repeat(120);

        assertThat(export(write(job, cell(chain)), job)).contains(chain);
    }

    @Test
    void aTimeToLiveKeepsItsClock() throws IOException {
        Job byEvents = expiring(Ttl.inEventTime(Duration.ofDays(1)));
        String export = export(write(byEvents, cell("7,'expires':9")), byEvents);

        assertThat(obstacle(byEvents, write(byEvents, export))).isEmpty();
        assertThatThrownBy(() -> write(expiring(Ttl.inProcessingTime(Duration.ofDays(1))), export))
                .hasMessageContaining("stored with ends in event time");
    }

    @Test
    void laterCodeMustStillReadTheOlderFormatOfBytesThatWereKept() throws IOException {
        Job first = keeping(new Versioned(1, Set.of()));
        Job both = keeping(new Versioned(2, Set.of("count/1")));

        Savepoint again = write(both, export(write(first, cell("7")), both));

        assertThat(obstacle(both, again)).isEmpty();
        assertThat(obstacle(keeping(new Versioned(2, Set.of())), again).orElseThrow())
                .contains("stored as 'count/1'");
    }

    @Test
    void theSidesOfAJoinCannotBeSwapped() throws IOException {
        Job job = pairing("in", "other");
        String export = export(write(job, timer("")), job);

        assertThat(obstacle(job, write(job, export))).isEmpty();
        assertThatThrownBy(() -> write(pairing("other", "in"), export)).hasMessageContaining("put the sides back");
    }

    @Test
    void anErasureIsToldOfItsFunctionsTimersAndOfNoOthers() throws IOException {
        Job job = erasing();

        String export = export(write(job, timer("remind") + timer("\\u0002f.w")), job);

        for (String lines : List.of(export, export(write(job, export), job))) {
            assertThat(lines.lines().filter(line -> line.contains("\"f.timers\"")))
                    .singleElement()
                    .asString()
                    .contains("remind");
        }
    }

    @Test
    void aSlidingWindowsSpansAreLeftOutSinceItsPanesMayHaveBeenEdited() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in"))
                .byKey()
                .window(Windows.sliding(Duration.ofMillis(100), Duration.ofMillis(1)))
                .aggregate("w", Aggregate.count());
        Job job = pipeline.job();
        String entry = "{'type':'entry','stage':'in','key':'ann','state':'w.panes-100-1','at':%d,'value':%d}%n"
                .replace('\'', '"');

        Savepoint made =
                writeFromTheStart(job, entry.formatted(16, 111) + entry.formatted(PaneSpans.keyOf(16, 4), 999));

        assertThat(export(made, job)).contains("\"value\":111").doesNotContain("\"value\":999");
    }

    @Test
    void aRankingsStateComesBackFromItsExport() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in")).byKey().topN("top", 2, value -> value, Codecs.STRING, String::length);
        Job job = pipeline.job();
        String bytes = Base64.getEncoder().encodeToString(new byte[] {0, 0, 0, 4, -128, 0, 0, 2, 7, 7});
        String cell = "{'type':'value','stage':'in','key':'ann','state':'top.last-shown','value':{'base64':'%s'}}%n"
                .replace('\'', '"')
                .formatted(bytes);

        String export = export(writeFromTheStart(job, cell), job);

        assertThat(export(writeFromTheStart(job, export), job)).contains("{\"key\":2,", bytes);
    }

    @Test
    void codeWithANewStageKeepsEachPartitionsWatermark() throws IOException {
        String ranges = range("in", 0, 500) + range("in", 1, 100) + range("f", 0, 100) + range("f", 1, 90);
        StartPositions.AtOffsets added =
                new StartPositions.AtOffsets(Map.of("other", Map.of(0, 3L, 1, 4L)), Map.of(), Long.MIN_VALUE);
        Job job = erasing();
        partitions = 2;

        assertThatThrownBy(() -> write(job, ranges, Set.of(), ExportFiles::positions))
                .hasMessageContaining("add a second --start");
        assertThat(write(job, ranges, Set.of(), files -> files.positions(job, _ -> added))
                        .parts())
                .map(part -> part.offset() + " at " + part.watermark())
                .containsExactly("7 at 500", "7 at 100", "3 at 100", "4 at 100", "7 at 100", "7 at 90");
    }

    @Test
    void aNewJoinMustReadItsTableAgainUnderAnotherName() throws IOException {
        String export = exportOfAJoin();

        assertThatThrownBy(() -> withNewStages(joiningAlso((_, rows) -> rows), export))
                .hasMessageContainingAll("its stage g would join with a table that lacks", "named(...)");
        assertThat(withNewStages(
                                joiningAlso((pipeline, _) ->
                                        pipeline.table(timed("rows").named("again"))),
                                export)
                        .inputs())
                .map(Savepoint.Input::stage)
                .contains("again", "g");
    }

    @Test
    void aTableCountsAsAddedIfTheExportedJobLackedItWhateverGivesTheOffsets() throws IOException {
        Job before = erasing(false);
        Job after = erasing(true);
        String without =
                export(write(before, range("in", 0, 0) + range("f", 0, 0), Set.of(), ExportFiles::positions), before);
        Savepoint added = withNewStages(after, without);
        Function<ExportFiles, StartPositions> offsets =
                _ -> new StartPositions.AtOffsets(Map.of("in", Map.of(0, 7L), "rows", Map.of(0, 0L)), Map.of(), 0);

        assertThat(isAdded("rows", added)).isTrue();
        assertThat(isAdded("rows", write(after, without, Set.of(), offsets))).isTrue();
        assertThat(isAdded("rows", write(after, export(added, after), Set.of(), offsets)))
                .isFalse();
        assertThat(isAdded("rows", write(after, "", Set.of(), offsets))).isFalse();
    }

    private static Job erasing(boolean hasErasure) {
        Pipeline pipeline = new Pipeline();
        var events = pipeline.from(timed("in")).keyBy(value -> value, Codecs.STRING, Codecs.STRING);
        (hasErasure ? events.erasedBy(pipeline.table(timed("rows"))) : events)
                .reduce("f", (_, value) -> value)
                .to(OUT);
        return pipeline.job();
    }

    private static boolean isAdded(String stage, Savepoint savepoint) {
        return savepoint.inputs().stream()
                .anyMatch(input ->
                        input.stage().equals(stage) && input.past().hasBegun().equals(Optional.of(false)));
    }

    @Test
    void aKeptJoinCannotBeGivenANewTableButANewJoinCan() throws IOException {
        String export = exportOfAJoin();
        String withoutTheJoin = export.replaceAll("(?m)^.*\"type\":\"range\".*\"stage\":\"f\".*\n", "");

        assertThatThrownBy(() -> withNewStages(joiningOneOfTwo("f", "items"), export))
                .hasMessageContainingAll("would go on joining with the rows from stage rows", "a new name");
        assertThat(withNewStages(joiningOneOfTwo("g", "items"), withoutTheJoin).inputs())
                .map(Savepoint.Input::stage)
                .contains("g");
    }

    @Test
    void norCanItBeGivenAnotherExportedTable() throws IOException {
        Job job = joiningOneOfTwo("f", "rows");
        String ranges = range("in", 0, 0) + range("rows", 0, 0) + range("items", 0, 0) + range("f", 0, 0);
        String export = export(write(job, ranges, Set.of(), ExportFiles::positions), job);

        assertThatThrownBy(() -> write(joiningOneOfTwo("f", "items"), export, Set.of(), ExportFiles::positions))
                .hasMessageContaining("lacks all the rows which stage items has read");
        assertThat(write(job, export, Set.of(), ExportFiles::positions).inputs())
                .hasSize(4);
    }

    @Test
    void anExportedStageCannotBeginToFeedOneWhoseWatermarkIsAhead() throws IOException {
        Job apart = feeding(List.of("in"), List.of("in", "other"));
        Job connected = feeding(List.of("in", "other"), List.of("in", "other"));
        String others = range("in", 0, 500) + range("f", 0, 500);
        String behind = export(write(apart, others + range("other", 0, 100), Set.of(), ExportFiles::positions), apart);
        String level = export(write(apart, others + range("other", 0, 500), Set.of(), ExportFiles::positions), apart);

        assertThatThrownBy(() -> write(connected, behind, Set.of(), ExportFiles::positions))
                .hasMessageContaining("its stage f would begin to get records from stage other");
        assertThat(write(connected, level, Set.of(), ExportFiles::positions).inputs())
                .hasSize(3);
    }

    @Test
    void aSecondReaderOfATopicCannotTakeOverAnOutput() throws IOException {
        Job silent = timed("in").process((_, _, _) -> {}).then(timed("other").process((_, _, _) -> {}));
        String ranges = "{\"type\":\"savepoint\",\"format\":1,\"outputs\":[{\"topic\":\"out\",\"partitions\":1}]}\n"
                + range("in", 0, 0) + range("other", 0, 0) + "{\"type\":\"end\",\"cells\":0}\n";
        Job first = timed("in")
                .writing(OUT)
                .process((_, _, _) -> {})
                .then(timed("other").process((_, _, _) -> {}));
        String export = export(write(first, ranges, Set.of(), ExportFiles::positions), first);
        Function<Output<String, String>, Job> again =
                output -> silent.then(timed("in").named("again").writing(output).process((_, _, _) -> {}));

        assertThatThrownBy(() -> withNewStages(again.apply(OUT), export))
                .hasMessageContaining("its stage again would append to out the results of records of in");
        assertThat(withNewStages(again.apply(Output.appends("new", Codecs.STRING, Codecs.STRING)), export)
                        .inputs())
                .hasSize(3);
    }

    @Test
    void norCanANewNameForAReaderSendAnExportedStageItsRecordsAgain() throws IOException {
        Job job = feeding(List.of("in"), List.of("in"));
        String export = export(write(job, range("in", 0, 0) + range("f", 0, 0), Set.of(), ExportFiles::positions), job);
        String withoutTheReader = export.replaceAll("(?m)^.*\"type\":\"range\".*\"stage\":\"in\".*\n", "");
        Output<String, String> topic = Output.internal("f", Codecs.STRING, Codecs.STRING);
        Job renamed = timed("in")
                .named("again")
                .writing(topic)
                .process((_, _, _) -> {})
                .then(Job.reading(topic).process((_, _, _) -> {}));

        assertThatThrownBy(() -> withNewStages(renamed, withoutTheReader))
                .hasMessageContainingAll("would send stage f the records of in", "rename");
    }

    /** Some of the sources write to the stage {@code f}. */
    private static Job feeding(List<String> feeders, List<String> sources) {
        Output<String, String> topic = Output.internal("f", Codecs.STRING, Codecs.STRING);
        return sources.stream()
                .map(source -> (feeders.contains(source) ? timed(source).writing(topic) : timed(source))
                        .process((_, _, _) -> {}))
                .reduce(Job::then)
                .orElseThrow()
                .then(Job.reading(topic).process((_, _, _) -> {}));
    }

    @Test
    void aStreamThatHasBegunWaitsForANewTable() throws IOException {
        assertThat(withNewStages(joiningAlso((pipeline, _) -> pipeline.table(timed("items"))), exportOfAJoin())
                        .inputs())
                .filteredOn(input -> input.stage().equals("in"))
                .map(input -> input.past().hasBegun())
                .containsExactly(Optional.of(false));
    }

    @Test
    void theStartsOfNewStagesAreNotLookedUpWithTheJobsClassLoader() {
        Thread thread = Thread.currentThread();
        ClassLoader own = thread.getContextClassLoader();
        List<ClassLoader> used = new ArrayList<>();
        StartPositions positions = new ExportFiles(List.of()).positions(erasing(), _ -> {
            used.add(thread.getContextClassLoader());
            return new StartPositions.AtOffsets(Map.of(), Map.of(), Long.MIN_VALUE);
        });

        thread.setContextClassLoader(ClassLoader.getPlatformClassLoader());
        try {
            assertThat(positions.given()).isPresent();
        } finally {
            thread.setContextClassLoader(own);
        }

        assertThat(used).containsExactly(own);
    }

    @Test
    void verdictsAndTimelessRecordsComeBackWithTheExportedOffsets() throws IOException {
        Job job = keeping(Codecs.LONG);
        Savepoint plain = write(job, cell("1"));
        SchemaVerdict verdict = SchemaVerdict.proposed(5, SchemaSelector.of(false, List.of("7"), false))
                .boundedAt(List.of(3L))
                .settled();
        Savepoint saved = new Savepoint(
                        plain.id(),
                        plain.job(),
                        "",
                        0,
                        List.of(plain.inputs().getFirst().withVerdicts(List.of(verdict))),
                        plain.writers(),
                        plain.parts())
                .withTimeless(List.of(new Savepoint.Timeless("in", 0, 9)));

        Savepoint again = write(job, export(saved, job), Set.of(), ExportFiles::positions);

        assertThat(again.inputs()).isEqualTo(saved.inputs());
        assertThat(again.timeless()).isEqualTo(saved.timeless());
    }

    @Test
    void theNotesOfAJoinOfTablesDoNotBindItsRowsToTheirFormat() throws IOException {
        Job job = joiningTablesOf(JsonCodec.of(Bill.class));
        String note =
                "{'type':'entry','stage':'f','key':'ann','state':'\\u0001join.notes','at':{'base64':'AA=='},'value':{'base64':'AQ=='}}"
                        .replace('\'', '"');
        Job changed = joiningTablesOf(JsonCodec.of(Renamed.class));

        String export = export(write(job, note), job);

        assertThat(export(write(changed, export), changed)).contains("join.notes");
    }

    private static Job joiningTablesOf(Codec<?> rows) {
        Pipeline pipeline = new Pipeline();
        pipeline.table(Job.reading("in", Codecs.STRING, rows))
                .join(
                        "f",
                        pipeline.table(Job.reading("other", Codecs.STRING, Codecs.STRING)),
                        (_, other) -> other,
                        Codecs.STRING)
                .changes();
        return pipeline.job();
    }

    @Test
    void aJoinsNoteThatThereWasNoRowComesBack() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in")
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                                .lateTo("late")
                                .allowingLateness(Duration.ofSeconds(1))))
                .byKey()
                .joinAsOf("f", pipeline.table(timed("other")), (value, _) -> value)
                .to(OUT);
        Job job = pipeline.job();
        String noRow = "'value':null,'value_bytes':'AA=='}".replace('\'', '"');
        String place =
                "{'type':'entry','stage':'f','key':'ann','state':'f.earlier-rows-late-1000','at':5,".replace('\'', '"');

        String export = export(write(job, place + noRow), job);

        assertThat(List.of(export, export(write(job, export), job)))
                .allMatch(lines -> lines.contains("\"at\":5,\"value\":null"));
    }

    @Test
    void aRangeThatIsRewoundByHandNoLongerSaysThatItHasBegunOrWhatIsUnread() throws IOException {
        Job job = keeping(Codecs.LONG);
        String begun = range("in", 0, 0).replace("}", ",\"begun\":true,\"unread_since\":99}");
        String export = export(write(job, begun, Set.of(), ExportFiles::positions), job);
        String rewound = export.replace("\"offset\":7", "\"offset\":0");

        assertThat(export(write(job, export, Set.of(), ExportFiles::positions), job))
                .contains("begun", "unread_since");
        assertThat(export(write(job, rewound, Set.of(), ExportFiles::positions), job))
                .doesNotContain("begun", "unread_since");
    }

    @Test
    void latestPassesOverATableOnlyIfItsChangesWouldCountTwice() throws IOException {
        String ranges = range("in", 0, 0) + range("other", 0, 0) + range("f", 0, 0);
        String export = export(write(erasing(), ranges, Set.of(), ExportFiles::positions), erasing());

        assertThat(startOfOther(erasing(), "")).isEqualTo(2);
        assertThat(startOfOther(erasing(), timer("a"))).isEqualTo(9);
        assertThat(startOfOther(erasing(), export)).isEqualTo(9);

        Pipeline joining = new Pipeline();
        joining.from(timed("in"))
                .byKey()
                .join("g", joining.table(timed("other")), (value, _) -> value)
                .to(OUT);
        assertThat(startOfOther(joining.job(), export)).isEqualTo(2);
    }

    @Test
    void latestStillLoadsTheTableOfAnErasureThatTheImportAdds() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in"))
                .keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                .<String>process("f", (_, _, _, _) -> {})
                .to(OUT);
        Job before = pipeline.job();
        String lines = range("in", 0, 0) + range("f", 0, 0) + timer("a");
        long start = startOfOther(erasing(), export(write(before, lines, Set.of(), ExportFiles::positions), before));

        KnownBug.expectFailure("FU4", "9L", () -> assertThat(start).isEqualTo(2));
    }

    @Test
    void latestAlsoPassesOverATableWhoseChangesHaveReachedALaterStagesState() throws IOException {
        Output<String, String> counted = Output.internal("f", Codecs.STRING, Codecs.STRING);
        Job authors = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .process((_, _, _) -> {})
                .then(Job.reading("other", JsonCodec.of(Plain.class), Codecs.STRING)
                        .takingTombstones()
                        .writing(counted)
                        .process((_, _, _) -> {}))
                .then(Job.reading(counted)
                        .keeping(new ValueSpec<>("bill", Codecs.LONG))
                        .process((_, _, _) -> {}));
        Job rekeyed = KeyLayouts.OF_NEW_JOB.applyTo(authors, List.of());

        assertThat(startOfOther(rekeyed, "")).isEqualTo(2);
        assertThat(startOfOther(rekeyed, cell("1").replace("\"in\"", "\"f\""))).isEqualTo(9);
    }

    @Test
    void latestStillLoadsATableIfOnlyAStageBehindItsJoinHasState() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in"))
                .byKey()
                .joinAsOf("g", pipeline.table(timed("other")), (value, _) -> value)
                .byKey(Codecs.STRING)
                .<String>process("f", (_, _, _, _) -> {})
                .to(OUT);

        assertThat(startOfOther(pipeline.job(), timer("a"))).isEqualTo(2);
    }

    @Test
    void latestIsRefusedForATableWhoseRowsAJoinOfTablesOrARankingBrings() throws IOException {
        Map<String, BiFunction<Table<String, String>, Table<String, String>, ?>> byStateOfItsRows = Map.of(
                "f.left-row", (left, right) -> left.join("f", right, String::concat, Codecs.STRING),
                "f-references.target",
                        (left, right) -> right.join("f", left, row -> row, String::concat, Codecs.STRING),
                "g-references.target", (_, right) -> right.topN("g", 1, row -> row, Codecs.STRING, String::length));
        for (var use : byStateOfItsRows.entrySet()) {
            Pipeline pipeline = new Pipeline();
            var _ = use.getValue().apply(pipeline.table(timed("in")), pipeline.table(timed("other")));
            Job job = pipeline.job();
            String state = use.getKey();
            String row = "{'type':'value','stage':'%s','key':'ann','state':'%s','value':'x'}"
                    .formatted(state.substring(0, state.indexOf('.')), state)
                    .replace('\'', '"');

            assertThat(startOfOther(job, "")).isEqualTo(2);
            assertThatThrownBy(() -> startOfOther(job, row)).hasMessageContainingAll("topic other", "--start exported");
        }
    }

    @Test
    void latestIsRefusedForAStreamThatAlsoMakesATable() {
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .process((_, _, _) -> {})
                .then(Job.reading("other", Codecs.STRING, Codecs.STRING)
                        .beingStreamAndTable()
                        .process((_, _, _) -> {}));

        assertThatThrownBy(() -> startOfOther(job, "")).hasMessageContainingAll("asTable()", "a file of offsets");
    }

    @Test
    void anExportsKeyLayoutHoldsEvenWithoutItsWriters() throws IOException {
        for (KeyLayouts layouts : List.of(KeyLayouts.OF_NEW_JOB, KeyLayouts.ALL_BY_BYTES)) {
            Job job = layouts.applyTo(withJsonKeys(), List.of());
            String export = export(writeFromTheStart(job, ""), withJsonKeys());

            for (String lines : List.of(export, export.replace("\"writers\"", "\"removed\""))) {
                ExportFiles files = new ExportFiles(List.of(Files.writeString(directory.resolve("export"), lines)));
                assertThat(files.keyLayouts().applyTo(withJsonKeys(), List.of()).stages())
                        .map(Stage::keyLayout)
                        .isEqualTo(job.stages().stream().map(Stage::keyLayout).toList());
            }
        }
    }

    @Test
    void stateUnderTheSendersBytesIsRekeyedOnlyIfItsFirstLineIsEditedToSaySo() throws IOException {
        Job rekeyed = KeyLayouts.OF_NEW_JOB.applyTo(withJsonKeys(), List.of());
        String export = export(writeFromTheStart(withJsonKeys(), cellOf("{ \"events\": 1 }")), withJsonKeys());
        String edited = export.replace("\"writers\"", "\"key_layouts\":{\"in\":\"rekeyed\"},\"writers\"");

        assertThat(export).contains("key_bytes");
        assertThatThrownBy(() -> writeFromTheStart(rekeyed, export)).hasMessageContaining("was not re-keyed");
        assertThat(export(write(rekeyed, edited, Set.of(), ExportFiles::positions), withJsonKeys()))
                .contains("\"key\":{\"events\":1}")
                .doesNotContain("key_bytes");
    }

    @Test
    void rekeyingAndItsUndoingKeepEachPartitionsOffsetAndWatermark() throws IOException {
        Job job = joiningTrees();
        Job rekeyed = KeyLayouts.OF_NEW_JOB.applyTo(job, List.of());
        partitions = 2;
        String ranges = range("in", 0, 500)
                + range("in", 1, 100)
                + range("rows", 0, 400)
                + range("rows", 1, 300)
                + range("f", 0, 200)
                + range("f", 1, 200);
        Savepoint plain = write(job, ranges, Set.of(), ExportFiles::positions)
                .withTimeless(List.of(new Savepoint.Timeless("in", 0, 9)));
        String skip = "'skips':[{'stage':'in','topic':'in','partition':1,'offset':8}],".replace('\'', '"');
        String layouts = "'key_layouts':{'in':'rekeyed','rows':'rekeyed'},".replace('\'', '"');

        Savepoint split = write(
                rekeyed,
                export(plain, job).replace("\"writers\"", skip + layouts + "\"writers\""),
                Set.of(),
                ExportFiles::positions);
        Savepoint joined =
                write(job, export(split, job).replace("\"rekeyed\"", "\"checked\""), Set.of(), ExportFiles::positions);

        assertThat(split.parts())
                .map(part -> split.placeOf(part).input().stage() + " " + part.offset() + " at " + part.watermark())
                .contains("in.as-sent 7 at 500", "in.as-sent 7 at 100", "rows.as-sent 7 at 400", "f 7 at 200")
                .filteredOn(part -> part.startsWith("in ") || part.startsWith("rows "))
                .containsExactly("in 0 at 100", "in 0 at 100", "rows 0 at 300", "rows 0 at 300");
        assertThat(split.timeless()).containsExactly(new Savepoint.Timeless("in.as-sent", 0, 9));
        assertThat(split.skips()).map(Savepoint.Skip::stage).containsExactly("in.as-sent");
        assertThat(joined.parts()).isEqualTo(plain.parts());
        assertThat(joined.inputs()).isEqualTo(plain.inputs());
        assertThat(joined.timeless()).isEqualTo(plain.timeless());
        assertThat(joined.skips()).map(Savepoint.Skip::stage).containsExactly("in");
    }

    /** A range with no such record would take its backlog for a backfill, and show it the latest rows. */
    @Test
    void theyKeepSinceWhenItsLookupsHaveReadTheirTables() throws IOException {
        Job job = withJsonKeys();
        BroadcastPast.Table rates = new BroadcastPast.Table(
                "rates", TopicId.UNKNOWN, 2_000, List.of(), new BroadcastPast.Latest(0, List.of(), 0), 0, List.of(), 0);
        BroadcastPast past = new BroadcastPast(1_000, 2_000, List.of(), 0, 0, 0, List.of(rates), 0, 0);
        String broadcast =
                "\"broadcast\":\"" + Base64.getEncoder().encodeToString(BroadcastPast.FORMAT.encode(past)) + "\",";
        partitions = 1;
        Savepoint plain = write(
                job, range("in", 0, 0).replace("\"ahead\"", broadcast + "\"ahead\""), Set.of(), ExportFiles::positions);

        Savepoint split = write(
                KeyLayouts.OF_NEW_JOB.applyTo(job, List.of()),
                export(plain, job).replace("\"writers\"", "\"key_layouts\":{\"in\":\"rekeyed\"},\"writers\""),
                Set.of(),
                ExportFiles::positions);
        // Once the job has run, its front has recorded no table.
        String undone =
                export(split, job).replaceFirst(Pattern.quote(broadcast), "").replace("\"rekeyed\"", "\"checked\"");
        Savepoint joined = write(job, undone, Set.of(), ExportFiles::positions);

        assertThat(split.parts().getLast().broadcastPast()).contains(past);
        assertThat(joined.parts()).map(Checkpoint::broadcastPast).containsExactly(Optional.of(past));
    }

    @Test
    void anExportsTreesAreSortedOnlyIfItsFirstLineSaysSo() throws IOException {
        Job job = KeyLayouts.OF_NEW_JOB.applyTo(withTrees(), List.of());
        String tree = "{'b':1,'a':2}".replace('\'', '"');
        String cell = "{'type':'entry','stage':'in','key':%1$s,'state':'seen','at':%1$s,'value':1}%n"
                .replace('\'', '"')
                .formatted(tree);
        Savepoint fresh = writeFromTheStart(job, cell);
        String sorted = export(fresh, withTrees());
        String older = sorted.replace("\"canonical_keys\":true,", "").replace("{\"a\":2,\"b\":1}", tree);

        Savepoint kept = writeFromTheStart(job, older);
        String toSort = older.replace("\"writers\"", "\"sort_keys\":true,\"writers\"");
        String bytes = Base64.getEncoder().encodeToString(tree.getBytes(UTF_8));
        Savepoint mended = writeFromTheStart(job, toSort.replace("\"at\":", "\"at_bytes\":\"" + bytes + "\",\"at\":"));
        String raw = cell.replace("seen", "other")
                .replace("\"at\":" + tree, "\"at\":{\"base64\":\"" + bytes + "\"}")
                .replace("\"value\":1", "\"value\":{\"base64\":\"AA==\"}");

        assertThat(List.of(fresh, kept, mended))
                .map(Savepoint::hasCanonicalKeys)
                .containsExactly(true, false, true);
        assertThat(export(kept, withTrees())).contains("\"key\":" + tree, "\"at\":" + tree);
        assertThat(List.of(sorted, export(mended, withTrees())))
                .allSatisfy(lines -> assertThat(lines).contains("\"a\":2").doesNotContain(tree, "_bytes"));
        assertThatThrownBy(() -> writeFromTheStart(job, "\n" + older))
                .hasMessageContaining("the first of the first file");
        assertThatThrownBy(() -> write(job, toSort + raw, Set.of("other"), ExportFiles::positions))
                .hasMessageContaining("cannot be sorted");
    }

    private static Job withTrees() {
        return Job.reading("in", JsonCodec.of(JsonNode.class), Codecs.STRING)
                .keeping(new MapSpec<>("seen", JsonCodec.of(JsonNode.class), Codecs.LONG))
                .process((_, _, _) -> {});
    }

    /** Both sources keep state of their own, so both are re-keyed. */
    private static Job joiningTrees() {
        Codec<JsonNode> trees = JsonCodec.of(JsonNode.class);
        Pipeline pipeline = new Pipeline();
        Function<String, KeyedFlow<JsonNode, String>> latest = topic -> pipeline.from(Job.reading(
                                topic, trees, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late")))
                .byKey(Codecs.STRING)
                .reduce("latest-" + topic, (_, next) -> next)
                .byKey(Codecs.STRING);
        latest.apply("in")
                .join("f", latest.apply("rows").asTable(), (value, _) -> value)
                .to(Output.appends("out", trees, Codecs.STRING));
        return pipeline.job();
    }

    @Test
    void twoSpellingsOfAKeyAreNotImportedOverEachOther() {
        Job rekeyed = KeyLayouts.OF_NEW_JOB.applyTo(withJsonKeys(), List.of());

        assertThatThrownBy(() -> writeFromTheStart(rekeyed, cellOf("{ \"events\": 1 }") + cellOf("{\"events\":1}")))
                .hasMessageContaining("this was given before");
    }

    private static Job withJsonKeys() {
        return Job.reading("in", JsonCodec.of(Plain.class), Codecs.STRING)
                .keeping(new ValueSpec<>("bill", Codecs.LONG))
                .process((_, _, _) -> {});
    }

    private static String cellOf(String key) {
        String bytes = Base64.getEncoder().encodeToString(key.getBytes(UTF_8));
        return cell("1").replace("\"ann\"", "{\"base64\":\"" + bytes + "\"}") + "\n";
    }

    private Savepoint writeFromTheStart(Job job, String lines) throws IOException {
        StartPositions start = new StartPositions.AtOffsets(Map.of("in", Map.of(0, 0L)), Map.of(), Long.MIN_VALUE);
        return write(job, lines, Set.of(), _ -> start);
    }

    /** With {@code --start latest}, where that topic has the offsets from 2 to 9. */
    private long startOfOther(Job job, String lines) throws IOException {
        StartPositions latest = new StartPositions.AtOffsets(
                Map.of("in", Map.of(0, 5L), "other", Map.of(0, 9L)),
                Map.of(),
                Long.MIN_VALUE,
                false,
                Map.of(job.stages().get(1).name(), Map.of(0, 2L)));
        return write(job, lines, Set.of(), _ -> latest).partsOf(1, 0).getFirst().offset();
    }

    private static String range(String stage, int partition, long watermark) {
        return "{'type':'range','stage':'%1$s','topic':'%1$s','partition':%2$d,'slice':'%3$s','offset':7,'watermark':%4$d,'ahead':[]}%n"
                .formatted(stage, partition, Slice.ALL, watermark)
                .replace('\'', '"');
    }

    private String exportOfAJoin() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in"))
                .byKey()
                .join("f", pipeline.table(timed("rows")), (value, _) -> value)
                .to(OUT);
        Job job = pipeline.job();
        String ranges = range("in", 0, 0).replace("}", ",\"begun\":true}") + range("rows", 0, 0) + range("f", 0, 0);
        return export(write(job, ranges, Set.of(), ExportFiles::positions), job);
    }

    private Savepoint withNewStages(Job job, String export) throws IOException {
        StartPositions.AtOffsets earliest = new StartPositions.AtOffsets(
                Map.of("in", Map.of(0, 0L), "rows", Map.of(0, 0L), "items", Map.of(0, 0L)),
                Map.of(),
                Long.MIN_VALUE,
                true,
                Map.of());
        return write(job, export, Set.of(), files -> files.positions(job, _ -> earliest));
    }

    private static Job joiningAlso(BiFunction<Pipeline, Table<String, String>, Table<String, String>> second) {
        Pipeline pipeline = new Pipeline();
        var events = pipeline.from(timed("in")).byKey();
        Table<String, String> rows = pipeline.table(timed("rows"));
        events.join("f", rows, (value, _) -> value)
                .byKey(Codecs.STRING)
                .join("g", second.apply(pipeline, rows), (value, _) -> value)
                .to(OUT);
        return pipeline.job();
    }

    private static Job joiningOneOfTwo(String join, String table) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed(table.equals("rows") ? "items" : "rows")).to(OUT);
        pipeline.from(timed("in"))
                .byKey()
                .join(join, pipeline.table(timed(table)), (value, _) -> value)
                .to(OUT);
        return pipeline.job();
    }

    private static Job erasing() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed("in"))
                .byKey()
                .erasedBy(pipeline.table(timed("other")))
                .<String>process("f", (_, _, _, _) -> {})
                .to(OUT);
        return pipeline.job();
    }

    private static String timer(String tag) {
        return ("{'type':'timer','stage':'f','key':'ann','domain':'event_time','at':9,'tag':'" + tag + "'}\n")
                .replace('\'', '"');
    }

    private static Job pairing(String left, String right) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed(left))
                .byKey()
                .intervalJoin("f", pipeline.from(timed(right)).byKey(), Duration.ZERO, Duration.ZERO, String::concat)
                .to(OUT);
        return pipeline.job();
    }

    private static Stage.Builder<String, String> timed(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"));
    }

    private record Versioned(int version, Set<String> olderFormats) implements Codec<Long> {
        @Override
        public byte[] encode(Long count) {
            return new byte[] {(byte) version, count.byteValue()};
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return (long) bytes[offset + 1];
        }

        @Override
        public String format() {
            return "count/" + version;
        }
    }

    private static Job expiring(Ttl ttl) {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ZERO).lateTo("late"))
                .expiring(new ValueSpec<>("bill", Codecs.LONG), ttl)
                .process((_, _, _) -> {});
    }

    private static Job keeping(Codec<?> codec) {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(new ValueSpec<>("bill", codec))
                .process((_, _, _) -> {});
    }

    private static Job twoStages(boolean firstKeepsBill) {
        ValueSpec<Long> bill = new ValueSpec<>("bill", Codecs.LONG);
        var first = Job.reading("in", Codecs.STRING, Codecs.STRING);
        var second = Job.reading("other", Codecs.STRING, Codecs.STRING).keeping(bill);
        Pipeline pipeline = new Pipeline();
        Output<String, String> out = Output.appends("out", Codecs.STRING, Codecs.STRING);
        pipeline.from(firstKeepsBill ? first.keeping(bill) : first).to(out);
        pipeline.from(second).to(out);
        return pipeline.job();
    }

    private static String cell(String value) {
        return ("{'type':'value','stage':'in','key':'ann','state':'bill','value':" + value + "}").replace('\'', '"');
    }

    private static Optional<String> obstacle(Job job, Savepoint savepoint, String... abandoned) {
        return Compatibility.ofState(JobSchema.of(job, List.of(abandoned)), savepoint.writers());
    }

    /** As if other code had been at work since, and had written none of these cells. */
    private static Savepoint upgraded(Savepoint saved, Job job, String abandoned) {
        List<JobSchema> writers = Stream.concat(
                        saved.writers().stream(), Stream.of(JobSchema.of(job, List.of(abandoned))))
                .toList();
        return new Savepoint(saved.id(), saved.job(), "", 0, saved.inputs(), writers, saved.parts());
    }

    private Savepoint write(Job job, String lines, String... undeclared) throws IOException {
        Map<String, Map<Integer, Long>> offsets = job.stages().size() == 1
                ? Map.of("in", Map.of(0, 0L))
                : Map.of("in", Map.of(0, 0L), "other", Map.of(0, 0L));
        return write(
                job, lines, Set.of(undeclared), _ -> new StartPositions.AtOffsets(offsets, Map.of(), Long.MIN_VALUE));
    }

    private Savepoint write(Job job, String lines, Set<String> undeclared, Function<ExportFiles, StartPositions> start)
            throws IOException {
        SavepointId id = new SavepointId("import" + imports++);
        ExportFiles files =
                new ExportFiles(List.of(Files.writeString(directory.resolve(id.text()), lines)), undeclared);
        try (LocalDisk disk = new LocalDisk(Files.createTempDirectory(directory, "scratch"))) {
            Import.writeShard(
                    new Import.Plan(
                            id,
                            "test",
                            job,
                            "",
                            Collections.nCopies(job.stages().size(), partitions),
                            0,
                            1,
                            1,
                            200 << 10),
                    files,
                    start.apply(files),
                    disk,
                    store);
        }
        return new ImportedShards(store, id).publish();
    }

    private String export(Savepoint savepoint, Job job) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Export.write(savepoint, store, Optional.of(job), out);
        return out.toString(UTF_8);
    }
}
