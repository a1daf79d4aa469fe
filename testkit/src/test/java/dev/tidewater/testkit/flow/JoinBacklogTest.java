package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Reject;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which row an event sees when a join finds both its inputs waiting, as it does after an outage. */
class JoinBacklogTest {
    private static final long NOW = 1_800_000_000_000L;

    @ParameterizedTest
    @EnumSource
    void eachEventOfABacklogSeesTheRowOfItsTime(Disruption disruption) {
        Rig rig = running(disruption);
        rig.harness.atOnce(() -> {
            rig.send("right", "ann", "basic", 10)
                    .send("right", "ann", "gold", 30)
                    .send("right", "ann", null, 50);
            IntStream.of(5, 10, 29, 30, 60).forEach(time -> rig.send("left", "ann", "at" + time, time));
        });
        assertThat(rig.results())
                .containsExactly("ann at5 none", "ann at10 basic", "ann at29 basic", "ann at30 gold", "ann at60 none");
        assertNothingIsKept(rig);
    }

    @ParameterizedTest
    @EnumSource
    void aJoinThatKeepsUpGoesByArrivalWhateverTheTimestamps(Disruption disruption) {
        Rig rig = running(disruption);
        rig.harness.advanceTo(NOW);
        rig.send("left", "ann", "first", NOW).send("right", "ann", "basic", NOW).send("left", "ann", "old", 1);
        rig.send("right", "ann", "ahead", Long.MAX_VALUE).send("left", "ann", "prompt", NOW);
        assertThat(rig.results()).containsExactly("ann first none", "ann old basic", "ann prompt ahead");
    }

    @ParameterizedTest
    @EnumSource
    void anEventOfTheFirstBacklogSeesNoRowThatWasSentAndStampedAfterIt(Disruption disruption) {
        Rig rig = new Rig(disruption, JoinBacklogTest::enrich);
        rig.harness.atOnce(() -> rig.send("left", "ann", "old", 1).send("right", "ann", "basic", 900));
        assertThat(rig.results()).containsExactly("ann old none");
    }

    @ParameterizedTest
    @EnumSource
    void anEventOfTheFirstBacklogSeesTheRowOfItsTime(Disruption disruption) {
        for (long start : List.of(0L, NOW)) {
            Rig rig = new Rig(disruption, JoinBacklogTest::enrich);

            rig.harness.atOnce(() -> rig.send("right", "ann", "basic", start)
                    .send("left", "ann", "use", start + 2_000)
                    .send("right", "ann", "gold", start + 4_000));

            assertThat(rig.results()).containsExactly("ann use basic");
        }
    }

