package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TimerBeforeWatermarkTest {
    private static final ValueSpec<String> ORIGINAL = new ValueSpec<>("original", Codecs.STRING);
    private static final ValueSpec<String> COPY = new ValueSpec<>("copy", Codecs.STRING);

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

    @Test
    void anEventTimeTimerThatItSetsCountsFromThatTime() {
        Rig rig = new Rig(
                Disruption.NONE,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .process("later", new LaterStill())
                        .byKey(Codecs.STRING)
                        .window(Windows.tumbling(ofMillis(100)))
                        .aggregate("w", Aggregate.count())
                        .map(window -> window.startMillis() + ":" + window.value())
                        .to(OUT));

        rig.send("left", "k", "a", 0).harness.advanceTo(300);
        rig.watermark(1_000);

        assertThat(rig.results()).containsExactly("a 300:1");
    }

    /** The event is older than a lifetime by the timer's clock, as in a backfill. */
    @ParameterizedTest
    @EnumSource
    void whatItWritesLivesFromThatTimeAndItSeesWhatOlderEventsWrote(Disruption disruption) {
        Ttl ttl = Ttl.inEventTime(ofMillis(100));
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .process("copy", new CopyLater())
                        .inStage(stage -> stage.expiring(ORIGINAL, ttl).expiring(COPY, ttl))
                        .to(OUT));

        rig.send("left", "k", "a", 0).harness.advanceTo(300);
        rig.send("left", "k", "a", 349).send("left", "k", "a", 350);

        assertThat(rig.results()).containsExactly("a null", "a copy of a", "a null");
    }

    @Test
    void whatAnOldEventThenWritesLivesFromThatEventsTime() {
        Rig rig = new Rig(
                Disruption.NONE,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .process("overwrite", new Overwritten())
                        .inStage(stage -> stage.expiring(COPY, Ttl.inEventTime(ofMillis(100))))
                        .to(OUT));

        rig.send("left", "k", "a", 0).harness.advanceTo(300);
        rig.send("left", "k", "a", 10).send("left", "k", "a", 109).send("left", "k", "a", 110);

        assertThat(rig.results()).containsExactly("a null", "a timer's", "a event's", "a null");
    }

    private static final class Overwritten implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            out.accept(String.valueOf(context.state(COPY).get()));
            if (context.timestampMillis() == 0) {
                context.timers().set(Timer.inProcessingTime(250));
            } else if (context.timestampMillis() == 10) {
                context.state(COPY).set("event's");
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            context.state(COPY).set("timer's");
        }
    }

    private static final class LaterStill implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers().set(Timer.inProcessingTime(250));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            if (timer.domain() == Timer.Domain.PROCESSING_TIME) {
                context.timers().set(Timer.inEventTime(context.timestampMillis() + 100));
            } else {
                out.accept("");
            }
        }
    }

    private static final class CopyLater implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            out.accept(String.valueOf(context.state(COPY).get()));
            if (context.timestampMillis() == 0) {
                context.state(ORIGINAL).set(value);
                context.timers().set(Timer.inProcessingTime(250));
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            context.state(COPY).set("copy of " + context.state(ORIGINAL).get());
        }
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
