package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.GuardedTimers;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each of these once held a range for good, or changed other records' results. */
class AwkwardInputTest {
    @Test
    void aTombstoneThatIsABadRecordMakesNoOtherRecordLate() {
        Rig rig = new Rig(Disruption.NONE, AwkwardInputTest::countByTheTimeInTheValue);

        rig.send("left", "k", "a1", 0).send("left", "k", null, 1_800_000_000_000L);
        rig.send("left", "k", "a2", 0).send("left", "k", "a50", 0);

        assertThat(rig.harness.takeRejects("bad")).hasSize(1);
        assertThat(rig.results()).containsExactly("a 0:2");
    }

    @Test
    void aTimestampOutOfRangeIsADeadLetterAtItsSource() {
        Rig rig = new Rig(Disruption.NONE, AwkwardInputTest::countByTheTimeInTheValue);

        rig.send("left", "k", "a" + Long.MIN_VALUE, 0)
                .send("left", "k", "a1", 0)
                .send("left", "k", "a" + Long.MAX_VALUE, 0);
        rig.send("left", "k", "a2", 0).send("left", "k", "a50", 0);

        assertThat(rig.harness.takeRejects("bad")).hasSize(2);
        assertThat(rig.results()).containsExactly("a 0:2");
    }

    @Test
    void aLargeRecordReachesAJoinAndOneThatCannotPassBetweenStagesIsADeadLetter() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byLetter(pipeline.from(topic("left").deadLetters("bad")))
                        .intervalJoin(
                                "j",
                                byLetter(pipeline.from(topic("right"))),
                                Duration.ZERO,
                                ofMillis(10),
                                (left, right) -> left.length() + right)
                        .to(OUT));

        rig.send("left", "k", "a".repeat(1_900_000), 1).send("left", "k", "a".repeat(3_000_000), 2);
        rig.send("right", "k", "a", 3).watermark(100);

        assertThat(rig.results()).containsExactly("a 1900000a");
        assertThat(rig.harness.takeRejects("bad")).hasSize(1);
    }

    @Test
    void anIntervalJoinForgetsMoreOfAKeysRecordsThanOneCallCouldDelete() {
        String name = "j".repeat(100);
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .intervalJoin(
                                name,
                                pipeline.from(topic("right")).byKey(),
                                Duration.ZERO,
                                Duration.ofHours(1),
                                String::concat)
                        .to(OUT));

        rig.send("right", "other", "b", 1_000_000);
        rig.harness.atOnce(() -> LongStream.range(0, 80_000).forEach(time -> rig.send("left", "k", "a", time)));
        rig.watermark(Duration.ofHours(2).toMillis());

        assertThat(rig.cells(name, "k", name + ".left")).isZero();
    }

    @Test
    void aTimerLeftByWindowsOfAnotherSlideGivesNoResult() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, String> left = pipeline.from(topic("left"));
            left.byKey()
                    .<String>process(
                            "earlier-code",
                            (_, _, context, _) -> ((GuardedTimers) context.timers())
                                    .plain()
                                    .set(Timer.inEventTime(106).tagged("\u0002w.")));
            left.byKey()
                    .window(Windows.sliding(ofMillis(20), ofMillis(10)))
                    .aggregate("w", Aggregate.count())
                    .map(window -> window.startMillis() + ":" + window.value())
                    .to(OUT);
        });

        rig.send("left", "k", "a", 101).watermark(200);

        assertThat(rig.results()).containsExactly("k 90:1", "k 100:1");
    }

    private static void countByTheTimeInTheValue(Pipeline pipeline) {
        EventTime<String> time = EventTime.of(value -> Long.parseLong(value.substring(1)), Duration.ZERO);
        byLetter(pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING)
                        .eventTime(time.lateTo("late"))
                        .deadLetters("bad")))
                .window(Windows.tumbling(ofMillis(10)))
                .aggregate("w", Aggregate.count())
                .map(window -> window.startMillis() + ":" + window.value())
                .to(OUT);
    }
}
