package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One key has more records of one timestamp than one call may write and emit. */
class LargeInstantsTest {
    private static final String KILOBYTE = "x".repeat(1000);

    @ParameterizedTest
    @CsvSource({"NONE, 10000, 1000", "CRASH, 1200, 10", "MOVE, 1200, 10", "NONE, 12, 900000"})
    void theyComeInTheOrderOfTheirBytesAndBeforeTheInstantsTimers(Disruption disruption, int count, int padding) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .inTimeOrder()
                        .process("p", new Echo())
                        .to(OUT));
        List<String> values = new ArrayList<>(List.of("1", "1\0", "1\0\0", "1\1"));
        IntStream.range(0, count).forEach(i -> values.add(i / 2 + "x".repeat(padding)));
        Collections.shuffle(values, new Random(1));

        rig.harness.atOnce(() -> values.forEach(value -> rig.send("left", "k", value, 5)));
        rig.watermark(100);

        List<String> expected = new ArrayList<>(
                values.stream().sorted().map(value -> "k " + value).toList());
        expected.add("k timer");
        assertThat(rig.results().equals(expected)).as("all results, in order").isTrue();
        for (String state : List.of("p.waiting", "p.waiting-counts", "p.waiting-sorted")) {
            assertThat(rig.cells("left", "k", state)).isZero();
        }
    }

    @Test
    void aJoinAsOfGivesThemAllTheInstantsLastRow() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .joinAsOf("j", pipeline.table(topic("right")), (order, row) -> order + row.orElse(""))
                        .to(OUT));

        rig.harness.atOnce(() -> IntStream.range(0, 10_000).forEach(_ -> rig.send("left", "k", KILOBYTE, 5)));
        rig.send("right", "k", "z", 5).send("right", "k", "last", 5).watermark(100);

        assertThat(rig.results()).hasSize(10_000).allMatch(result -> result.endsWith("last"));
    }

    @ParameterizedTest
    @CsvSource({"10000, 5, 1, 5", "10000, 5, 1, 6", "1, 5, 10000, 5", "1, 6, 10000, 5", "130, 5, 130, 5"})
    void anIntervalJoinMakesEachOfTheirPairsOnce(int lefts, long leftTime, int rights, long rightTime) {
        Rig rig = new Rig(Disruption.NONE, LargeInstantsTest::intervalJoin);

        rig.harness.atOnce(() -> {
            IntStream.range(0, lefts).forEach(i -> rig.send("left", "k", i + KILOBYTE, leftTime));
            IntStream.range(0, rights).forEach(i -> rig.send("right", "k", "-" + i, rightTime));
        });
        rig.watermark(100);

        List<String> results = rig.results();
        assertThat(results.size())
                .isEqualTo(lefts * rights)
                .isEqualTo(Set.copyOf(results).size());
        for (String state : List.of("left", "left-others", "left-progress", "right-others", "right-progress")) {
            assertThat(rig.cells("j", "k", "j." + state)).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"NONE", "CRASH", "MOVE"})
    void aJoinAsOfMayMakeALargeResultOfEachSmallRecord(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .joinAsOf("j", pipeline.table(topic("right")), (order, row) -> order + row.orElse(""))
                        .to(OUT));

        rig.send("right", "k", KILOBYTE.repeat(20), 4);
        rig.harness.atOnce(() -> IntStream.range(0, 500).forEach(i -> rig.send("left", "k", i + " ", 5)));
        rig.watermark(100);

        assertThat(rig.results().stream().map(result -> result.split(" ")[1]))
                .containsExactlyElementsOf(
                        IntStream.range(0, 500).mapToObj(String::valueOf).toList());
    }

    @Test
    void soMayAnIntervalJoinOfEachSmallPair() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .intervalJoin(
                                "j",
                                pipeline.from(topic("right")).byKey(),
                                ofMillis(-5),
                                ofMillis(5),
                                (left, right) -> left + right + KILOBYTE.repeat(20))
                        .to(OUT));

        rig.harness.atOnce(() -> IntStream.range(0, 500).forEach(i -> rig.send("left", "k", i + " ", 5)));
        rig.send("right", "k", "r", 6).watermark(100);

        List<String> results = rig.results();
        assertThat(results.size()).isEqualTo(500).isEqualTo(Set.copyOf(results).size());
    }

    @Test
    void eachSmallRecordMayRewriteALargeAggregate() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .inTimeOrder()
                        .reduce("r", (sum, value) -> sum + value)
                        .map(sum -> String.valueOf(sum.length()))
                        .to(OUT));

        rig.send("left", "k", KILOBYTE.repeat(20), 4);
        rig.harness.atOnce(() -> IntStream.range(0, 500).forEach(_ -> rig.send("left", "k", "y", 5)));
        rig.watermark(100);

        assertThat(rig.results())
                .containsExactlyElementsOf(IntStream.rangeClosed(20_000, 20_500)
                        .mapToObj(length -> "k " + length)
                        .toList());
    }

    private static void intervalJoin(Pipeline pipeline) {
        pipeline.from(topic("left"))
                .byKey()
                .intervalJoin("j", pipeline.from(topic("right")).byKey(), ofMillis(-5), ofMillis(5), String::concat)
                .to(OUT);
    }

    private static final class Echo implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers().set(Timer.inEventTime(context.timestampMillis()));
            out.accept(value);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("timer");
        }
    }
}
