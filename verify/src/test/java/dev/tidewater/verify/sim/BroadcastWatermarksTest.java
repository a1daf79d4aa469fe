package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.verify.sim.StagedPrices.Outage;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A stage between a {@code keyBy} and a broadcast lookup waits for a slow service, and starts later events ahead of their turns. An event is
 * its own time, and its result is the watermark that it saw.
 */
class BroadcastWatermarksTest {
    private static final Service<String, String> ECHO = Service.of("echo", request -> request);
    private static final String ASKING = "5";
    private static final long TIMER_MILLIS = 10;
    private static final long FIRED = -1;

    @Test
    void noEventSeesAWatermarkBeforeItsTimersHaveFired() {
        assertTimerComesFirst(resultsAfter(Outage.NONE));
    }

    @Test
    void norDoesOneAfterAFailoverOfItsSender() {
        assertTimerComesFirst(resultsAfter(Outage.FAILOVER));
    }

    private static void assertTimerComesFirst(List<Long> results) {
        assertThat(results).hasSize(6).containsOnlyOnce(FIRED);
        assertThat(results.subList(0, results.indexOf(FIRED)))
                .as("the watermarks before the timer")
                .allMatch(watermark -> watermark < TIMER_MILLIS);
    }

    private static List<Long> resultsAfter(Outage outage) {
        StagedPrices job = new StagedPrices(code()) {};
        new SteadyServices(job.cluster).answerAfter(Duration.ofSeconds(25));
        job.startOneWorker();
        job.write(StagedCounts.INPUT, "key", ASKING, 0);
        job.price("key", "2");
        for (long millis = TIMER_MILLIS; millis <= 30; millis += 10) {
            job.write(StagedCounts.INPUT, "key", "" + millis, 0);
        }
        job.begin(outage).run();
        job.write(StagedCounts.INPUT, "key", "40", 0);
        job.pass(90);
        assertThat(job.problems()).isEmpty();
        return job.counts();
    }

    private static Job code() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ofMillis(2))
                                .lateTo("late")))
                .keyBy(millis -> millis.equals(ASKING) ? "asking" : "key", Codecs.STRING, Codecs.STRING)
                .process("watching", new Watching())
                .join(StagedPrices.PRICES, _ -> "key", (result, _) -> result)
                .to(StagedCounts.COUNTS);
        return pipeline.job();
    }

    private static final class Watching implements ProcessFunction<String, String, Long> {
        @Override
        public void process(String key, String millis, Context context, Consumer<Long> out) {
            if (millis.equals(ASKING)) {
                var _ = context.call(ECHO, key);
            } else if (context.timestampMillis() == TIMER_MILLIS) {
                context.timers().set(Timer.inEventTime(TIMER_MILLIS));
            }
            out.accept(context.timers().watermarkMillis());
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<Long> out) {
            out.accept(FIRED);
        }
    }
}
