package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TtlTest {
    private static final long LIFETIME = 40;
    private static final long ALLOWED = 1000;
    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final MapSpec<String, String> MAP = new MapSpec<>("map", Codecs.STRING, Codecs.STRING);
    private static final ListSpec<String> LIST = new ListSpec<>("list", Codecs.STRING);

    @ParameterizedTest
    @CsvSource({
        "EVENT_TIME, NONE, 600", "EVENT_TIME, MOVE, 40", "EVENT_TIME, CRASH, 40",
        "PROCESSING_TIME, NONE, 600", "PROCESSING_TIME, MOVE, 25", "PROCESSING_TIME, CRASH, 25"
    })
    void stateIsSeenForExactlyItsLifetimeAndThenDeleted(Timer.Domain domain, Disruption disruption, int steps) {
        Rig rig = new Rig(disruption, pipeline -> describe(pipeline, new Ttl(domain, ofMillis(LIFETIME))));
        Model model = new Model();
        Random random = new Random(4);
        long now = 0;
        for (int step = 0; step < steps; step++) {
            now += random.nextInt(20) == 0 ? LIFETIME : random.nextInt(10);
            if (domain == Timer.Domain.PROCESSING_TIME) {
                rig.harness.advanceTo(now);
            }
            String command = "ppppppppplllllrrrc".charAt(random.nextInt(18)) + "" + random.nextInt(5);
            assertThat(rig.send("left", "k", command, domain == Timer.Domain.EVENT_TIME ? now : 0)
                            .results())
                    .containsExactly("k " + model.run(command, now));
        }

        rig.send("left", "k", "p0", now);
        assertThat(stored(rig)).doesNotContain(0);
        rig.watermark(now + 3 * LIFETIME);
        for (int lifetimes = 1; lifetimes <= 3; lifetimes++) {
            rig.harness.advanceTo(now + lifetimes * LIFETIME);
        }
        assertThat(stored(rig)).containsOnly(0);
    }

    /** The watermark is past the end of each late write's life before it is made. */
    @ParameterizedTest
    @CsvSource({"NONE, 0", "NONE, 1", "NONE, 2", "MOVE, 1", "CRASH, 0", "CRASH, 2"})
    void aLateEventSeesWhatWasAliveAtItsTimeInAnyStage(Disruption disruption, int internalTopics) {
        Ttl ttl = Ttl.inEventTime(ofMillis(LIFETIME));
        Rig rig = new Rig(disruption, pipeline -> {
            Flow<String, String> flow = pipeline.from(topic("left", ALLOWED));
            for (int i = 0; i < internalTopics; i++) {
                flow = flow.keyBy(command -> command.equals("~") ? "~" : "k", Codecs.STRING, Codecs.STRING)
                        .process("hop" + i, (_, command, _, out) -> out.accept(command));
            }
            run(flow.byKey(Codecs.STRING))
                    .inStage(stage ->
                            stage.expiring(VALUE, ttl).expiring(MAP, ttl).expiring(LIST, ttl));
        });

        rig.watermark(500).send("left", "k", "p1", 100).watermark(100 + LIFETIME + ALLOWED - 2);
        rig.send("left", "k", "l", 100 + LIFETIME - 1).send("left", "k", "l", 100 + LIFETIME);

        assertThat(rig.results()).containsExactly("k 1 [1=1] [1] 1", "k 1 [1=1] [1] 1", "k null [] [] null");
    }

    @Test
    void expiredStateIsHiddenFromReadsAtOnceAndDeletedAfterTheAllowedLateness() {
        Ttl ttl = Ttl.inEventTime(ofMillis(LIFETIME));
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> run(pipeline.from(topic("left", ALLOWED)
                                .expiring(VALUE, ttl)
                                .expiring(MAP, ttl)
                                .expiring(LIST, ttl)
                                .answering((_, state) -> Codecs.STRING.encode(
                                        "" + state.state(VALUE).get())))
                        .byKey()));
        rig.send("left", "k", "p1", 100);

        assertThat(rig.watermark(100 + LIFETIME).harness.view("left", "k")).contains("null");
        assertThat(stored(rig.watermark(100 + LIFETIME + ALLOWED - 1))).doesNotContain(0);
        assertThat(stored(rig.watermark(100 + LIFETIME + ALLOWED))).containsOnly(0);
    }

    @Test
    void aRemovalFromAListSparesWhatOnlyLateEventsSee() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left", ALLOWED).expiring(LIST, Ttl.inEventTime(ofMillis(LIFETIME))))
                        .byKey()
                        .process("run", (String _, String command, Context context, Consumer<String> out) -> {
                            context.state(LIST).add(command);
                            context.state(LIST).removeFirst(command.equals("remove") ? 1 : 0);
                            out.accept("" + context.state(LIST).get());
                        })
                        .to(OUT));

        rig.send("left", "k", "old", 100)
                .watermark(400)
                .send("left", "k", "remove", 410)
                .send("left", "k", "late", 101);

        assertThat(rig.results()).containsExactly("k [old]", "k []", "k [old, late]");
    }

    /** With no late topic, a function gets events however late they are. State cannot be kept for all of those. */
    @Test
    void anEventBeyondTheAllowedLatenessFindsNothingThatHasBeenDeleted() {
        Ttl ttl = Ttl.inEventTime(ofMillis(LIFETIME));
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> run(pipeline.from(topic("left")
                                .eventTime(EventTime.<String>ofRecords(ofMillis(Rig.LATENESS))
                                        .allowingLateness(ofMillis(ALLOWED)))
                                .expiring(VALUE, ttl)
                                .expiring(MAP, ttl)
                                .expiring(LIST, ttl))
                        .byKey()));

        rig.watermark(100 + LIFETIME + ALLOWED).send("left", "k", "p1", 100).send("left", "k", "l", 100);

        assertThat(rig.results()).containsExactly("k 1 [1=1] [1] 1", "k null [] [] null");
    }

    @Test
    void theHarnessShowsExpiringStateAsItWasDeclared() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> describe(pipeline, Ttl.inEventTime(ofMillis(LIFETIME))));

        rig.send("left", "k", "p1", 20);

        assertThat(rig.harness.state("left", "k", VALUE)).isNotNull();
        assertThat(rig.harness.state("left", "k", MAP)).hasSize(1);
        assertThat(rig.harness.state("left", "k", LIST)).hasSize(1);
    }

    @Test
    void aWriteThatIsOutOfOrderDoesNotShortenALife() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> describe(pipeline, Ttl.inEventTime(ofMillis(LIFETIME))));

        rig.send("left", "k", "p1", 20).send("left", "k", "p1", 5).send("left", "k", "l", 59);

        assertThat(rig.results().getLast()).isEqualTo("k 1 [1=1] [1] 1");
    }

    /** Each element is named by its time. Those before 10 have expired for the call that removes, but not for the next. */
    @ParameterizedTest
    @CsvSource({
        "4 20 21, first 1, 4 21 45",
        "20 4 21 5 22, first 2, 4 5 22 45",
        "20 4 21 5, first 9, 4 5 45",
        "20 21 4, first 1, 21 4 45",
        "20 21 4, last 1, 20 4 45",
        "20 4 21 5 22, last 2, 20 4 5 45",
        "4 20 5 21, last 9, 4 5 45",
        "4 20 21, last 1, 4 20 45",
        "4 20, first 0, 4 20 45"
    })
    void aRemovalFromAListSparesWhatOnlyEarlierEventsSee(String added, String removal, String left) {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left").expiring(LIST, Ttl.inEventTime(ofMillis(LIFETIME))))
                        .byKey()
                        .process("run", (String _, String command, Context context, Consumer<String> out) -> {
                            ListState<String> list = context.state(LIST);
                            String[] words = command.split(" ", 2);
                            switch (words[0]) {
                                case "first" -> list.removeFirst(Long.parseLong(words[1]));
                                case "last" -> list.removeLast(Long.parseLong(words[1]));
                                case "add" -> list.add("" + context.timestampMillis());
                                default -> out.accept(String.join(" ", list.get()));
                            }
                        })
                        .to(OUT));
        Stream.of(added.split(" ", -1)).forEach(millis -> rig.send("left", "k", "add", Long.parseLong(millis)));

        rig.send("left", "k", removal, 45).send("left", "k", "add", 45).send("left", "k", "look", 30);

        assertThat(rig.results()).containsExactly("k " + left);
        rig.watermark(70).watermark(4 * LIFETIME).watermark(8 * LIFETIME);
        assertThat(rig.cells("left", "k", "list.ttl-queue")).isZero();
        assertThat(rig.hasValue("left", "k", "list.ttl-queue-ends")).isFalse();
    }

    @Test
    void aMapTooLargeForOneSweepIsDeletedAndAViewSeesItUntilThen() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left")
                                .expiring(MAP, Ttl.inEventTime(ofMillis(LIFETIME)))
                                .answering((_, state) -> Codecs.STRING.encode(
                                        "" + state.state(MAP).entries().size())))
                        .byKey()
                        .process(
                                "fill",
                                (_, value, context, _) -> context.state(MAP).put(value, value)));

        rig.harness.atOnce(() -> IntStream.range(0, 1000).forEach(i -> rig.send("left", "k", "entry" + i, 0)));

        assertThat(rig.watermark(LIFETIME - 1).harness.view("left", "k")).contains("1000");
        assertThat(rig.watermark(LIFETIME).harness.view("left", "k")).contains("0");
    }

    @Test
    void writesSeldomSetATimer() {
        Meter meter = new Meter();

        meter.run(Rig.job(pipeline -> describe(pipeline, Ttl.inEventTime(ofMillis(LIFETIME)))), 1000, "p1");

        assertThat(meter.timersSet).isBetween(3, 60);
    }

    @Test
    void aStageWithoutATtlKeepsItsOwnFunctionAndHasNoTimers() {
        KeyedFunction<String, String> function = (_, _, _) -> {};

        Stage<?, ?> stage = topic("left").process(function).stages().getFirst();

        assertThat(stage.function()).isSameAs(function);
        assertThat(stage.onTimer()).isNull();
    }

    /** A command puts, removes, clears or only looks; the result is all that can be seen afterwards. */
    private static void describe(Pipeline pipeline, Ttl ttl) {
        run(pipeline.from(topic("left").expiring(VALUE, ttl).expiring(MAP, ttl).expiring(LIST, ttl))
                .byKey());
    }

    private static Flow<String, String> run(KeyedFlow<String, String> commands) {
        Flow<String, String> results =
                commands.process("run", (String _, String command, Context context, Consumer<String> out) -> {
                    ValueState<String> value = context.state(VALUE);
                    MapState<String, String> map = context.state(MAP);
                    ListState<String> list = context.state(LIST);
                    String argument = command.substring(1);
                    if (command.startsWith("p")) {
                        value.set(argument);
                        map.put(argument, argument);
                        list.add(argument);
                    } else if (command.startsWith("r")) {
                        value.clear();
                        map.remove(argument);
                    } else if (command.startsWith("c")) {
                        map.clear();
                        list.clear();
                    }
                    out.accept(value.get() + " " + map.entries() + " " + list.get() + " " + map.get("1"));
                });
        results.to(OUT);
        return results;
    }

    private static List<Integer> stored(Rig rig) {
        return Stream.concat(
                        Stream.of("map.ttl", "map.ttl-queue", "list.ttl-queue").map(map -> rig.cells("left", "k", map)),
                        Stream.of("value.ttl", "map.ttl-queue-ends", "list.ttl-queue-ends")
                                .map(value -> rig.hasValue("left", "k", value) ? 1 : 0))
                .toList();
    }

    private static final class Model {
        private record Write(String text, long millis) {}

        private final List<Write> value = new ArrayList<>();
        private final List<Write> map = new ArrayList<>();
        private final List<Write> list = new ArrayList<>();

        String run(String command, long now) {
            String argument = command.substring(1);
            List<List<Write>> all = List.of(value, map, list);
            all.forEach(writes -> writes.removeIf(write -> write.millis() + LIFETIME <= now));
            if (command.startsWith("p")) {
                all.forEach(writes -> writes.add(new Write(argument, now)));
            } else if (command.startsWith("r")) {
                value.clear();
                map.removeIf(write -> write.text().equals(argument));
            } else if (command.startsWith("c")) {
                map.clear();
                list.clear();
            }
            Map<String, String> entries = new TreeMap<>();
            map.forEach(write -> entries.put(write.text(), write.text()));
            return (value.isEmpty() ? null : value.getLast().text()) + " " + entries.entrySet() + " "
                    + list.stream().map(Write::text).toList() + " " + entries.get("1");
        }
    }
}
