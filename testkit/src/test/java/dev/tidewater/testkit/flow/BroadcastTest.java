package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BroadcastTest {
    private static final BroadcastTable<String, Long> PRICES =
            new BroadcastTable<>("prices", Codecs.STRING, Codecs.LONG);

    @ParameterizedTest
    @EnumSource
    void everyKeySeesEveryRowThatWasWrittenBeforeItsEvent(Disruption disruption) {
        Rig rig = new Rig(disruption, 3, BroadcastTest::pricing);

        rig.send("left", "ann", "tea", 0);
        prices(rig).send("tea", 1L).send("jam", 2L);
        rig.send("left", "bob", "tea", 0).send("left", "cy", "jam", 0);
        rig.harness.atOnce(() -> {
            prices(rig).send("tea", 3L).send("jam", null);
            rig.send("left", "ann", "tea", 0).send("left", "ann", "jam", 0);
        });

        assertThat(rig.results()).containsExactly("ann none", "bob 1", "cy 2", "ann 3", "ann none");
    }

    @ParameterizedTest
    @EnumSource
    void anEventInABacklogSeesNoChangeThatWasSentAfterIt(Disruption disruption) {
        Rig rig = new Rig(disruption, 3, BroadcastTest::pricing);

        rig.harness.atOnce(() -> LongStream.rangeClosed(1, 3).forEach(price -> {
            rig.send("left", "ann", "tea", 0);
            prices(rig).send("tea", price);
        }));

        assertThat(rig.results()).containsExactly("ann none", "ann 1", "ann 2");
    }

    @Test
    void aRecordIsCheckedAgainstAllRowsInTheOrderOfTheirKeysWithNoFurtherStage() {
        Rig rig = new Rig(
                Disruption.MOVE,
                3,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .mapWithRows(PRICES, (_, rows) -> rows.entries().toString())
                        .to(OUT));

        prices(rig).send("c", 3L).send("a", 1L).send("d", 4L).send("b", 2L).send("d", null);

        assertThat(rig.send("left", "ann", "", 0).results()).containsExactly("ann [a=1, b=2, c=3]");
        assertThat(Rig.job(BroadcastTest::pricing).stages()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void whatATimerEmitsSeesTheTableToo(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .window(Windows.tumbling(Duration.ofMillis(100)))
                        .aggregate("w", Aggregate.count())
                        .join(PRICES, _ -> "tea", (window, price) -> "" + window.value() * price.orElse(0L))
                        .to(OUT));
        rig.send("left", "ann", "", 1).send("left", "ann", "", 2);
        prices(rig).send("tea", 5L);

        assertThat(rig.watermark(99).results()).containsExactly("ann 10");
    }

    @Test
    void aRowThatCannotBeReadHoldsOnlyTheEventsThatAskForItAndMakesNoDeadLetter() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING)
                                .deadLetters("bad")
                                .onFailure(OnFailure.DEAD_LETTER))
                        .join(PRICES, item -> item, (_, price) -> "" + price.orElseThrow())
                        .to(OUT));
        prices(rig).send("tea", 1L);
        rig.send("prices", "jam", "not a number", 0);

        assertThat(rig.send("left", "ann", "tea", 0).results()).containsExactly("ann 1");
        assertThatThrownBy(() -> rig.send("left", "ann", "jam", 0))
                .hasMessageContaining("the row at offset 1 of the broadcast table prices cannot be read");
    }

    @Test
    void aKeyThatCannotBeReadDoesNoHarmOnceItIsDeleted() {
        BroadcastTable<Long, String> names = new BroadcastTable<>("names", Codecs.LONG, Codecs.STRING);
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .mapWithRows(names, (_, rows) -> rows.entries().toString())
                        .to(OUT));
        rig.harness.input("names", Codecs.LONG, Codecs.STRING).send(1L, "one");

        rig.send("left", "ann", "", 0).send("names", "no number", "x", 0).send("names", "no number", null, 0);

        assertThat(rig.send("left", "ann", "", 0).results()).containsExactly("ann [1=one]", "ann [1=one]");
    }

    @ParameterizedTest
    @EnumSource
    void aRecordThatTheTableRejectsMovesNoWatermark(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(Rig.topic("left").deadLetters("bad"))
                        .join(
                                PRICES,
                                item -> item,
                                (_, price) -> price.orElseThrow(() -> new BadRecordException("no price")))
                        .byKey(Codecs.LONG)
                        .window(Windows.tumbling(Duration.ofMillis(1_000)))
                        .aggregate("w", Aggregate.count())
                        .map(window -> "" + window.value())
                        .to(OUT));

        rig.harness.atOnce(() -> {
            prices(rig).send("tea", 1L);
            rig.send("left", "bob", "unknown", 5_000).send("left", "cy", "unknown", 500_000);
            IntStream.range(0, 100).forEach(millis -> rig.send("left", "ann", "tea", millis));
            rig.send("left", "dee", "tea", 2_000);
        });

        assertThat(rig.results()).containsExactly("ann 100");
    }

    @Test
    void aTableThatTheStageDoesNotNameIsRefused() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .<String>process("p", (_, _, context, _) -> context.rows(PRICES))
                        .to(OUT));

        assertThatThrownBy(() -> rig.send("left", "ann", "", 0)).hasMessageContaining("readingBroadcast");
    }

    @Test
    void aTableThatIsTooLargeHoldsItsStageAndSaysSo() {
        Rig rig = new Rig(Disruption.NONE, BroadcastTest::pricing);
        String large = "x".repeat(1 << 20);

        assertThatThrownBy(() -> rig.harness.atOnce(() -> {
                    IntStream.range(0, 33).forEach(i -> rig.send("prices", "k" + i, large, 0));
                    rig.send("left", "ann", "tea", 0);
                }))
                .hasMessageContaining("its rows take over 32 MiB");
        assertThat(rig.results()).isEmpty();
    }

    private static void pricing(Pipeline pipeline) {
        pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING))
                .join(
                        PRICES,
                        item -> item,
                        (_, price) -> price.map(String::valueOf).orElse("none"))
                .to(OUT);
    }

    private static Input<String, Long> prices(Rig rig) {
        return rig.harness.input("prices", Codecs.STRING, Codecs.LONG);
    }
}
