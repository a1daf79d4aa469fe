package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One key has periodic timers whose calls wait for a service, while idleness moves the watermark. Each publishes the watermark that it sees. */
class WaitingTimersTest extends StagedCounts {
    private static final Service<Long, Long> POLL = Service.of("poll", millis -> millis);
    private static final ValueSpec<Long> NEXT_IN_EVENT_TIME = new ValueSpec<>("next", Codecs.LONG);

    /** Published in place of a watermark that has reached an event-time timer which has not fired. */
    private static final long OVERTAKEN = -1;

    WaitingTimersTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofMillis(100)).idleAfter(Duration.ofMillis(200)))
                .keeping(NEXT_IN_EVENT_TIME)
                .writing(COUNTS)
                .onTimer((key, timer, context) -> {
                    if (timer.domain() == Timer.Domain.EVENT_TIME) {
                        context.state(NEXT_IN_EVENT_TIME).set(timer.atMillis() + 300);
                        context.timers().set(Timer.inEventTime(timer.atMillis() + 300));
                        return;
                    }
                    long watermark = context.timers().watermarkMillis();
                    boolean overtaken =
                            watermark >= context.state(NEXT_IN_EVENT_TIME).orElse(Long.MAX_VALUE);
                    long next = context.call(POLL, timer.atMillis()) + Long.parseLong(timer.tag());
                    context.emit(COUNTS, key, overtaken ? OVERTAKEN : watermark);
                    context.timers().set(Timer.inProcessingTime(next).tagged(timer.tag()));
                })
                .process((_, value, context) -> {
                    long now = context.timers().nowMillis();
                    context.timers().set(Timer.inProcessingTime(now + 100).tagged("100"));
                    context.timers().set(Timer.inProcessingTime(now + 1000).tagged("1000"));
                    if (value.equals("both clocks")) {
                        context.state(NEXT_IN_EVENT_TIME).set(now);
                        context.timers().set(Timer.inEventTime(now));
                    }
                }));
    }

    @BeforeEach
    void start() {
        new SteadyServices(cluster).answerAfter(Duration.ofMillis(60));
        startOneWorker();
    }

    @Test
    void theWatermarkThatAKeySeesNeverGoesBack() {
        assertThat(watermarksThroughHiccups("time of day")).isSorted();
    }

    @Test
    void itPassesNoEventTimeTimerThatHasYetToFire() {
        assertThat(watermarksThroughHiccups("both clocks"))
                .doesNotContain(OVERTAKEN)
                .isSorted();
    }

    private List<Long> watermarksThroughHiccups(String timers) {
        send("ann", timers);
        // The partition goes idle only after the 45 s in which senders may reconnect.
        pass(55);
        for (int hiccup = 0; hiccup < 8; hiccup++) {
            Runnable resume = cluster.workers().getFirst().loop().pause();
            world.timeline().runFor(Duration.ofMillis(800).toNanos());
            resume.run();
            pass(4);
        }
        List<Long> seen = counts();
        assertThat(seen.stream().distinct()).hasSizeGreaterThan(100);
        return seen;
    }
}
