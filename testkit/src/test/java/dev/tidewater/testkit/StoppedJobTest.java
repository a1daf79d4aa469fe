package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Timers in processing time that fall due while a job is stopped. */
class StoppedJobTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> HOP = Output.internal("hop", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> DUE = new ValueSpec<>("due", Codecs.LONG);
    private static final Duration QUIET = Duration.ofSeconds(15);

    @ParameterizedTest
    @EnumSource
    void theRecordsOfAStopCancelTheTimersThatFellDueInIt(Disruption disruption) {
        assertOnlyTheSilentDeviceIsReported(() -> watch(Job.reading("in", Codecs.STRING, Codecs.STRING)), disruption);
    }

    @ParameterizedTest
    @EnumSource
    void theyDoSoInALaterStageToo(Disruption disruption) {
        assertOnlyTheSilentDeviceIsReported(
                () -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                        .writing(HOP)
                        .process((key, value, context) -> context.emit(HOP, key, value))
                        .then(watch(Job.reading(HOP))),
                disruption);
    }

    @ParameterizedTest
    @EnumSource
    void aTimerThatIsDueWhenItIsSetFiresBeforeItsKeysNextEvent(Disruption disruption) {
        JobHarness harness = JobHarness.start(() -> watch(Job.reading("in", Codecs.STRING, Codecs.STRING)), disruption);
        Input<String, String> in = harness.input("in", Codecs.STRING, Codecs.STRING);
        in.send("ann", "beat");

        harness.stoppedFor(
                QUIET.multipliedBy(2),
                () -> List.of("now", "echo", "now", "echo").forEach(value -> in.send("ann", value)));

        assertThat(harness.take(OUT))
                .extracting(Map.Entry::getValue)
                .containsExactly("now", "echo", "now", "echo", "silent");
    }

    private static void assertOnlyTheSilentDeviceIsReported(Supplier<Job> job, Disruption disruption) {
        JobHarness harness = JobHarness.start(job, disruption, 2);
        Input<String, String> in = harness.input("in", Codecs.STRING, Codecs.STRING);
        in.send("busy", "beat");
        in.send("silent", "beat");

        harness.stoppedFor(QUIET.multipliedBy(2), () -> in.send("busy", "beat"));
        assertThat(harness.take(OUT)).containsExactly(Map.entry("silent", "silent"));

        harness.advance(QUIET);
        assertThat(harness.take(OUT)).containsExactly(Map.entry("busy", "silent"));
    }

    private static Job watch(Stage.Builder<String, String> stage) {
        return stage.writing(OUT)
                .onTimer((key, timer, context) -> context.emit(OUT, key, timer.tag()))
                .process((key, value, context) -> {
                    Timers timers = context.timers();
                    switch (value) {
                        case "beat" -> {
                            timers.cancel(silenceAt(context.state(DUE).orElse(0L)));
                            context.state(DUE).set(timers.nowMillis() + QUIET.toMillis());
                            timers.set(silenceAt(timers.nowMillis() + QUIET.toMillis()));
                        }
                        case "now" ->
                            timers.set(
                                    Timer.inProcessingTime(timers.nowMillis()).tagged(value));
                        default -> context.emit(OUT, key, value);
                    }
                });
    }

    private static Timer silenceAt(long millis) {
        return Timer.inProcessingTime(millis).tagged("silent");
    }
}
