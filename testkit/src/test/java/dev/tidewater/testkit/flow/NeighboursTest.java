package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.testkit.Disruption;
import org.junit.jupiter.api.Test;

/** A function and an aggregate in one stage. */
class NeighboursTest {
    @Test
    void aJobThatDeclaresTheAggregatesStateForItsFunctionDoesNotBuild() {
        assertThatThrownBy(() -> Rig.job(pipeline -> both(pipeline, "count", true)))
                .hasMessageContaining("function own would share the state 'count'");
    }

    @Test
    void aFunctionThatUsesItUndeclaredFailsBeforeAnyResult() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> both(pipeline, "count", false));

        assertThatThrownBy(() -> rig.send("left", "k", "", 1))
                .hasMessageContaining("function own would share the state 'count'");
        assertThat(rig.results()).isEmpty();
    }

    @Test
    void underAnotherNameEachCountsForItself() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            both(pipeline, "seen", true);
            var _ = pipeline.job();
        });

        rig.send("left", "k", "", 1).send("left", "k", "", 2);

        assertThat(rig.results()).containsExactly("k 1", "k 2");
    }

    private static void both(Pipeline pipeline, String name, boolean declared) {
        ValueSpec<Long> seen = new ValueSpec<>(name, Codecs.LONG);
        KeyedFlow<String, String> clicks = pipeline.from(
                        declared ? topic("left").keeping(seen) : topic("left"))
                .byKey();
        clicks.aggregate("count", Aggregate.count()).map(String::valueOf).to(OUT);
        clicks.process(
                "own",
                (_, _, context, _) ->
                        context.state(seen).set(context.state(seen).orElse(0L) + 1));
    }
}