    @Test
    void eachSideOfAKeyKeepsItsOrderIfItsTimestampsDoNot() {
        Rig rig = running(Disruption.NONE);
        rig.harness.atOnce(() -> {
            rig.send("right", "ann", "a", 10).send("right", "ann", "b", 90).send("right", "ann", "c", 30);
            IntStream.of(95, 20, 40, 5).forEach(time -> rig.send("left", "ann", "at" + time, time));
        });
        assertThat(rig.results()).containsExactly("ann at95 c", "ann at20 a", "ann at40 c", "ann at5 none");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, Long.MAX_VALUE})
    void aWildOrMissingTimestampHoldsNothingUpAndAffectsNoOtherKey(long wild) {
        Rig rig = running(Disruption.NONE);
        rig.harness.atOnce(() -> {
            rig.send("right", "ann", "row", wild)
                    .send("right", "bob", "basic", 10)
                    .send("right", "bob", "gold", 30);
            rig.send("left", "ann", "use", wild).send("left", "bob", "use", 20);
        });
        assertThat(rig.results()).containsExactlyInAnyOrder("ann use row", "bob use basic");
        assertNothingIsKept(rig);
    }

    @Test
    void aHotKeyMayHaveFarMoreVersionsAndEventsThanOneCallCanHandle() {
        int count = 20_000;
        String padding = " ".repeat(1_000);
        Rig rig = running(Disruption.NONE);
        rig.harness.atOnce(() -> IntStream.range(0, count)
                .forEach(i -> rig.send("right", "ann", i + padding, 2L * i).send("left", "ann", "use", 2L * i + 1)));
        assertThat(rig.results())
                .isEqualTo(
                        IntStream.range(0, count).mapToObj(i -> "ann use " + i).toList());
    }

    @ParameterizedTest
    @EnumSource
    void sidesBehindOtherStagesAndOtherJoinsGoByTheirSources(Disruption disruption) {
        Rig rig = new Rig(disruption, 3, pipeline -> {
            Table<String, String> plans = detour("a", pipeline.from(plain("right")))
                    .join("with-price", pipeline.table(plain("prices")), JoinBacklogTest::withRow)
                    .byKey(Codecs.STRING)
                    .asTable();
            detour("b", pipeline.from(plain("left")))
                    .join("with-plan", plans, JoinBacklogTest::withRow)
                    .byKey(Codecs.STRING)
                    .join("with-tax", pipeline.table(plain("taxes")), JoinBacklogTest::withRow)
                    .to(OUT);
        });
        rig.send("right", "~", "", 0).send("left", "~", "", 0);
        rig.harness.atOnce(() -> {
            rig.send("prices", "ann", "cheap", 10).send("prices", "ann", "dear", 40);
            rig.send("right", "ann", "basic", 20).send("right", "ann", "gold", 50);
            rig.send("taxes", "ann", "low", 25).send("taxes", "ann", "high", 45);
            IntStream.of(15, 30, 47, 60).forEach(time -> rig.send("left", "ann", "at" + time, time));
        });
        assertThat(rig.results())
                .containsExactly(
                        "ann at15 none none",
                        "ann at30 basic cheap low",
                        "ann at47 basic cheap high",
                        "ann at60 gold dear high");
    }

    @ParameterizedTest
    @EnumSource
    void aHeldEventThatIsRejectedIsTheSameDeadLetterAsAnyOther(Disruption disruption) {
        Rig rig = new Rig(disruption, pipeline -> {
            Flow<String, String> joined = pipeline.from(plain("left"))
                    .byKey()
                    .join("j", detour("slow", pipeline.from(plain("right"))).asTable(), JoinBacklogTest::withRow)
                    .inStage(stage -> stage.deadLetters("bad"));
            joined.to(OUT);
            joined.map(JoinBacklogTest::requireSound);
        });
        rig.send("left", "ann", "bad", 20);
        rig.harness.atOnce(() -> rig.send("right", "ann", "row", 10)
                .send("left", "ann", "bad", 20)
                .send("left", "ann", "good", 21));
        assertThat(rig.results()).containsExactly("ann good row");
        List<Reject> letters = rig.harness.takeRejects("bad");
        assertThat(letters).extracting(Reject::reason).containsExactly("unsound", "unsound");
        assertThat(letters.get(1).value()).isEqualTo(letters.get(0).value());
        assertNothingIsKept(rig);
    }

    @ParameterizedTest
    @EnumSource
    void aHeldEventIsNotLateInALaterWindow(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .join(
                                "j",
                                detour("slow", pipeline.from(Rig.topic("right")))
                                        .asTable(),
                                (_, row) -> row.orElse("~"))
                        .keyBy(row -> row, Codecs.STRING, Codecs.STRING)
                        .window(Windows.tumbling(Duration.ofMillis(100)))
                        .aggregate("count", Aggregate.count())
                        .map(window -> "" + window.value())
                        .to(OUT));
        rig.send("left", "~", "", 0);
        rig.harness.atOnce(() -> rig.send("right", "ann", "basic", 10)
                .send("left", "ann", "use", 20)
                .watermark(500));
        assertThat(rig.results()).containsExactly("basic 1");
    }

    @Test
    void aFlowThatIsJoinedWithItselfSeesItsKeysPreviousRecord() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            KeyedFlow<String, String> readings = pipeline.from(plain("left")).byKey();
            readings.join("j", readings.asTable(), JoinBacklogTest::withRow).to(OUT);
        });
        rig.harness.atOnce(() ->
                rig.send("left", "ann", "a", 5).send("left", "ann", "b", 5).send("left", "ann", "c", 6));
        assertThat(rig.results()).containsExactly("ann a none", "ann b a", "ann c b");
    }

    /** A job that has loaded its table, which was empty. */
    private static Rig running(Disruption disruption) {
        return new Rig(disruption, JoinBacklogTest::enrich).send("left", "~", "", 0);
    }

    private static void enrich(Pipeline pipeline) {
        pipeline.from(plain("left"))
                .byKey()
                .join("j", pipeline.table(plain("right")), JoinBacklogTest::withRow)
                .to(OUT);
    }

    private static KeyedFlow<String, String> detour(String name, Flow<String, String> flow) {
        return flow.byKey()
                .reduce(name + "-1", (_, newer) -> newer)
                .byKey()
                .reduce(name + "-2", (_, newer) -> newer)
                .byKey();
    }

    /** A replaced row is kept for three minutes. */
    private static void assertNothingIsKept(Rig rig) {
        rig.harness.advance(Duration.ofMinutes(4));
        assertThat(rig.hasValue("j", "ann", "\1join")).isFalse();
    }

    private static String requireSound(String result) {
        if (result.startsWith("bad")) {
            throw new BadRecordException("unsound");
        }
        return result;
    }

    private static String withRow(String value, Optional<String> row) {
        return value + " " + row.orElse("none").strip();
    }

    private static Stage.Builder<String, String> plain(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING);
    }
}
