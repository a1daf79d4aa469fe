package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TimerBeforeWatermarkTest {
    @ParameterizedTest
    @EnumSource
    void whatAProcessingTimeTimerEmitsBeforeThereIsAWatermarkHasTheTimersTime(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .process("later", new Later())
                        .byKey(Codecs.STRING)
                        .window(Windows.tumbling(ofMillis(100)))
                        .aggregate("w", Aggregate.count())
                        .map(window -> window.startMillis() + ":" + window.value())
                        .to(OUT));

        rig.send("left", "k", "a", 0).harness.advanceTo(300);
        rig.watermark(1_000);

        assertThat(rig.results()).containsExactly("a 200:1");
    }

    private static final class Later implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers().set(Timer.inProcessingTime(context.timers().nowMillis() + 250));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("");
        }
    }
}
