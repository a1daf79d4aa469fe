package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How often, and when, a stage with event time and dead letters has its function run. */
class DryCallsTest {
    private static final Output<String, Long> SEEN = Output.appends("seen", Codecs.STRING, Codecs.LONG);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFunctionIsRunAboutOnceForEachRecord(boolean backlog) {
        AtomicInteger calls = new AtomicInteger();
        JobHarness job = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(stage())
                    .filter(_ -> calls.incrementAndGet() > 0)
                    .byKey()
                    .window(Windows.tumbling(Duration.ofMillis(500)))
                    .aggregate("count", Aggregate.count())
                    .map(window -> window.value())
                    .to(SEEN);
            return pipeline.job();
        });
        // While a key's state is being loaded, its later events are run ahead, which is not what is counted here.
        in(job).send("ann", 0L);
        Runnable sends = () -> LongStream.range(1, 1_000).forEach(i -> in(job).send("ann", 2 * i));

        if (backlog) {
            job.atOnce(sends);
        } else {
            sends.run();
        }

        assertThat(job.take(SEEN)).extracting(Map.Entry::getValue).containsExactly(250L, 250L, 250L);
        assertThat(calls.get()).isBetween(1_000, 1_030);
    }

    @ParameterizedTest
    @EnumSource
    void aFunctionSeesTheExactWatermarkAndIsNeverRunInsideItself(Disruption disruption) {
        JobHarness job = JobHarness.start(
                () -> {
                    AtomicLong scratch = new AtomicLong();
                    return stage().writing(SEEN).process((key, millis, context) -> {
                        scratch.set(millis);
                        if (key.equals("eve")) {
                            throw new BadRecordException("not eve");
                        }
                        long watermark = Math.max(0, context.timers().watermarkMillis());
                        context.emit(SEEN, "at " + scratch.get(), watermark);
                    });
                },
                disruption);

        job.atOnce(() ->
                in(job).send("ann", 10L).send("ann", 20L).send("eve", 900L).send("ann", 30L));

        assertThat(job.take(SEEN))
                .containsExactly(Map.entry("at 10", 0L), Map.entry("at 20", 9L), Map.entry("at 30", 19L));
    }

    @Test
    void aCallThatIsUnwoundForTheWatermarkHasEachEffectOnceAndAsksItsServiceOnce() {
        List<Long> requests = new ArrayList<>();
        AtomicInteger unwound = new AtomicInteger();
        ValueSpec<Long> count = new ValueSpec<>("count", Codecs.LONG);
        Service<Long, Long> echo = Service.of("echo", request -> {
            requests.add(request);
            return request;
        });
        JobHarness job = JobHarness.start(() -> stage().keeping(count)
                .writing(SEEN)
                .onTimer((_, timer, context) -> context.emit(SEEN, "timer", timer.atMillis()))
                .process((_, millis, context) -> {
                    context.state(count).set(context.state(count).orElse(0L) + 1);
                    context.emit(SEEN, "event", context.call(echo, millis));
                    if (millis == 30) {
                        context.timers().set(Timer.inEventTime(100 + unwound.get()));
                        unwound.incrementAndGet();
                        context.emit(SEEN, "watermark", context.timers().watermarkMillis());
                        unwound.decrementAndGet();
                    }
                }));

        job.atOnce(() -> in(job).send("ann", 10L).send("ann", 20L).send("ann", 30L));
        in(job).send("ann", 200L);

        assertThat(unwound).hasValue(1);
        assertThat(requests).containsExactly(10L, 20L, 30L, 200L);
        assertThat(job.state("in", "ann", count)).isEqualTo(4);
        assertThat(job.take(SEEN))
                .map(Object::toString)
                .containsExactly("event=10", "event=20", "event=30", "watermark=19", "event=200", "timer=101");
    }

    private static Stage.Builder<String, Long> stage() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo("late"))
                .deadLetters("bad");
    }

    private static Input<String, Long> in(JobHarness job) {
        return job.input("in", Codecs.STRING, Codecs.LONG);
    }
}
