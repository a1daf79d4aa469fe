package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.UpdatingWindowedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.Combiner;
import dev.tidewater.engine.time.PartialAggregate;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records that are sent at once share a commit, and are combined. Those that are sent one by one never are. */
class CombiningTest {
    private static final Windows TUMBLING = Windows.tumbling(Duration.ofMillis(100));

    private final AtomicInteger merges = new AtomicInteger();
    private final Aggregate<String, String> joined = Aggregate.<String, String>of(
                    Codecs.STRING, () -> "", CombiningTest::append)
            .merging((earlier, later) -> {
                merges.incrementAndGet();
                return earlier + later;
            });

    @ParameterizedTest
    @EnumSource
    void combinedRecordsGiveTheSameResultsInTheSameOrder(Disruption disruption) {
        for (Windows windows : List.of(TUMBLING, Windows.sliding(Duration.ofMillis(90), Duration.ofMillis(60)))) {
            Consumer<Pipeline> job = pipeline -> window(Rig.byLetter(left(pipeline)), windows, joined);
            List<Rig.Event> events = Rig.events(7, 150, "left");
            Rig combining = new Rig(disruption, job);

            combining.harness.atOnce(() -> combining.send(events));

            assertThat(merges).hasPositiveValue();
            assertThat(combining.watermark(Rig.END_OF_TIME).results())
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(new Rig(Disruption.NONE, job)
                            .send(events)
                            .watermark(Rig.END_OF_TIME)
                            .results());
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWindowWithUpdatesTakesCombinedRecordsAndEachLateOneByItself(Disruption disruption) {
        Rig rig = new Rig(disruption, pipeline -> updates(pipeline, UnaryOperator.identity()));

        rig.harness.atOnce(() -> {
            List.of("a1", "a2", "a3", "a4").forEach(value -> rig.send("left", "k", value, 10));
            rig.send("left", "k", "b", 500);
            List.of("a5", "a6", "a7").forEach(value -> rig.send("left", "k", value, 10));
        });

        assertThat(merges).hasPositiveValue();
        assertThat(rig.results())
                .containsExactly(
                        "a CLOSED a1a2a3a4",
                        "a CORRECTION a1a2a3a4a5",
                        "a CORRECTION a1a2a3a4a5a6",
                        "a CORRECTION a1a2a3a4a5a6a7");
    }

    @Test
    void combinedRecordsGiveAnEarlyResultButAResultForEachRecordKeepsThemApart() {
        Rig timed = new Rig(Disruption.NONE, pipeline -> updates(pipeline, it -> it.earlyEvery(Duration.ofSeconds(1))));
        Rig each = new Rig(Disruption.NONE, pipeline -> updates(pipeline, UpdatingWindowedFlow::earlyOnEachRecord));

        each.harness.atOnce(() -> List.of("a1", "a2", "a3").forEach(value -> each.send("left", "k", value, 10)));
        assertThat(merges).hasValue(0);
        timed.harness.atOnce(() -> List.of("a1", "a2", "a3").forEach(value -> timed.send("left", "k", value, 10)));
        timed.harness.advance(Duration.ofSeconds(1));

        assertThat(merges).hasValue(1);
        assertThat(timed.results()).containsExactly("a EARLY a1a2a3");
        assertThat(each.results()).containsExactly("a EARLY a1", "a EARLY a1a2", "a EARLY a1a2a3");
    }

    @ParameterizedTest
    @EnumSource
    void aRunningAggregateLeavesResultsOutOnlyIfAskedAndItsChainKeepsItsTimeToLive(Disruption disruption) {
        Rig rig = new Rig(disruption, pipeline -> {
            KeyedFlow<String, String> letters = Rig.byLetter(left(pipeline));
            letters.aggregate("each", joined).map(total -> "each " + total).to(Rig.OUT);
            letters.combined()
                    .aggregate("some", joined)
                    .chained()
                    .deduplicate("d", total -> total, Codecs.STRING, Ttl.inEventTime(Duration.ofSeconds(1)))
                    .map(total -> "some " + total)
                    .to(Rig.OUT);
        });

        rig.harness.atOnce(() -> List.of("a1", "a2", "a3").forEach(value -> rig.send("left", "k", value, 10)));

        assertThat(rig.results())
                .containsExactlyInAnyOrder("a each a1", "a each a1a2", "a each a1a2a3", "a some a1", "a some a1a2a3");
        assertThat(rig.cells("some", "a", "d.seen-ids.ttl")).isEqualTo(2);
    }

    @Test
    void aRunningAggregateIsCombinedOnlyIfItCanMergeAndLosesNoRecords() {
        assertThatThrownBy(() -> Rig.job(pipeline -> Rig.byLetter(left(pipeline))
                        .combined()
                        .aggregate("t", Aggregate.of(Codecs.STRING, () -> "", String::concat))))
                .hasMessageContaining("its aggregate needs merging(...)");
        assertThatThrownBy(() -> Rig.job(pipeline -> Rig.byLetter(left(pipeline))
                        .combined()
                        .aggregate("t", joined)
                        .inStage(stage -> stage.deadLetters("bad").onFailure(OnFailure.DEAD_LETTER))))
                .hasMessageContaining("one dead letter could stand for many records");
    }

    @Test
    void aRecordThatTheAggregateRefusesIsTheOnlyDeadLetter() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> window(Rig.byLetter(left(pipeline)), TUMBLING, joined));

        rig.harness.atOnce(() -> List.of("a1", "a2", "a!", "a3").forEach(value -> rig.send("left", "k", value, 10)));

        assertThat(rig.watermark(99).results()).containsExactly("a 0=a1a2a3");
        assertThat(rig.harness.take("bad", Codecs.STRING, Codecs.STRING))
                .extracting(letter -> letter.getValue())
                .containsExactly("a!");
    }

