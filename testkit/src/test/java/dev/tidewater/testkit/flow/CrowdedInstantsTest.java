package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Random input whose instants take several calls, against a batch computation. */
class CrowdedInstantsTest {
    @ParameterizedTest
    @CsvSource({
        "NONE, -4, 4",
        "NONE, 0, 0",
        "NONE, 0, 8",
        "NONE, -8, 0",
        "NONE, 4, 12",
        "NONE, -12, -4",
        "MOVE, -4, 8",
        "CRASH, -8, 4"
    })
    void anIntervalJoinMakesEachPairOnce(Disruption disruption, long lower, long upper) {
        List<Rig.Event> events = events(lower * 100 + upper, 240);
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .intervalJoin(
                                "j",
                                pipeline.from(topic("right")).byKey(),
                                ofMillis(lower),
                                ofMillis(upper),
                                (left, right) -> idOf(left) + " " + idOf(right))
                        .to(OUT));
        List<String> pairs = new ArrayList<>();
        for (Rig.Event left : on("left", events)) {
            for (Rig.Event right : on("right", events)) {
                long after = right.time() - left.time();
                if (lower <= after && after <= upper) {
                    pairs.add("k " + idOf(left.value()) + " " + idOf(right.value()));
                }
            }
        }

        run(rig, events);

        assertThat(rig.results().stream().sorted().toList())
                .isNotEmpty()
                .isEqualTo(pairs.stream().sorted().toList());
        for (String state :
                List.of("left", "left-others", "left-progress", "right", "right-others", "waiting-sorted")) {
            assertThat(rig.cells("j", "k", "j." + state)).as(state).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aJoinAsOfSeesTheLastChangeUpToEachRecordsTime(Disruption disruption) {
        List<Rig.Event> events = events(1, 400);
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .joinAsOf(
                                "j",
                                pipeline.table(topic("right")),
                                (left, row) -> idOf(left) + " " + idOf(row.orElse("none.")))
                        .to(OUT));

        run(rig, events);

        assertThat(rig.results())
                .isEqualTo(on("left", events).stream()
                        .sorted(Comparator.comparing(Rig.Event::time))
                        .map(left -> "k " + idOf(left.value()) + " "
                                + on("right", events).stream()
                                        .filter(change -> change.time() <= left.time())
                                        .reduce((earlier, later) -> later.time() >= earlier.time() ? later : earlier)
                                        .map(change -> idOf(change.value()))
                                        .orElse("none"))
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void recordsComeByTimeAndThenByTheirBytes(Disruption disruption) {
        List<Rig.Event> events = on("left", events(2, 800));
        Rig rig = new Rig(
                disruption,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .inTimeOrder()
                        .process(
                                "p",
                                (String _, String value, Context _, Consumer<String> out) -> out.accept(idOf(value)))
                        .to(OUT));

        run(rig, events);

        assertThat(rig.results())
                .isEqualTo(events.stream()
                        .sorted(Comparator.comparing(Rig.Event::time).thenComparing(Rig.Event::value))
                        .map(event -> "k " + idOf(event.value()))
                        .toList());
    }

    @Test
    void twoRecordsOfOneInstantMayEachBeOverHalfOfWhatACallMayWrite() {
        String large = "\0".repeat(4_500_000);
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .map(value -> value.equals("~") ? value : value + large)
                        .byKey(Codecs.STRING)
                        .inTimeOrder()
                        .aggregate(
                                "last",
                                Aggregate.of(
                                        Codecs.STRING, () -> "", (String _, String value) -> value.replace("\0", "")))
                        .to(OUT));

        rig.send("left", "k", "b", 5)
                .send("left", "k", "c", 5)
                .send("left", "k", "a", 5)
                .watermark(100);

        assertThat(rig.results()).containsExactly("k a", "k b", "k c");
    }

    /** All of one key, in a few instants, none late, and with sizes that end a call's portion at any place. */
    private static List<Rig.Event> events(long seed, int count) {
        Random random = new Random(seed);
        return IntStream.range(0, count)
                .mapToObj(i -> new Rig.Event(
                        random.nextBoolean() ? "left" : "right",
                        "k",
                        random.nextInt(1000) + "-" + i + "."
                                + "x".repeat(random.nextInt(12) == 0 ? random.nextInt(100_000) : random.nextInt(50)),
                        100 + 4 * random.nextInt(5)))
                .toList();
    }

    private static void run(Rig rig, List<Rig.Event> events) {
        rig.harness.atOnce(() -> rig.send(events));
        for (long time : new long[] {103, 104, 112, Rig.END_OF_TIME}) {
            rig.watermark(time);
        }
    }

    private static String idOf(String value) {
        return value.substring(0, value.indexOf('.') + 1).replace(".", "");
    }

    private static List<Rig.Event> on(String topic, List<Rig.Event> events) {
        return events.stream().filter(event -> event.topic().equals(topic)).toList();
    }
}
