package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.SavepointWriter;
import dev.tidewater.api.StateGenerator;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.SavedCells;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.node.importing.GeneratedState;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.ImportedShards;
import dev.tidewater.node.importing.StartPositions;
import dev.tidewater.node.problem.ProblemException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportTest {
    private static final int KEYS = 300;

    enum Tier {
        PLAIN,
        GOLD
    }

    record Card(String holder, Tier tier, List<Integer> limits, Instant issued) {}

    /** Shows less than it holds. */
    static final class Secret {
        final String text;

        Secret(String text) {
            this.text = text;
        }

        @Override
        public String toString() {
            return "hidden";
        }
    }

    private static final class CardCodec implements Codec<Card> {
        @Override
        public byte[] encode(Card card) {
            return Codecs.STRING.encode(
                    card.holder + " " + card.tier + " " + card.limits.getFirst() + " " + card.issued);
        }

        @Override
        public Card decode(byte[] bytes, int offset, int length) {
            String[] parts = Codecs.STRING.decode(bytes, offset, length).split(" ", 4);
            return new Card(
                    parts[0], Tier.valueOf(parts[1]), List.of(Integer.valueOf(parts[2])), Instant.parse(parts[3]));
        }
    }

    private static final class SecretCodec implements Codec<Secret> {
        @Override
        public byte[] encode(Secret secret) {
            return Codecs.STRING.encode(secret.text);
        }

        @Override
        public Secret decode(byte[] bytes, int offset, int length) {
            return new Secret(Codecs.STRING.decode(bytes, offset, length));
        }
    }

    private static final ValueSpec<Card> CARD = new ValueSpec<>("card", new CardCodec());
    private static final ValueSpec<Secret> SECRET = new ValueSpec<>("secret", new SecretCodec());
    private static final MapSpec<String, Double> PRICES = new MapSpec<>("prices", Codecs.STRING, Codecs.DOUBLE);
    private static final ListSpec<byte[]> BLOBS = new ListSpec<>("blobs", Codecs.BYTES);
    private static final ValueSpec<Long> LEASE = new ValueSpec<>("lease", Codecs.LONG);
    private static final MapSpec<String, Integer> RECENT = new MapSpec<>("recent", Codecs.STRING, Codecs.INT);
    private static final ListSpec<String> TRAIL = new ListSpec<>("trail", Codecs.STRING);
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    private static final Output<Long, String> BY_NUMBER = Output.internal("by-number", Codecs.LONG, Codecs.STRING);
    private static final Ttl HOUR = Ttl.inProcessingTime(Duration.ofHours(1));
    private static final Job JOB = Job.reading("users", Codecs.STRING, Codecs.STRING)
            .keeping(CARD, SECRET, PRICES, BLOBS)
            .expiring(LEASE, HOUR)
            .expiring(RECENT, HOUR)
            .expiring(TRAIL, HOUR)
            .writing(BY_NUMBER)
            .onTimer((_, _, _) -> {})
            .process((_, _, _) -> {})
            .then(Job.reading(BY_NUMBER).keeping(TOTAL).process((_, _, _) -> {}));
    private static final StartPositions OFFSETS = new StartPositions.AtOffsets(
            Map.of("users", Map.of(0, 5L, 1, 6L, 2, 7L)), Map.of("users", new TopicId(1, 2)), Long.MIN_VALUE);

    @TempDir
    Path directory;

    private OpenStore store;

    @BeforeEach
    void open() throws IOException {
        store = Stores.open(directory.resolve("store").toString());
    }

    @AfterEach
    void close() {
        store.close();
    }

    private static void everyKind(Parameters unused, SavepointWriter savepoint) {
        for (int next = 0; next < KEYS; next++) {
            int n = next;
            savepoint.write("by-number", (long) n, state -> state.set(TOTAL, -7L * n));
            savepoint.write("users", "u" + n, state -> {
                state.set(CARD, new Card("h" + n, Tier.PLAIN, List.of(n), Instant.ofEpochSecond(n)));
                state.set(SECRET, new Secret("s" + n));
                state.expiringAt(1000 + n).set(LEASE, 9L);
                state.setTimer(Timer.inProcessingTime(n).tagged("call"));
                for (int i = 10; i > 0; i--) {
                    state.put(PRICES, "p".repeat(i - 1), i / 3.0);
                    state.add(BLOBS, new byte[i]);
                    state.expiringAt(2000 + i).put(RECENT, "r".repeat(i), i);
                    state.expiringAt(3000 - i).add(TRAIL, "t" + i);
                }
            });
        }
    }

    @Test
    void aGeneratorsStateIsExportedAsItWasGiven() throws IOException {
        List<String> lines = export(generate("made", ImportTest::everyKind));

        assertThat(lines).filteredOn(line -> line.contains("\"key\":")).hasSize(KEYS * (1 + 3 + 40 + 4));
        assertThat(String.join("\n", lines).replaceAll(",\"offset\":\\d+,", ",").replace('"', '\''))
                .contains(
                        "'key':'u7','state':'card','value':{'holder':'h7','tier':'PLAIN','limits':[7],'issued':'1970-01-01T00:00:07Z'}}",
                        "'key':'u7','state':'secret','value':'hidden','value_bytes':'czc='}",
                        "'key':'u7','state':'prices','at':'','value':0.3333333333333333}",
                        "'key':'u7','state':'blobs','at':9,'value':{'base64':'AA=='}}",
                        "'key':'u7','state':'lease','value':9,'expires':1007}",
                        "'key':'u7','state':'recent','at':'rr','value':2,'expires':2002}",
                        "'key':'u7','state':'trail','at':0,'value':'t10','expires':2990}",
                        "'key':'u7','domain':'processing_time','at':7,'tag':'call'}",
                        "'key':'u7','domain':'processing_time','at':1007,'tag':'\\u0001lease'}",
                        "'stage':'by-number','key':7,'state':'total','value':-49}");
    }

    @Test
    void anExcerptHasJustTheLinesOfItsStateOrStageAndCannotBeImported() throws IOException {
        Savepoint made = generate("made", ImportTest::everyKind);
        List<String> whole = export(made);

        for (String state : List.of("card", "prices", "blobs", "lease", "recent", "trail", "total")) {
            assertThat(excerpt(made, new Excerpt(Optional.empty(), Optional.of(state))))
                    .filteredOn(line -> line.contains("\"key\":"))
                    .isNotEmpty()
                    .isEqualTo(whole.stream()
                            .filter(line -> line.contains("\"state\":\"" + state + "\""))
                            .toList());
        }
        List<String> stage = excerpt(made, new Excerpt(Optional.of("by-number"), Optional.empty()));
        assertThat(stage.subList(1, stage.size() - 1))
                .isEqualTo(whole.stream()
                        .filter(line -> line.contains("\"stage\":\"by-number\",\"key\":"))
                        .toList());
        ExportFiles files = new ExportFiles(List.of(file("part", stage)));
        assertThatThrownBy(() -> write("again", files, OFFSETS)).hasMessageContaining("only one stage or state");
        assertThatThrownBy(() -> excerpt(made, new Excerpt(Optional.of("users"), Optional.of("total"))))
                .hasMessageContaining("no stage called 'users' with a state called 'total'");
    }

    private List<String> excerpt(Savepoint savepoint, Excerpt excerpt) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Export.of(savepoint, store, Optional.of(JOB), excerpt).writeTo(out);
        return out.toString(UTF_8).lines().toList();
    }

    @Test
    void aShuffledExportComesBackCellForCellWithItsOffsets() throws IOException {
        Savepoint made = generate("made", ImportTest::everyKind);
        List<String> lines = new ArrayList<>(export(made));
        Collections.shuffle(lines, new Random(1));

        ExportFiles files = new ExportFiles(
                List.of(file("a", lines.subList(0, 5000)), file("b", lines.subList(5000, lines.size()))));
        Savepoint again = write("again", files, files.positions());

        assertThat(cellsOf(again)).isEqualTo(cellsOf(made));
        assertThat(again.inputs()).isEqualTo(made.inputs());
        assertThat(again.parts()).extracting(Checkpoint::offset).containsExactly(5L, 6L, 7L, 0L, 0L);
    }

    @Test
    void theSizesOfOutputsComeBackButNothingElseAboutWhatWasPublished() throws IOException {
        Savepoint made = generate("made", ImportTest::everyKind);
        List<Savepoint.OutputSize> sizes = List.of(
                new Savepoint.OutputSize(
                        "bills", 1, List.of(new KeySchemaId("meters", 7), new KeySchemaId("sites", 4))),
                new Savepoint.OutputSize("usage", 6, List.of()));
        Savepoint stopped = new Savepoint(
                made.id(),
                made.job(),
                "",
                0,
                made.inputs(),
                made.writers(),
                made.parts(),
                Optional.of(new Savepoint.Publisher(List.of("bills", "usage"), true, List.of(), sizes)));

        Savepoint again = write("again", new ExportFiles(List.of(file("a", export(stopped)))), OFFSETS);

        assertThat(made.publisher()).isEmpty();
        assertThat(again.publisher()).contains(new Savepoint.Publisher(List.of(), false, List.of(), sizes));
    }

    @Test
    void keysThatWereAheadOfTheirRangeStayAhead() throws IOException {
        List<String> lines = export(generate("made", ImportTest::everyKind)).stream()
                .flatMap(line -> !line.contains("\"range\"") || !line.contains("\"offset\":5")
                        ? Stream.of(line)
                        : Stream.of(
                                line.replace("-40000000", "-10000000"),
                                line.replace("00000000-", "10000000-")
                                        .replace(
                                                "[]",
                                                "[{\"slice\":\"20000000-30000000\",\"offset\":9,\"watermark\":4}]")))
                .toList();

        ExportFiles files = new ExportFiles(List.of(file("a", lines)));
        List<String> again = export(write("again", files, files.positions()));

        assertThat(again)
                .hasSameSizeAs(lines)
                .containsAll(lines.stream()
                        .filter(line -> line.contains("\"range\""))
                        .toList());
    }

    @Test
    void whatARangeKnowsOfItsBroadcastTablesComesBack() throws IOException {
        byte[] past = BroadcastPast.FORMAT.encode(new BroadcastPast(1, 2, List.of(), 3, 4, 5, List.of(), 6, 7));

        theNotesOnUndeclaredStateAndThePastOfAnInputComeBack(
                "'broadcast':'" + Base64.getEncoder().encodeToString(past) + "','ahead':[]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ahead':[],'undeclared':[{'state':'n','layout':'#1','build':'b'}]",
                "'begun':true,'load_start':1,'join_order':'stamps','tombstones_kept_ms':2,'tombstones_expired_before':3,'unread_since':4,'ahead':[]"
            })
    void theNotesOnUndeclaredStateAndThePastOfAnInputComeBack(String fields) throws IOException {
        String notes = fields.replace('\'', '"');
        List<String> lines = export(generate("made", ImportTest::everyKind)).stream()
                .map(line -> line.replace("\"ahead\":[]", notes))
                .toList();

        ExportFiles files = new ExportFiles(List.of(file("a", lines)));

        assertThat(export(write("again", files, files.positions())))
                .filteredOn(line -> line.contains("\"range\""))
                .isNotEmpty()
                .allMatch(line -> line.contains(notes));
    }

    @Test
    void editsCountAndAListClosesItsGaps() throws IOException {
        List<String> edited = export(generate("made", ImportTest::everyKind)).stream()
                .map(line -> line.replace("PLAIN", "GOLD"))
                .filter(line -> !line.contains("\"value\":\"t5\""))
                .map(line -> line.replace("\"cells\":" + 48 * KEYS, "\"cells\":" + 47 * KEYS))
                .toList();

        assertThat(export(write("edited", new ExportFiles(List.of(file("a", edited))), OFFSETS)))
                .noneMatch(line -> line.contains("PLAIN"))
                .anyMatch(line -> line.contains("GOLD"))
                .anyMatch(line -> line.contains("\"state\":\"trail\",\"at\":5,\"value\":\"t4\""));
    }

    @Test
    void aRecordOfTheRecordCodecIsWrittenByItsFields() throws IOException {
        Codec<Card> codec = Codecs.record(Card.class);
        byte[] line = "{'value':{'holder':'h','tier':'GOLD','limits':[1,2],'issued':'1970-01-01T00:00:00Z'}}"
                .replace('\'', '"')
                .getBytes(UTF_8);

        assertThat(new ExactJson(codec)
                        .read(
                                ExportLine.of(JsonTree.parse(line, 0, line.length))
                                        .fields(),
                                "value"))
                .isEqualTo(codec.encode(new Card("h", Tier.GOLD, List.of(1, 2), Instant.EPOCH)));
    }

    @Test
    void theRecordsThatAWindowHoldsSurviveAnExport() throws IOException {
        String held =
                "{'type':'entry','stage':'users','key':'u1','state':'\\u0001held','at':{'base64':'AQI='},'value':{'base64':'Aw=='}}";
        Savepoint first =
                write("first", new ExportFiles(List.of(file("held", List.of(held.replace('\'', '"'))))), OFFSETS);
        Savepoint second = write("second", new ExportFiles(List.of(file("again", export(first)))), OFFSETS);

        assertThat(cellsOf(second)).hasSize(1).isEqualTo(cellsOf(first));
    }

    @Test
    void shardsAreNoSavepointUntilAllAreJoined() throws IOException {
        SavepointId id = new SavepointId("sharded");
        StoredSavepoints stored = new StoredSavepoints(store);
        for (int shard = 0; shard < 3; shard++) {
            writeShard(id, shard, 3, new GeneratedState(ImportTest::everyKind, Map.of()), OFFSETS);
            assertThat(stored.find(id).orElseThrow().status()).isEqualTo("incomplete");
            if (shard == 0) {
                assertThatThrownBy(() -> stored.finishImport(id)).hasMessageContaining("have not finished: 1/3, 2/3");
            }
        }
        stored.finishImport(id);

        Savepoint joined = stored.manifest(id);
        assertThat(store.list(id.instance())).hasSize(joined.runs().size() + 1);
        assertThat(cellsOf(joined)).isEqualTo(cellsOf(generate("whole", ImportTest::everyKind)));
        assertThatThrownBy(() -> generate("sharded", ImportTest::everyKind)).hasMessageContaining("already");
    }

    @Test
    void shardsThatWereGivenDifferentKeysAreNotJoined() throws IOException {
        SavepointId id = new SavepointId("halves");
        for (int shard = 0; shard < 2; shard++) {
            long first = shard * 100L;
            StateGenerator half = (_, savepoint) -> {
                for (long key = first; key < first + 100; key++) {
                    savepoint.write("by-number", key, state -> state.set(TOTAL, 1L));
                }
            };
            writeShard(id, shard, 2, new GeneratedState(half, Map.of()), OFFSETS);
        }

        assertThatThrownBy(() -> new StoredSavepoints(store).finishImport(id))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("were given different keys");
    }

    @Test
    void shardsThatWereGivenDifferentLinesOfTheSameKeysAreNotJoined() throws IOException {
        SavepointId id = new SavepointId("days");
        String line = "{'type':'entry','stage':'users','key':'u%d','state':'prices','at':'%s','value':1.0}"
                .replace('\'', '"');
        List<String> days = List.of("monday", "friday");
        for (String day : days) {
            Path file = file(
                    day,
                    IntStream.range(0, 20)
                            .mapToObj(key -> line.formatted(key, day))
                            .toList());
            writeShard(id, days.indexOf(day), 2, new ExportFiles(List.of(file)), OFFSETS);
        }

        assertThatThrownBy(() -> new StoredSavepoints(store).finishImport(id))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("give every shard all the input");
    }

    @Test
    void shardsThatWereGivenDifferentOffsetsAreNotJoined() throws IOException {
        SavepointId id = new SavepointId("ends");
        List<Path> files = List.of(file(
                "state",
                List.of("{'type':'entry','stage':'users','key':'u','state':'prices','at':'day','value':1.0}"
                        .replace('\'', '"'))));
        StartPositions.AtOffsets first = (StartPositions.AtOffsets) OFFSETS;
        Map<String, Map<Integer, Long>> later = new TreeMap<>();
        first.offsets().forEach((topic, offsets) -> later.put(topic, new TreeMap<>(offsets)));
        later.values().forEach(offsets -> offsets.replaceAll((_, offset) -> offset + 1));
        writeShard(id, 0, 2, new ExportFiles(files), first);
        writeShard(
                id,
                1,
                2,
                new ExportFiles(files),
                new StartPositions.AtOffsets(later, first.topicIds(), first.watermark()));

        assertThatThrownBy(() -> new StoredSavepoints(store).finishImport(id))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("offsets");
    }

    @Test
    void anExportThatLacksItsFirstFileIsRefused() throws IOException {
        List<String> lines = export(generate("made", ImportTest::everyKind));
        Path rest = file("b", lines.subList(5000, lines.size()));

        assertThatThrownBy(() -> write("rest", new ExportFiles(List.of(rest)), OFFSETS))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("a file is missing");
    }

    @Test
    void anExportThatLacksAFileInTheMiddleIsRefused() throws IOException {
        List<String> lines = export(generate("made", ImportTest::everyKind));
        List<Path> ends = List.of(file("a", lines.subList(0, 100)), file("c", lines.subList(5000, lines.size())));

        assertThatThrownBy(() -> write("ends", new ExportFiles(ends), OFFSETS))
                .hasMessageContaining("check that no file is missing");
        assertThat(store.list("savepoint.ends")).isEmpty();
    }

    @Test
    void verifyingFindsAFlippedBitAndHasTheSavepointListedAsUnreadable() throws IOException {
        Savepoint made = generate("made", ImportTest::everyKind);
        StoredSavepoints stored = new StoredSavepoints(store);
        assertThat(stored.verify(made.id()).isComplete()).isTrue();
        SstFile run = made.runs().getLast();
        byte[] bytes = store.read(run.name(), 0, (int) run.size());
        bytes[bytes.length / 2] ^= 1;
        store.upload(run.name(), new OneFile(bytes), bytes.length);

        assertThatThrownBy(() -> stored.verify(made.id())).hasMessageContaining("has a damaged run, " + run.name());
        assertThat(stored.find(made.id()).orElseThrow().status()).isEqualTo("unreadable");
    }

    @Test
    void theMiddleOfAnExportAloneIsRefused() throws IOException {
        Path middle = file("b", export(generate("made", ImportTest::everyKind)).subList(100, 5000));

        assertThatThrownBy(() -> write("middle", new ExportFiles(List.of(middle)), OFFSETS))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("files are missing");
        assertThat(store.list("savepoint.middle")).isEmpty();
    }

    @Test
    void aLateRequestOfADeletionDoesNotHarmTheNextImport() throws IOException {
        StoredSavepoints stored = new StoredSavepoints(store);
        SavepointId id = generate("twice", ImportTest::everyKind).id();
        List<String> deleted = store.list(id.instance());
        stored.delete(id, false);

        Throwable refusal = catchThrowable(() -> generate("twice", ImportTest::everyKind));
        store.delete(deleted.stream()
                .filter(name -> name.endsWith("manifest"))
                .findFirst()
                .orElseThrow());

        assertThat(refusal).isInstanceOf(ProblemException.class).hasMessageContaining("give another --id");
        assertThat(stored.find(id)).isEmpty();
        assertThat(stored.find(generate("again", ImportTest::everyKind).id())
                        .orElseThrow()
                        .status())
                .isEqualTo("complete");
    }

    @Test
    void aSavepointThatHasVanishedIsGivenUpOnlyByForce() throws IOException {
        StoredSavepoints stored = new StoredSavepoints(store);
        SavepointId id = new SavepointId("vanished");
        assertThatThrownBy(() -> stored.delete(id, false)).hasMessageContaining("has no savepoint");
        assertThat(new Catalog(store).wasDeleted(id)).isFalse();

        // The id may as well be misspelt, and the savepoint that was meant be left.
        assertThatThrownBy(() -> stored.delete(id, true)).hasMessageContaining("nothing was deleted");
        assertThat(new Catalog(store).wasDeleted(id)).isTrue();
    }

    @Test
    void aKeyFarLargerThanTheBufferKeepsTheLastValueOfEachEntry() throws IOException {
        Savepoint made = generate(
                "large",
                (_, savepoint) -> savepoint.write("users", "big", state -> {
                    for (int round = 0; round < 3; round++) {
                        for (int i = 0; i < 20_000; i++) {
                            state.put(PRICES, "p" + i * 7919 % 20_000, (double) round);
                        }
                    }
                }));

        assertThat(export(made))
                .filteredOn(line -> line.contains("prices"))
                .hasSize(20_000)
                .allMatch(line -> line.endsWith("\"value\":2.0}"));
    }

    @Test
    void aLargeFamilyIsCutIntoRunsThatDoNotOverlap() throws IOException {
        Iterator<String> names =
                IntStream.range(0, 1000).mapToObj(n -> "run" + n).iterator();
        CellWriter cell = new CellWriter();
        cell.add(CellNames.startOf("a"), 2, new byte[1], 0, 1);
        try (LocalDisk disk = new LocalDisk(directory.resolve("scratch"));
                SstSorter sorter = new SstSorter(disk, store, 4096, 64 << 10, names::next)) {
            for (long key = 0; key < 5000; key++) {
                sorter.add(0, ColumnFamily.VALUES, Codecs.LONG.encode(key), cell.array(), 0, cell.size());
            }
            List<SstView> layers = sorter.upload(0, 100, SstSorter.Upload::run);

            assertThat(layers).hasSize(8);
            assertThat(disk.list()).isEmpty();
            List<Long> keys = new ArrayList<>();
            new SavedCells(store)
                    .forEach(
                            Checkpoint.empty(new Epoch(0), Range.whole(0), 0).withLineage(layers, List.of()),
                            (key, _) -> keys.add(Codecs.LONG.decode(key, 0, key.length)));
            assertThat(keys).hasSize(5000).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type':'value',                                                         | it is not JSON
            'type':'valve'                                                          | 'valve' is not a type
            'type':'value','stage':'usres'                                          | the job has no stage 'usres'
            'type':'value','stage':'by-number','key':1.5                            | its "key" does not suit its codec: '1.5' is not a Long
            'type':'value','stage':'by-number','key':1,'state':'totl','value':1     | stage by-number declares no state 'totl'
            'type':'value','stage':'by-number','key':7,'state':'total','value':1    | this was given before, at
            'type':'value',USER,'state':'crad','value':{'base64':'AA=='}            | give --undeclared-state crad
            'type':'value',USER,'state':'prices','value':1                          | the state 'prices' is a map
            'type':'value',USER,'state':'lease','value':1                           | say when this expires
            'type':'value',USER,'state':'lease.ttl','value':{'base64':''}           | kept by Tidewater itself
            'type':'value',USER,'state':'card','value':{'holder':'x'}               | a Card has the fields [holder, tier, limits, issued]
            'type':'value',USER,'state':'card','value':{'base64':'AA=='}            | its "value" does not suit its codec
            'type':'value',USER,'state':'secret','value':'x','value_bytes':'czc='   | 'x' is not a Secret
            'type':'entry',USER,'state':'trail','at':-1,'value':'x','expires':1     | a list has no position -1
            'type':'timer',USER,'domain':'event_time','at':1                        | has no event time
            """)
    void aBadLineIsRefusedByItsNumberAndLeavesNothing(String fields, String reason) throws IOException {
        List<String> lines = new ArrayList<>(export(generate("made", ImportTest::everyKind)));
        lines.add("{" + fields.replace("USER", "'stage':'users','key':'new'").replace('\'', '"') + "}");
        Path file = file("a", lines);

        assertThatThrownBy(() -> write("bad", new ExportFiles(List.of(file)), OFFSETS))
                .isInstanceOf(ProblemException.class)
                .hasMessageStartingWith(file + ":" + lines.size() + ": ")
                .hasMessageContaining(reason);
        assertThat(store.list("savepoint.bad")).isEmpty();
    }

    @Test
    void undeclaredStateIsTakenByName() throws IOException {
        String line =
                "{'type':'value','stage':'users','key':'u','state':'old','value':{'base64':'AA=='}}".replace('\'', '"');
        ExportFiles files = new ExportFiles(List.of(file("a", List.of(line))), Set.of("old"));

        assertThat(export(write("raw", files, OFFSETS))).anyMatch(it -> it.contains("\"state\":\"old\""));
    }

    @Test
    void everyRangeNotesThatNothingSaysWhatWroteStateThatCameAsBytes() throws IOException {
        String line =
                "{'type':'value','stage':'users','key':'u','state':'old','value':{'base64':'AA=='}}".replace('\'', '"');
        ExportFiles files = new ExportFiles(List.of(file("a", List.of(line))), Set.of("old"));

        assertThat(export(write("raw", files, OFFSETS)))
                .filteredOn(it -> it.contains("\"range\"") && it.contains("\"users\""))
                .isNotEmpty()
                .allMatch(it -> it.contains("{\"state\":\"old\",\"layout\":\"#unknown\""));
    }

    @Test
    void aTimerKeepsItsHold() throws IOException {
        String timer = "'domain':'processing_time','at':9,'tag':'','held_from':20,'held_until':25}".replace('\'', '"');
        String line = "{'type':'timer','stage':'users','key':'u',".replace('\'', '"') + timer;
        ExportFiles files = new ExportFiles(List.of(file("a", List.of(line))));

        assertThat(export(write("held", files, OFFSETS))).anyMatch(it -> it.endsWith(timer));
    }

    @Test
    void anExportThatWasCutShortIsRefused() throws IOException {
        Path file = file("a", export(generate("made", ImportTest::everyKind)).subList(0, 100));

        assertThatThrownBy(() -> write("bad", new ExportFiles(List.of(file)), OFFSETS))
                .hasMessageContaining("cut short");
    }

    @Test
    void aGeneratorsMistakesAreRefusedWithTheirKey() throws IOException {
        assertThatThrownBy(() -> generate("bad", (arguments, savepoint) -> {
                    everyKind(arguments, savepoint);
                    savepoint.write("by-number", 7L, _ -> {});
                }))
                .hasMessageContaining("the key '7' of stage by-number twice");
        assertThatThrownBy(() -> generate(
                        "bad", (_, savepoint) -> savepoint.write("users", "u1", state -> state.set(TOTAL, 1L))))
                .hasMessageContainingAll("at the key 'u1' (ImportTest.java:", "declares no state 'total'");
        assertThat(store.list("savepoint.")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type':'entry','key':'HUGE','state':'prices','at':'p','value':1             | the key has 8388608 bytes
            'type':'entry','key':'u','state':'prices','at':'HUGE','value':1             | the map key 8388608
            'type':'entry','key':'u','state':'trail','at':0,'value':'HUGE','expires':1  | 'trail', the key has 1 bytes, and the value 8388608
            'type':'timer','key':'u','domain':'processing_time','at':1,'tag':'HUGE'     | the timer's tag 8388608
            """)
    void aLineThatNoCallCouldWriteIsRefused(String fields, String reason) throws IOException {
        String line = ("{'stage':'users'," + fields + "}").replace('\'', '"');
        Path file = file("a", List.of(line.replace("HUGE", "x".repeat(Settings.MAX_EVENT_BYTES))));

        assertThatThrownBy(() -> write("bad", new ExportFiles(List.of(file)), OFFSETS))
                .hasMessageStartingWith(file + ":1: ")
                .hasMessageContainingAll(reason, "one call of a job may write");
        assertThat(store.list("savepoint.")).isEmpty();
    }

    @Test
    void aGeneratorMayWriteAsMuchInOneValueAsACallMay() throws IOException {
        String largest = "x".repeat(Settings.MAX_EVENT_BYTES - "u1".length());

        assertThatThrownBy(() -> generate(
                        "bad",
                        (_, savepoint) ->
                                savepoint.write("users", "u1", state -> state.set(SECRET, new Secret(largest + "x")))))
                .hasMessageContainingAll("at the key 'u1'", "in the state 'secret'", "the value 8388607");
        assertThatThrownBy(() -> generate(
                        "bad",
                        (_, savepoint) -> savepoint.write("users", largest, state -> state.put(PRICES, "p", 1.0))))
                .hasMessageContainingAll("xxx...'", "the key has 8388606 bytes");
        assertThat(store.list("savepoint.")).isEmpty();
        assertThat(generate(
                                "good",
                                (_, savepoint) ->
                                        savepoint.write("users", "u1", state -> state.set(SECRET, new Secret(largest))))
                        .runs())
                .hasSize(1);
    }

    @Test
    void uploadsGoOnWhileOneWaitsForASlowServer() throws IOException {
        Savepoint usual = generate("usual", ImportTest::everyKind);
        CountDownLatch allBegun = new CountDownLatch(usual.runs().size());
        AtomicBoolean isFirst = new AtomicBoolean(true);
        beforeEachUploadOfARun(() -> {
            allBegun.countDown();
            if (isFirst.getAndSet(false)) {
                assertThat(allBegun.await(1, TimeUnit.MINUTES)).isTrue();
            }
        });

        assertThat(cellsOf(generate("slow", ImportTest::everyKind))).isEqualTo(cellsOf(usual));
    }

    @Test
    void anImportWhoseLastUploadFailsLeavesNothing() throws IOException {
        AtomicInteger left = new AtomicInteger(
                generate("usual", ImportTest::everyKind).runs().size());
        beforeEachUploadOfARun(() -> {
            if (left.decrementAndGet() == 0) {
                throw new IOException("the server is full");
            }
        });

        assertThatThrownBy(() -> generate("bad", ImportTest::everyKind)).hasMessageContaining("the server is full");
        assertThat(store.list("savepoint.bad")).isEmpty();
    }

    private void beforeEachUploadOfARun(Executable action) {
        OpenStore real = store;
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("upload") && arguments[0].toString().endsWith(".run")) {
                action.execute();
            }
            return method.invoke(real, arguments);
        };
        store = (OpenStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {OpenStore.class}, handler);
    }

    private Savepoint generate(String id, StateGenerator generator) throws IOException {
        return write(id, new GeneratedState(generator, Map.of()), OFFSETS);
    }

    private Savepoint write(String id, Import.Source source, StartPositions start) throws IOException {
        writeShard(new SavepointId(id), 0, 1, source, start);
        return new ImportedShards(store, new SavepointId(id)).publish();
    }

    private void writeShard(SavepointId id, int shard, int shards, Import.Source source, StartPositions start)
            throws IOException {
        try (LocalDisk disk = new LocalDisk(Files.createTempDirectory(directory, "scratch"))) {
            Import.writeShard(
                    new Import.Plan(id, "test", JOB, "", List.of(3, 2), shard, shards, 2, 200 << 10),
                    source,
                    start,
                    disk,
                    store);
        }
    }

    private List<String> export(Savepoint savepoint) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Export.write(savepoint, store, Optional.of(JOB), out);
        return out.toString(UTF_8).lines().toList();
    }

    /** As they are stored, bookkeeping included. */
    private List<String> cellsOf(Savepoint savepoint) throws IOException {
        List<String> cells = new ArrayList<>();
        HexFormat hex = HexFormat.of();
        for (Checkpoint part : savepoint.parts()) {
            new SavedCells(store)
                    .forEach(
                            part,
                            (key, cell) -> cells.add(String.join(
                                    " ",
                                    part.range().toString(),
                                    hex.formatHex(key),
                                    hex.formatHex(cell.copyName()),
                                    hex.formatHex(cell.array(), cell.valueStart(), cell.end()))));
        }
        return cells;
    }

    private Path file(String name, List<String> lines) throws IOException {
        return Files.write(directory.resolve(name), lines);
    }
}
