package dev.tidewater.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TimeAndStagesTest {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Output<String, String> BY_PAGE = Output.internal("by-page", Codecs.STRING, Codecs.STRING);
    private static final Output<String, Long> RESULTS = Output.appends("results", Codecs.STRING, Codecs.LONG);
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private static Job reminding(TimerFunction<String> onTimer) {
        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .writing(RESULTS)
                .onTimer(onTimer)
                .process((user, page, context) -> context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis() + HOUR)));
    }

    /** Counts each page's clicks and views, from two topics, and reports the count at the next whole second. */
    private static Job countingByPage() {
        EventTime<String> time = EventTime.<String>ofRecords(Duration.ZERO).idleAfter(Duration.ofMinutes(1));
        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .eventTime(time.lateTo("late"))
                .writing(BY_PAGE)
                .process((user, page, context) -> context.emit(BY_PAGE, page, user))
                .then(Job.reading("views", Codecs.STRING, Codecs.STRING)
                        .partitionedBy(Partitioner.NONE)
                        .eventTime(time)
                        .writing(BY_PAGE)
                        .process((none, page, context) -> context.emit(BY_PAGE, page, "nobody")))
                .then(Job.reading(BY_PAGE)
                        .writing(RESULTS)
                        .onTimer((page, timer, context) ->
                                context.emit(RESULTS, page, context.state(COUNT).orElse(0L)))
                        .process((page, user, context) -> {
                            context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1);
                            context.timers().set(Timer.inEventTime(context.timestampMillis() / 1000 * 1000 + 999));
                        }));
    }

    @ParameterizedTest
    @EnumSource
    void firesAProcessingTimeTimerOnceAndOnlyWhenTheClockReachesIt(Disruption disruption) {
        JobHarness harness = JobHarness.start(
                () -> reminding((user, timer, context) -> context.emit(RESULTS, user, timer.atMillis())), disruption);
        clicks(harness).send("ann", "/");
        harness.advanceTo(HOUR - 1);
        assertThat(harness.take(RESULTS)).isEmpty();
        harness.advanceTo(HOUR);
        assertThat(harness.take(RESULTS)).containsExactly(entry("ann", HOUR));
        harness.advance(Duration.ofDays(400));
        assertThat(harness.take(RESULTS)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void carriesTheLowestWatermarkAcrossAReKey(Disruption disruption) {
        JobHarness harness = JobHarness.start(TimeAndStagesTest::countingByPage, disruption);
        Input<String, String> views = harness.input("views", Codecs.STRING, Codecs.STRING);
        clicks(harness).send("ann", "/a", 100).send("bob", "/a", 200).send("ann", "/b", 1500);
        views.send(null, "/a", 300);
        assertThat(harness.take(RESULTS)).isEmpty();

        views.send(null, "/b", 1000);
        assertThat(harness.take(RESULTS)).containsExactly(entry("/a", 3L));
        assertThat(harness.state("by-page", "/b", COUNT)).isEqualTo(2);

        clicks(harness).send("eve", "/a", 400);
        assertThat(harness.takeRejects("late")).singleElement().returns("eve", late -> late.key(Codecs.STRING));
    }

    @ParameterizedTest
    @EnumSource
    void letsPartitionsGoIdleByItsOwnClock(Disruption disruption) {
        JobHarness harness = JobHarness.start(TimeAndStagesTest::countingByPage, disruption, 3);
        clicks(harness).send("ann", "/a", 100).send("bob", "/a", 200);
        harness.advance(Duration.ofSeconds(59));
        assertThat(harness.take(RESULTS)).isEmpty();
        harness.advance(Duration.ofSeconds(disruption == Disruption.NONE ? 1 : 60));
        assertThat(harness.take(RESULTS)).containsExactly(entry("/a", 2L));
    }

    @ParameterizedTest
    @EnumSource
    void anEventFromAClockFarAheadIsRejectedAndMakesNoOtherLate(Disruption disruption) {
        EventTime<Long> time = EventTime.of(Long::longValue, Duration.ZERO)
                .aheadAtMost(Duration.ofHours(1))
                .lateTo("late");
        JobHarness harness = JobHarness.start(
                () -> Job.reading("readings", Codecs.STRING, Codecs.LONG)
                        .eventTime(time)
                        .deadLetters("bad")
                        .writing(RESULTS)
                        .process((meter, millis, context) -> context.emit(RESULTS, meter, millis)),
                disruption,
                1);

        harness.input("readings", Codecs.STRING, Codecs.LONG)
                .send("broken", HOUR + 101, 100)
                .send("sound", 200L, 200)
                .send("sound", HOUR + 300, 300);

        assertThat(harness.take(RESULTS)).containsExactly(entry("sound", 200L), entry("sound", HOUR + 300));
        assertThat(harness.takeRejects("late")).isEmpty();
        assertThat(harness.takeRejects("bad"))
                .singleElement()
                .extracting(Reject::reason)
                .asString()
                .contains("ahead");
    }

    @Test
    void throwsWhatATimerThrew() {
        IllegalStateException own = new IllegalStateException("mine");
        JobHarness harness = JobHarness.start(() -> reminding((user, timer, context) -> {
            throw own;
        }));
        clicks(harness).send("ann", "/");
        assertThatThrownBy(() -> harness.advanceTo(HOUR)).isSameAs(own);
    }

    @Test
    void failsRatherThanHangsOnATimerThatIsAlwaysDue() {
        JobHarness harness = JobHarness.start(
                () -> reminding((user, timer, context) -> context.timers().set(timer)));
        clicks(harness).send("ann", "/");
        assertThatThrownBy(() -> harness.advanceTo(HOUR)).hasMessageContaining("never comes to rest");
    }

    private static Input<String, String> clicks(JobHarness harness) {
        return harness.input("clicks", Codecs.STRING, Codecs.STRING);
    }
}
