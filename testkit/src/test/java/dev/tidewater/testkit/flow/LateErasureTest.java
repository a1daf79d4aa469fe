package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.flow.Rig.Event;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Late records of {@code left} meet erasures of {@code right}. Which topic the job reads first must not matter. */
class LateErasureTest {
    /** What lies between the source and the erasure. */
    enum Way {
        NOTHING,
        JOIN_AS_OF,
        JOIN,
        ANOTHER_STAGE
    }

    /** Shows the order and the timestamps of its calls. */
    private static final class Echo implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            out.accept(value + " at " + context.timestampMillis());
            context.timers()
                    .set(Timer.inEventTime(context.timestampMillis() + 3).tagged("echo"));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("timer at " + timer.atMillis());
        }
    }

    @ParameterizedTest
    @EnumSource
    void whileTheTableIsBehindALateRecordCountsOnlyIfItWasSentBeforeTheErasure(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> erasable(pipeline, Way.NOTHING)
                        .window(Windows.tumbling(Duration.ofMillis(100)))
                        .withUpdates()
                        .aggregate("op", Aggregate.sum(Long::parseLong))
                        .map(update -> update.kind() + " " + update.value())
                        .to(OUT));

        rig.send("left", "ann", "100", 10).send("left", "~", "0", 140).send("left", "ann", "7", 20);
        rig.send("left", "~", "0", 250).send("left", "ann", "50", 30).send("right", "ann", null, 150);
        rig.send("right", "~", "~", 250);

        assertThat(rig.results()).containsExactly("ann CLOSED 100", "ann CORRECTION 107", "ann null");
    }

    @ParameterizedTest
    @EnumSource
    void eachKeyGetsTheSameCallsWhicheverTopicIsAhead(Way way) {
        Random random = new Random(way.name().hashCode());
        List<Event> log = Rig.events(7, 240, "left", "left", "right").stream()
                .map(event -> event.topic().equals("right")
                        ? new Event("right", event.letter(), random.nextInt(4) == 0 ? null : "row", event.time())
                        : new Event("left", event.letter(), event.value(), event.time() - random.nextInt(60)))
                .toList();
        Comparator<Event> leftFirst = Comparator.comparing(Event::topic);

        List<String> calm = callsByKey(way, rig -> rig.send(log));

        assertThat(calm).hasSizeGreaterThan(100);
        assertThat(callsByKey(
                        way, rig -> rig.send(log.stream().sorted(leftFirst).toList())))
                .isEqualTo(calm);
        assertThat(callsByKey(
                        way,
                        rig -> rig.send(
                                log.stream().sorted(leftFirst.reversed()).toList())))
                .isEqualTo(calm);
        assertThat(callsByKey(way, rig -> rig.harness.atOnce(() -> rig.send(log))))
                .isEqualTo(calm);
    }

    private static List<String> callsByKey(Way way, Consumer<Rig> send) {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> erasable(pipeline, way).process("op", new Echo()).to(OUT));
        send.accept(rig.watermark(0));
        return rig.watermark(Rig.END_OF_TIME).results().stream()
                .sorted(Comparator.comparing(result -> result.charAt(0)))
                .toList();
    }

    private static KeyedFlow<String, String> erasable(Pipeline pipeline, Way way) {
        Table<String, String> table = pipeline.table(Rig.topic("right"));
        KeyedFlow<String, String> left = pipeline.from(Rig.topic("left", 1_000)).byKey();
        KeyedFlow<String, String> arrived = switch (way) {
            case NOTHING -> left;
            case JOIN_AS_OF -> left.joinAsOf("way", table, (value, _) -> value).byKey(Codecs.STRING);
            case JOIN -> left.join("way", table, (value, _) -> value).byKey(Codecs.STRING);
            case ANOTHER_STAGE ->
                Rig.byLetter(left.<String>process("first", (_, value, _, out) -> out.accept(value)))
                        .reduce("way", (_, value) -> value)
                        .byKey(Codecs.STRING);
        };
        return arrived.erasedBy(table, OUT);
    }
}