    @Test
    void recordsFromTimersInThePastAreStillLateBesideOnesThatAreOnTime() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline ->
                        window(Rig.byLetter(left(pipeline).byKey().process("alarms", new Alarms())), TUMBLING, joined));
        rig.send("left", "k", "a25", 40)
                .send("left", "k", "a50", 40)
                .send("left", "k", "a51", 40)
                .send("left", "k", "a52", 40)
                .watermark(30);

        rig.harness.atOnce(() -> {
            List.of("a10", "a11", "a12").forEach(value -> rig.send("left", "k", value, 45));
            rig.watermark(99);
        });

        assertThat(rig.results()).containsExactly("a 0=a25a50a51a52");
        assertThat(rig.harness.takeRejects("bad")).hasSize(3);
        assertThat(merges).hasValue(1);
    }

    @Test
    void recordsInTimeOrderAreNotCombined() {
        Rig rig = new Rig(
                Disruption.NONE, pipeline -> window(Rig.byLetter(left(pipeline)).inTimeOrder(), TUMBLING, joined));

        rig.harness.atOnce(() -> List.of(4, 3, 2, 1).forEach(time -> rig.send("left", "k", "a" + time, time)));

        assertThat(rig.watermark(99).results()).containsExactly("a 0=a1a2a3a4");
    }

    @Test
    void aPartialAggregateOfOtherWindowsIsDroppedOnlyIfTheirStateIsAbandoned() {
        PartialAggregate partial = partialOf(
                stageOf(Windows.tumbling(Duration.ofMillis(7)), joined).combiner());
        Stage<String, String> reader = stageOf(TUMBLING, joined);

        assertThatThrownBy(() -> partial.mergeInto(reader, "a", null, state -> false))
                .hasMessageContaining("--abandon-state w.windows-7-7");
        assertThatCode(() -> partial.mergeInto(reader, "a", null, "w.windows-7-7"::equals))
                .doesNotThrowAnyException();
    }

    @Test
    void aPartialAggregateInAnUnknownFormatIsNotRead() {
        PartialAggregate partial =
                partialOf(stageOf(TUMBLING, Aggregate.count()).combiner());

        assertThatThrownBy(() -> partial.mergeInto(stageOf(TUMBLING, joined), "a", null, state -> false))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("a codec that reads that");
    }

    private void updates(Pipeline pipeline, UnaryOperator<UpdatingWindowedFlow<String, String>> early) {
        early.apply(Rig.byLetter(pipeline.from(Rig.topic("left", 1_000)))
                        .window(TUMBLING)
                        .withUpdates())
                .aggregate("w", joined)
                .map(update -> update.kind() + " " + update.value())
                .to(Rig.OUT);
    }

    private static <A> PartialAggregate partialOf(Combiner<String, A> sender) {
        return new PartialAggregate(sender.stateName(), sender.encode(sender.add(null, "a")));
    }

    @SuppressWarnings("unchecked")
    private static Stage<String, String> stageOf(Windows windows, Aggregate<String, ?> aggregate) {
        return (Stage<String, String>) Rig.job(pipeline -> window(Rig.byLetter(left(pipeline)), windows, aggregate))
                .stages()
                .get(1);
    }

    private static Flow<String, String> left(Pipeline pipeline) {
        return pipeline.from(Rig.topic("left")).filter(value -> !value.equals("~"));
    }

    private static void window(KeyedFlow<String, String> flow, Windows windows, Aggregate<String, ?> aggregate) {
        flow.window(windows)
                .aggregate("w", aggregate)
                .inStage(stage -> stage.deadLetters("bad"))
                .map(window -> window.startMillis() + "=" + window.value())
                .to(Rig.OUT);
    }

    private static String append(String soFar, String value) {
        if (value.endsWith("!")) {
            throw new BadRecordException("no shouting");
        }
        return soFar + value;
    }
}
