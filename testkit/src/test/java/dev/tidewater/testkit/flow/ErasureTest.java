package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A tombstone in the table {@code right} erases a key from the operator {@code op}. */
class ErasureTest {
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", Codecs.STRING);
    private static final ListSpec<String> ALL = new ListSpec<>("all", Codecs.STRING);
    private static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.BOOLEAN);

    /** Uses each kind of state, and sets as many timers of each domain as its record says. */
    private static final class Hoarder implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            out.accept(
                    context.state(LAST).orElse("-") + " " + context.state(ALL).size() + " "
                            + context.state(SEEN).entries().size());
            context.state(LAST).set(value);
            context.state(ALL).add(value);
            context.state(SEEN).put(value, true);
            for (int i = 0; i < Integer.parseInt(value); i++) {
                context.timers().set(Timer.inEventTime(5_000 + i));
                context.timers().set(Timer.inProcessingTime(5_000 + i).tagged("clock"));
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("timer " + timer.tag());
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFunctionLosesAllItsStateAndTimersForThatKeyAlone(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> erasable(pipeline, 0)
                        .process("op", new Hoarder())
                        .inStage(stage ->
                                stage.keeping(LAST, ALL).expiring(SEEN, Ttl.inProcessingTime(Duration.ofSeconds(9))))
                        .to(OUT));
        rig.send("left", "ann", "700", 10)
                .send("left", "bob", "1", 10)
                .watermark(10)
                .results();

        rig.send("right", "ann", "a change", 20)
                .send("right", "bob", "a change", 20)
                .send("right", "ann", null, 30);
        rig.send("left", "ann", "0", 31).send("left", "bob", "0", 32).watermark(Rig.END_OF_TIME);
        rig.harness.advance(Duration.ofSeconds(20));

        assertThat(rig.results())
                .containsExactly("ann null", "ann - 0 0", "bob 1 1 1", "bob timer ", "bob timer clock");
        assertThat(rig.cells("op", "ann", "op.timers") + rig.cells("op", "bob", "op.timers"))
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void inABacklogEarlierWindowsStillCloseAndLaterRecordsBeginAnew(Disruption disruption) {
        Rig rig = counting(disruption, 0);

        rig.harness.atOnce(() -> rig.send("right", "ann", null, 150)
                .send("left", "ann", "", 10)
                .send("left", "ann", "", 140)
                .send("left", "ann", "", 150)
                .send("left", "ann", "", 151));

        assertThat(rig.watermark(Rig.END_OF_TIME).results()).containsExactly("ann 0 1", "ann null", "ann 100 1");
    }

    @ParameterizedTest
    @EnumSource
    void aLateRecordFromBeforeTheErasureBringsNothingBack(Disruption disruption) {
        Rig rig = counting(disruption, 300);
        rig.send("left", "ann", "", 10)
                .send("right", "ann", null, 150)
                .watermark(250)
                .results();

        rig.send("left", "ann", "", 20).send("left", "ann", "", 150).send("left", "ann", "", 151);

        assertThat(rig.watermark(Rig.END_OF_TIME).results()).containsExactly("ann 100 1");
        assertThat(rig.hasValue("op", "ann", "op.erased-at")).isFalse();
    }

    @Test
    void aTombstoneThatIsLateStillErases() {
        Rig rig = counting(Disruption.NONE, 0).send("left", "ann", "", 110).watermark(150);

        rig.send("right", "ann", null, 5).watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).containsExactly("ann null");
    }

    @Test
    void stateThatAnErasureWouldMissIsRefused() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> erasable(pipeline, 0).process("op", new Hoarder()).to(OUT));

        assertThatThrownBy(() -> rig.send("left", "ann", "0", 10).watermark(10))
                .hasMessageContainingAll("'last'", "keeping");
    }

    @Test
    void onlyAnOperatorWithStateOfItsOwnMayFollow() {
        assertThatThrownBy(() -> Rig.job(pipeline -> erasable(pipeline, 0).asTable()))
                .hasMessageContaining("erasedBy(...) must be followed by");
    }

    private static Rig counting(Disruption disruption, long allowedMillis) {
        return new Rig(
                disruption,
                pipeline -> erasable(pipeline, allowedMillis)
                        .window(Windows.tumbling(Duration.ofMillis(100)))
                        .withUpdates()
                        .aggregate("op", Aggregate.count())
                        .map(update -> update.startMillis() + " " + update.value())
                        .to(OUT));
    }

    /** The records that move the watermark are left out. */
    private static KeyedFlow<String, String> erasable(Pipeline pipeline, long allowedMillis) {
        return pipeline.from(Rig.topic("left", allowedMillis))
                .filter(value -> !value.equals("~"))
                .byKey()
                .erasedBy(pipeline.table(Rig.topic("right")), OUT);
    }
}
