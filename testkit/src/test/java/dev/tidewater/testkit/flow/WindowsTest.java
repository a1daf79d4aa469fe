package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class WindowsTest {
    /** Collects values in sorted order, so that any that is lost, doubled or misplaced shows. */
    private static final Aggregate<String, String> VALUES = Aggregate.of(Codecs.STRING, () -> "", WindowsTest::union);

    private static final Aggregate<String, String> MERGING = VALUES.merging(WindowsTest::union);

    /** Each has the name of the state that it is stored in, which must never change. */
    enum Shape {
        TUMBLING(Windows.tumbling(ofMillis(10)), VALUES, "w.windows-10-10"),
        SLIDING(Windows.sliding(ofMillis(15), ofMillis(6)), VALUES, "w.windows-15-6"),
        PANES(Windows.sliding(ofMillis(20), ofMillis(5)), MERGING, "w.panes-20-5"),
        UNEVEN_PANES(Windows.sliding(ofMillis(15), ofMillis(6)).offsetBy(ofMillis(-2)), MERGING, "w.panes-15-6--2"),
        SESSIONS(Windows.session(ofMillis(6)), MERGING, "w.sessions-6");

        final Windows windows;
        final Aggregate<String, String> aggregate;
        final String state;

        Shape(Windows windows, Aggregate<String, String> aggregate, String state) {
            this.windows = windows;
            this.aggregate = aggregate;
            this.state = state;
        }

        void over(KeyedFlow<String, String> flow) {
            flow.window(windows)
                    .aggregate("w", aggregate)
                    .map(window -> window.startMillis() + " " + window.endMillis() + " " + window.value())
                    .to(OUT);
        }
    }

    static Stream<Arguments> shapesAndDisruptions() {
        return Stream.of(Shape.values())
                .flatMap(shape -> Stream.of(Disruption.values()).map(disruption -> Arguments.of(shape, disruption)));
    }

    @ParameterizedTest
    @MethodSource("shapesAndDisruptions")
    void resultsBehindARekeyAreThoseOfTheDefinitionAndLeaveNoState(Shape shape, Disruption disruption) {
        List<Rig.Event> events = Rig.events(shape.ordinal(), disruption == Disruption.NONE ? 400 : 30, "left");
        Rig rig = new Rig(disruption, 3, pipeline -> shape.over(byLetter(pipeline.from(topic("left")))));

        rig.send(events);
        assertThat(rig.cells("w", events.getLast().letter(), shape.state)).isPositive();
        rig.watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected(shape.windows, events));
        assertThat(rig.cells("w", "a", shape.state) + rig.cells("w", "b", shape.state))
                .isZero();
    }

    @Test
    void aWindowClosesAtItsLastMillisecondAndALateEventGoesToItsTopic() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> Shape.TUMBLING.over(pipeline.from(topic("left")).byKey()));

        assertThat(rig.send("left", "k", "x", -20)
                        .watermark(-12)
                        .send("left", "k", "y", -11)
                        .results())
                .isEmpty();
        assertThat(rig.watermark(-11).results()).containsExactly("k -20 -10 x,y");
        assertThat(rig.send("left", "k", "z", -11).watermark(100).results()).isEmpty();
        assertThat(rig.harness.take("late", Codecs.STRING, Codecs.STRING)).containsExactly(Map.entry("k", "z"));
    }

    @Test
    void aRecordBetweenTwoSessionsJoinsThemButOneAWholeGapAwayDoesNot() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> Shape.SESSIONS.over(pipeline.from(topic("left")).byKey()));

        rig.send("left", "k", "a", 3)
                .send("left", "k", "c", 13)
                .send("left", "k", "d", 19)
                .send("left", "k", "b", 8);

        assertThat(rig.watermark(100).results()).containsExactly("k 3 19 a,b,c", "k 19 25 d");
    }

    @ParameterizedTest
    @EnumSource(names = {"TUMBLING", "PANES", "SESSIONS"})
    void aRecordWritesOneCellAndSeldomSetsATimer(Shape shape) {
        Meter meter = new Meter();

        meter.run(
                Rig.job(pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .window(shape.windows)
                        .aggregate("w", Aggregate.count())),
                1000,
                "x");

        assertThat(meter.mapWrites).isBetween(1000, 1040);
        assertThat(meter.timersSet).isBetween(10, 80);
    }

    private static String union(String one, String other) {
        return Stream.of((one + "," + other).split(","))
                .filter(value -> !value.isEmpty())
                .sorted()
                .collect(Collectors.joining(","));
    }

    /** Tries every millisecond as the start of a window. */
    private static List<String> expected(Windows windows, List<Rig.Event> events) {
        List<String> results = new ArrayList<>();
        events.stream().collect(Collectors.groupingBy(Rig.Event::letter)).forEach((key, own) -> {
            TreeMap<Long, String> byTime = new TreeMap<>();
            own.forEach(event -> byTime.merge(event.time(), event.value(), WindowsTest::union));
            for (long start = 0; start <= byTime.lastKey(); start++) {
                long end = endOfWindowAt(start, windows, byTime);
                if (!byTime.subMap(start, end).isEmpty()) {
                    String values = byTime.subMap(start, end).values().stream().reduce("", WindowsTest::union);
                    results.add(key + " " + start + " " + end + " " + values);
                }
            }
        });
        return results;
    }

    /** The start itself, if no window starts there. */
    private static long endOfWindowAt(long start, Windows windows, TreeMap<Long, String> byTime) {
        if (windows instanceof Windows.Fixed(Duration size, Duration slide, Duration offset)) {
            return (start - offset.toMillis()) % slide.toMillis() == 0 ? start + size.toMillis() : start;
        }
        long gap = ((Windows.Session) windows).gap().toMillis();
        if (!byTime.containsKey(start) || !byTime.subMap(start - gap + 1, start).isEmpty()) {
            return start;
        }
        long end = start + gap;
        while (byTime.lowerKey(end) + gap > end) {
            end = byTime.lowerKey(end) + gap;
        }
        return end;
    }
}
