package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A plain join whose table has each row's changes in different bytes, and so in different partitions. */
class JoinSpellingsTest {
    record Meter(int site, int unit) {}

    private static final int METERS = 12;
    private static final long NOW = 1_800_000_000_000L;
    private static final Codec<Meter> JSON = JsonCodec.of(Meter.class);
    private static final IntFunction<byte[]> OWN = site -> JSON.encode(new Meter(site, 0));
    private static final IntFunction<byte[]> OTHER = site -> Codecs.STRING.encode("{\"unit\":0,\"site\":" + site + "}");

    private JobHarness harness;

    @ParameterizedTest
    @EnumSource
    void aLoadKeepsTheRowThatWasWrittenUnderTheNewerSchemaId(Disruption disruption) {
        Codec<Meter> both = RegistryCodec.json(JSON, 4, 7);
        IntFunction<byte[]> old = site -> RegistryCodec.json(JSON, 4).encode(new Meter(site, 0));
        IntFunction<byte[]> later = site -> RegistryCodec.json(JSON, 7).encode(new Meter(site, 0));
        start(disruption, pipeline -> join(events(pipeline, both), tableOf(pipeline, both)));

        harness.atOnce(() -> {
            send("rows", old, "basic", -60_000);
            send("rows", later, "gold", -30_000);
            send("events", old, "use", 0);
        });

        assertEachMeterGives("use gold");
    }

    @ParameterizedTest
    @EnumSource
    void nothingStaysOfARowThatWasDeletedUnderAnotherSpelling(Disruption disruption) {
        start(disruption, pipeline -> join(events(pipeline, JSON), tableOf(pipeline, JSON)));

        harness.atOnce(() -> {
            send("rows", OWN, "basic", -60_000);
            send("rows", OTHER, null, -30_000);
            send("events", OWN, "use", 0);
        });
        harness.advance(Duration.ofMinutes(4));

        assertEachMeterGives("use none");
        assertThat(IntStream.range(0, METERS)).noneMatch(this::hasNote);
    }

    /** A new owner waits for the next marks, and with moves every timer would meet a new owner. */
    @ParameterizedTest
    @EnumSource(names = "MOVE", mode = EnumSource.Mode.EXCLUDE)
    void norInAJoinOfTwoTables(Disruption disruption) {
        start(
                disruption,
                pipeline -> tableOf(pipeline, JSON)
                        .leftJoin(
                                "joined",
                                pipeline.table(Job.reading("events", JSON, Codecs.STRING)),
                                (row, _) -> row,
                                Codecs.STRING)
                        .changes());
        send("rows", OWN, "basic", -60_000);
        assertThat(IntStream.range(0, METERS)).allMatch(this::hasNotes);

        send("rows", OTHER, null, -30_000);
        harness.advance(Duration.ofMinutes(4));

        assertThat(IntStream.range(0, METERS)).noneMatch(this::hasNotes);
    }

    @ParameterizedTest
    @EnumSource
    void aJoinOfTwoTablesEndsOnABackdatedChangeThatWasSentLast(Disruption disruption) {
        start(
                disruption,
                pipeline -> tableOf(pipeline, JSON)
                        .leftJoin(
                                "joined",
                                pipeline.table(Job.reading("events", JSON, Codecs.STRING)),
                                (row, _) -> row,
                                Codecs.STRING)
                        .changes()
                        .process(
                                "shown",
                                (meter, row, context, results) ->
                                        context.emit(Rig.OUT, meter.toString(), row.orElseThrow()))
                        .inStage(stage -> stage.writing(Rig.OUT)));
        send("rows", OWN, "basic", 0);
        assertEachMeterGives("basic");

        send("rows", OTHER, "gold", -30_000);

        assertEachMeterGives("gold");
    }

    @ParameterizedTest
    @EnumSource
    void aTopicThatIsJoinedWithItselfGivesEachSpellingThePlanBeforeIt(Disruption disruption) {
        start(disruption, JoinSpellingsTest::joinUsesWithPlans);

        harness.atOnce(this::sendUsesBetweenPlans);

        assertEachMeterGives("use gold");
    }

    @Test
    void alsoInAJobThatEnds() {
        harness = JobHarness.runUntil(() -> Rig.job(JoinSpellingsTest::joinUsesWithPlans), NOW, before -> {
            harness = before;
            sendUsesBetweenPlans();
        });

        assertEachMeterGives("use gold");
    }

    private void sendUsesBetweenPlans() {
        send("events", OWN, "basic", -40_000);
        send("events", OWN, "gold", -30_000);
        send("events", OTHER, "use", -20_000);
        send("events", OWN, "later", -10_000);
    }

