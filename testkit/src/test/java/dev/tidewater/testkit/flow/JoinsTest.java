package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class JoinsTest {
    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aTableJoinSeesTheLatestRowAndItsDeletion(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byLetter(pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING)))
                        .join(
                                "j",
                                pipeline.table(Job.reading("right", Codecs.STRING, Codecs.STRING)),
                                JoinsTest::withRow)
                        .to(OUT));

        rig.send("left", "k", "a1", 0).send("right", "a", "old", 0).send("left", "k", "a2", 0);
        rig.send("right", "a", "new", 0).send("left", "k", "a3", 0).send("left", "k", "b1", 0);
        assertThat(rig.hasValue("j", "a", "j.row")).isTrue();
        rig.send("right", "a", null, 0).send("left", "k", "a4", 0);

        assertThat(rig.results()).containsExactly("a a1-none", "a a2-old", "a a3-new", "b b1-none", "a a4-none");
        assertThat(rig.hasValue("j", "a", "j.row")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"NONE, left, 300", "NONE, right, 300", "NONE, neither, 300", "MOVE, neither, 30", "CRASH, left, 30"})
    void aJoinAsOfEventTimeDoesNotDependOnWhichSideIsReadFirst(Disruption disruption, String first, int count) {
        List<Rig.Event> events = Rig.events(2, count, "left", "right").stream()
                .map(event -> event.topic().equals("left")
                        ? event
                        : new Rig.Event(
                                "right",
                                event.letter(),
                                event.value().endsWith("0") ? null : event.value(),
                                event.time()))
                .toList();
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .joinAsOf("j", pipeline.table(topic("right")), JoinsTest::withRow)
                        .to(OUT));

        rig.send(events.stream()
                .sorted(Comparator.comparing(event -> !event.topic().equals(first)))
                .toList());
        assertThat(rig.cells("j", "a", "j.waiting")).isPositive();
        rig.watermark(Rig.END_OF_TIME);

        assertThat(rig.results())
                .containsExactlyInAnyOrderElementsOf(on("left", events).stream()
                        .map(event -> event.letter() + " " + withRow(event.value(), rowAt(event, events)))
                        .toList());
        assertThat(rig.cells("j", "a", "j.waiting") + rig.cells("j", "a", "j.waiting-counts"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"a1, a2", "a2, a1"})
    void aTableInTimeOrderDoesNotDependOnWhichSenderOfAnInstantComesFirst(String first, String second) {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .joinAsOf(
                                "j",
                                byLetter(pipeline.from(topic("right")))
                                        .inTimeOrder()
                                        .asTable(),
                                JoinsTest::withRow)
                        .to(OUT));

        rig.send("right", first, first, 5).send("right", second, second, 5).send("left", "k", "a0", 5);
        rig.watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).containsExactly("a a0-a2");
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, -9, 14, 200",
        "NONE, 0, 0, 300",
        "NONE, 3, 8, 200",
        "NONE, -8, -1, 200",
        "NONE, 0, 1, 200",
        "MOVE, -9, 14, 30",
        "CRASH, -9, 14, 30"
    })
    void anIntervalJoinGivesEachPairOnceAtItsLaterTimeAndLeavesNoState(
            Disruption disruption, long lower, long upper, int count) {
        List<Rig.Event> events = Rig.events(3, count, "left", "right");
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .intervalJoin(
                                "j",
                                byLetter(pipeline.from(topic("right"))),
                                ofMillis(lower),
                                ofMillis(upper),
                                String::concat)
                        .byKey(Codecs.STRING)
                        .process(
                                "stamped",
                                (String _, String pair, Context context, Consumer<String> out) ->
                                        out.accept(pair + " " + context.timestampMillis()))
                        .to(OUT));
        List<String> pairs = new ArrayList<>();
        for (Rig.Event left : on("left", events)) {
            for (Rig.Event right : on("right", events)) {
                long after = right.time() - left.time();
                if (left.letter().equals(right.letter()) && lower <= after && after <= upper) {
                    pairs.add(left.letter() + " " + left.value() + right.value() + " "
                            + Math.max(left.time(), right.time()));
                }
            }
        }

        rig.send(events).watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).isNotEmpty().containsExactlyInAnyOrderElementsOf(pairs);
        for (String side : List.of("j.left", "j.right")) {
            assertThat(rig.cells("j", "a", side)).isZero();
        }
    }

    @Test
    void anIntervalJoinKeepsOnlyTheRecentRecordsOfAKeyThatStaysBusy() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .intervalJoin(
                                "j", pipeline.from(topic("right")).byKey(), ofMillis(0), ofMillis(40), String::concat));

        rig.harness.atOnce(() -> IntStream.range(0, 500).forEach(time -> rig.send("left", "k", "x", time)));
        rig.watermark(499);

        assertThat(rig.cells("j", "k", "j.left")).isBetween(40, 51);
    }

    private static String withRow(String value, Optional<String> row) {
        return value + "-" + row.orElse("none");
    }

    private static Optional<String> rowAt(Rig.Event event, List<Rig.Event> events) {
        return on("right", events).stream()
                .filter(change -> change.key().equals(event.letter()) && change.time() <= event.time())
                .reduce((earlier, later) -> later.time() >= earlier.time() ? later : earlier)
                .map(Rig.Event::value);
    }

    private static List<Rig.Event> on(String topic, List<Rig.Event> events) {
        return events.stream().filter(event -> event.topic().equals(topic)).toList();
    }
}
