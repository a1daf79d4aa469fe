package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A value is a letter and a score. */
class TopNTest {
    record Total(String customer, long endMillis, long sum) {}

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void theNextBestTakesThePlaceOfARowThatFallsAndAChangeBelowGivesNothing(Disruption disruption) {
        Rig rig = topTwo(disruption);

        List.of("a5", "b7", "c3", "d3", "b-1", "b2", "d9").forEach(value -> rig.send("left", "k", value, 0));

        assertThat(rig.results()).containsExactly("k [a5]", "k [b7, a5]", "k [a5, c3]", "k [d9, a5]");
    }

    @Test
    void scoresMayBeTheLowestAndTheHighestLongs() {
        Rig rig = topTwo(Disruption.NONE);

        rig.send("left", "k", "a" + Long.MIN_VALUE, 0)
                .send("left", "k", "b" + Long.MAX_VALUE, 0)
                .send("left", "k", "c0", 0);

        assertThat(rig.results()).endsWith("k [b" + Long.MAX_VALUE + ", c0]");
    }

    @ParameterizedTest
    @CsvSource({"NONE, 400", "MOVE, 30", "CRASH, 30"})
    void aTablesRowsMayFallGoToAnotherGroupAndBeDeleted(Disruption disruption, int count) {
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> pipeline.table(Job.reading("left", Codecs.STRING, Codecs.STRING))
                        .topN(
                                "top",
                                3,
                                row -> row.startsWith("c") ? null : letterOf(row),
                                Codecs.STRING,
                                TopNTest::scoreOf)
                        .map(Object::toString)
                        .to(OUT));
        Random random = new Random(count);
        Map<String, String> rows = new TreeMap<>();
        Map<String, String> shown = new HashMap<>(Map.of("a", "[]", "b", "[]"));
        for (int i = 0; i < count; i++) {
            String key = "k" + random.nextInt(12);
            String row = random.nextInt(4) == 0 ? null : (char) ('a' + random.nextInt(3)) + "" + random.nextInt(-3, 4);
            rows.compute(key, (_, _) -> row);
            rig.send("left", key, row, 0).harness.take(OUT).forEach(top -> shown.put(top.getKey(), top.getValue()));

            shown.forEach((group, top) -> assertThat(top)
                    .isEqualTo(rows.entrySet().stream()
                            .filter(it -> it.getValue().startsWith(group))
                            .sorted(Comparator.comparingLong(it -> -scoreOf(it.getValue())))
                            .limit(3)
                            .toList()
                            .toString()));
        }
        List.copyOf(rows.keySet()).forEach(key -> rig.send("left", key, null, 0));
        assertThat(rig.cells("top", "a", "top.ranked") + rig.cells("top", "a", "top.places"))
                .isZero();
        assertThat(rig.hasValue("top", "a", "top.last-shown")).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void theRankingOfAWindowTakesItsCorrectionsAndIsDeletedWithIt(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left", 500))
                        .byKey()
                        .window(Windows.tumbling(ofMillis(100)))
                        .withUpdates()
                        .aggregate("sums", Aggregate.sum(TopNTest::scoreOf))
                        .map(update -> new Total(update.key(), update.endMillis(), update.value()))
                        .filter(total -> !total.customer().startsWith("~"))
                        .keyBy(Total::endMillis, Codecs.LONG, Codecs.record(Total.class))
                        .topN("top", 1, Total::customer, Codecs.STRING, Total::sum, end -> end)
                        .map(top -> top.getFirst().customer())
                        .to(OUT, _ -> "day"));

        rig.send("left", "ann", "x9", 10).send("left", "bob", "x5", 20).send("left", "~", "x0", 618);
        assertThat(rig.results()).endsWith("day ann");
        rig.send("left", "ann", "x-6", 99);
        assertThat(rig.results()).containsExactly("day bob");
        rig.send("left", "~", "x0", 620);

        assertThat(rig.harness.<Boolean>state(
                        "top",
                        100L,
                        state -> state.state(new MapSpec<>("top.ranked", Codecs.BYTES, Codecs.BYTES))
                                .entries()
                                .isEmpty()))
                .isTrue();
    }

    @Test
    void aRecordForAKeyThatHasEndedIsBad() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left").deadLetters("dead"))
                        .byKey()
                        .topN("top", 1, TopNTest::letterOf, Codecs.STRING, TopNTest::scoreOf, _ -> 100)
                        .map(Object::toString)
                        .to(OUT));

        rig.send("left", "k", "a1", 110).send("left", "k", "a2", 500).send("left", "k", "b0", 500);

        assertThat(rig.harness.takeRejects("dead")).last().asString().contains("its time 500 is not before 100");
    }

    @Test
    void anErasureDeletesTheRanking() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .filter(value -> !value.equals("~"))
                        .byKey()
                        .erasedBy(pipeline.table(topic("right")))
                        .topN("top", 2, TopNTest::letterOf, Codecs.STRING, TopNTest::scoreOf)
                        .map(Object::toString)
                        .to(OUT));

        rig.send("left", "k", "a5", 10)
                .send("right", "k", null, 11)
                .send("left", "k", "b1", 12)
                .watermark(50);

        assertThat(rig.results()).containsExactly("k [a5]", "k [b1]");
    }

    @Test
    void theNumberOfRowsIsBounded() {
        assertThatThrownBy(() -> Rig.job(pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .topN("top", 0, TopNTest::letterOf, Codecs.STRING, TopNTest::scoreOf)))
                .hasMessageContaining("n must be from 1 to 1000, not 0");
    }

    private static Rig topTwo(Disruption disruption) {
        return new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .topN("top", 2, TopNTest::letterOf, Codecs.STRING, TopNTest::scoreOf)
                        .map(Object::toString)
                        .to(OUT));
    }

    private static String letterOf(String value) {
        return value.substring(0, 1);
    }

    private static long scoreOf(String value) {
        return Long.parseLong(value.substring(1));
    }
}