    private static void joinUsesWithPlans(Pipeline pipeline) {
        Flow<Meter, String> all = pipeline.from(Job.reading("events", JSON, Codecs.STRING));
        join(
                all.filter("use"::equals).byKey(),
                all.filter(value -> !value.equals("use")).byKey().asTable());
    }

    @ParameterizedTest
    @EnumSource
    void theChangesOfARekeyedSourceAreOrderedToo(Disruption disruption) {
        start(disruption, pipeline -> {
            Flow<Meter, String> rows = pipeline.from(Job.reading("rows", JSON, Codecs.STRING));
            rows.byKey().reduce("all", String::concat);
            join(events(pipeline, JSON), rows.byKey().asTable());
        });

        harness.atOnce(() -> {
            send("rows", OWN, "basic", -60_000);
            send("rows", OTHER, "gold", -30_000);
            send("events", OWN, "use", 0);
        });

        assertEachMeterGives("use gold");
        assertThat(IntStream.range(0, METERS)).allMatch(this::hasNote);
    }

    @ParameterizedTest
    @EnumSource
    void rowsThatBuildOnEachOtherEndOnTheLastToArrive(Disruption disruption) {
        start(
                disruption,
                pipeline -> join(
                        events(pipeline, JSON),
                        pipeline.from(Job.reading("rows", JSON, Codecs.STRING))
                                .byKey()
                                .reduce("all", String::concat)
                                .byKey()
                                .asTable()));

        harness.atOnce(() -> {
            send("rows", OWN, "x", -60_000);
            send("rows", OTHER, "x", -30_000);
            send("events", OWN, "use", 0);
        });

        assertEachMeterGives("use xx");
    }

    @ParameterizedTest
    @EnumSource
    void aTopicThatHoldsBothSidesEndsOnTheNewerRow(Disruption disruption) {
        start(disruption, pipeline -> {
            Flow<Meter, String> both = pipeline.from(Job.reading("events", JSON, Codecs.STRING));
            join(
                    both.filter("use"::equals).byKey(),
                    both.filter(value -> !value.equals("use")).byKey().asTable());
        });

        harness.atOnce(() -> {
            send("events", OWN, "basic", -60_000);
            send("events", OTHER, "gold", -30_000);
        });
        send("events", OWN, "use", 0);

        assertEachMeterGives("use gold");
    }

    @Test
    void changesThatATestSendsOneByOneCountInThatOrderWhateverTheirTimestamps() {
        start(Disruption.NONE, pipeline -> join(events(pipeline, JSON), tableOf(pipeline, JSON)));

        send("rows", OWN, "basic", 0);
        send("rows", OTHER, "gold", -1_000);
        send("events", OWN, "use", 0);
        assertEachMeterGives("use gold");

        send("rows", OWN, "silver", 0);
        send("rows", OTHER, null, 0);
        send("events", OWN, "use", 0);
        assertEachMeterGives("use none");
    }

    private void start(Disruption disruption, Consumer<Pipeline> describe) {
        harness = JobHarness.start(() -> Rig.job(describe), disruption, 3);
    }

    private void send(String topic, IntFunction<byte[]> spelling, @Nullable String value, long afterMillis) {
        IntStream.range(0, METERS)
                .forEach(site -> harness.input(topic, Codecs.BYTES, Codecs.STRING)
                        .send(spelling.apply(site), value, NOW + afterMillis));
    }

    private boolean hasNote(int site) {
        ValueSpec<byte[]> note = new ValueSpec<>("\1join.spelling", Codecs.BYTES);
        return harness.state(
                        "joined",
                        new Meter(site, 0),
                        states -> states.state(note).get())
                != null;
    }

    private boolean hasNotes(int site) {
        MapSpec<byte[], byte[]> notes = new MapSpec<>("\1join.notes", Codecs.BYTES, Codecs.BYTES);
        return harness.state(
                "joined",
                new Meter(site, 0),
                states -> states.state(notes).scan().first().isPresent());
    }

    private void assertEachMeterGives(String result) {
        List<String> results =
                harness.take(Rig.OUT).stream().map(Map.Entry::getValue).toList();
        assertThat(results).hasSize(METERS).containsOnly(result);
    }

    private static KeyedFlow<Meter, String> events(Pipeline pipeline, Codec<Meter> keys) {
        return pipeline.from(Job.reading("events", keys, Codecs.STRING)).byKey();
    }

    private static Table<Meter, String> tableOf(Pipeline pipeline, Codec<Meter> keys) {
        return pipeline.table(Job.reading("rows", keys, Codecs.STRING));
    }

    private static void join(KeyedFlow<Meter, String> events, Table<Meter, String> table) {
        events.join("joined", table, (event, row) -> event + " " + row.orElse("none"))
                .toRecords(Rig.OUT, (key, result) -> OutputRecord.of(key.toString(), result));
    }
}
