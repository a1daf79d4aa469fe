package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A chain must give what the same operators give in stages of their own. */
class ChainingTest {
    private interface Grouping extends Function<Flow<String, String>, KeyedFlow<String, String>> {}

    private static final Grouping CHAINED = flow -> flow.chained(Codecs.STRING);
    private static final Grouping APART = flow -> flow.byKey(Codecs.STRING);

    /** The later operators' names sort first, as their timers would without the chain. */
    @ParameterizedTest
    @EnumSource
    void everyKindOfOperatorGivesTheSameResultsInOneStage(Disruption disruption) {
        Function<Grouping, Consumer<Pipeline>> job = group -> pipeline -> {
            Flow<String, String> flow = counts("z", left(pipeline).byKey(), tumbling(10));
            flow = group.apply(flow.map(count -> "a" + (Long.parseLong(count.split("=")[0]) + 19)))
                    .process("y", new Alarms());
            flow = group.apply(flow).inTimeOrder().reduce("x", (soFar, value) -> soFar + value);
            flow = counts("w", group.apply(flow), Windows.sliding(Duration.ofMillis(40), Duration.ofMillis(20)));
            flow.to(Rig.OUT);
            counts("v", group.apply(flow), Windows.session(Duration.ofMillis(21)))
                    .to(Rig.OUT);
        };
        List<Rig.Event> events = Rig.events(3, 60, "left");

        assertThat(Rig.job(job.apply(CHAINED)).stages()).hasSize(1);
        assertThat(Rig.job(job.apply(APART)).stages()).hasSize(5);
        assertThat(new Rig(disruption, job.apply(CHAINED))
                        .send(events)
                        .watermark(Rig.END_OF_TIME)
                        .results())
                .hasSizeGreaterThan(30)
                .containsExactlyInAnyOrderElementsOf(new Rig(Disruption.NONE, job.apply(APART))
                        .send(events)
                        .watermark(Rig.END_OF_TIME)
                        .results());
    }

    @ParameterizedTest
    @EnumSource
    void aTimerInThePastDoesNotOpenAClosedWindowAgain(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> counts(
                                "w",
                                left(pipeline)
                                        .byKey()
                                        .process("alarms", new Alarms())
                                        .chained(),
                                tumbling(20))
                        .inStage(stage -> stage.deadLetters("bad"))
                        .to(Rig.OUT));

        rig.send("left", "k", "a19", 10)
                .watermark(30)
                .send("left", "k", "a15", 40)
                .send("left", "k", "a39", 40);

        assertThat(rig.hasValue("left", "k", "chain.reached")).isFalse();
        assertThat(rig.watermark(50).results()).containsExactly("k 0=3", "k 20=3");
        assertThat(rig.harness.takeRejects("bad")).hasSize(1);
    }

    @Test
    void anAggregateCanBeChainedToAJoinButAWindowCannot() {
        Rig rig = new Rig(
                Disruption.MOVE,
                pipeline -> joined(pipeline).reduce("all", String::concat).to(Rig.OUT));

        rig.send("right", "k", "r", 1).send("left", "k", "a", 2).send("left", "k", "b", 3);

        assertThat(rig.results()).containsExactly("k ar", "k arbr");
        assertThatThrownBy(() -> Rig.job(pipeline -> counts("w", joined(pipeline), tumbling(10))))
                .hasMessageContaining("cannot be chained to the join");
    }

    @Test
    void nothingCanBeChainedWhereAnErasureWouldMissIt() {
        assertThatThrownBy(() -> Rig.job(pipeline -> left(pipeline)
                        .byKey()
                        .erasedBy(pipeline.table(Rig.topic("right")))
                        .reduce("r", String::concat)
                        .chained()))
                .hasMessageContaining("use byKey()");
    }

    private static KeyedFlow<String, String> joined(Pipeline pipeline) {
        return left(pipeline)
                .byKey()
                .join("j", pipeline.table(Rig.topic("right")), (value, row) -> value + row.orElse(""))
                .chained(Codecs.STRING);
    }

    private static Flow<String, String> left(Pipeline pipeline) {
        return pipeline.from(Rig.topic("left")).filter(value -> !value.equals("~"));
    }

    private static Windows tumbling(long millis) {
        return Windows.tumbling(Duration.ofMillis(millis));
    }

    /** Counts the letters in each window. */
    private static Flow<String, String> counts(String name, KeyedFlow<String, String> flow, Windows windows) {
        return flow.window(windows)
                .aggregate(name, Aggregate.sum(String::length))
                .map(window -> window.startMillis() + "=" + window.value());
    }
}
