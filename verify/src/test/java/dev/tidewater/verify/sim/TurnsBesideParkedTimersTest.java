package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Behind a {@code keyBy}, one key's timer in processing time is nearly always waiting for a service, while records wait for their turns. */
class TurnsBesideParkedTimersTest extends StagedPrices {
    private static final Service<Long, Long> POLL =
            Service.<Long, Long>of("poll", millis -> millis).withTimeout(Duration.ofMillis(100));

    private record Polling() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            if (value.startsWith("poll")) {
                pollAgain(context);
            } else if (value.equals("remind")) {
                context.timers().set(Timer.inEventTime(context.timestampMillis()));
            } else {
                out.accept(value);
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            if (timer.domain() == Timer.Domain.EVENT_TIME) {
                out.accept("");
                return;
            }
            try {
                var _ = context.call(POLL, timer.atMillis());
            } catch (ServiceException _) {
                // Only the wait matters.
            }
            pollAgain(context);
        }

        private static void pollAgain(Context context) {
            context.timers().set(Timer.inProcessingTime(context.timers().nowMillis()));
        }
    }

    private final AtomicBoolean isMended;

    TurnsBesideParkedTimersTest() {
        AtomicBoolean mended = new AtomicBoolean();
        isMended = mended;
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING).eventTime(EventTime.ofRecords(Duration.ZERO)))
                .filter(value -> {
                    if (value.equals("stuck") && !mended.get()) {
                        throw new IllegalStateException("the job has not been mended");
                    }
                    return !value.equals("stuck");
                })
                .keyBy(String::strip, Codecs.STRING, Codecs.STRING)
                .process("polling", new Polling())
                .join(PRICES, _ -> "key", (_, row) -> priceOf(row))
                .to(COUNTS);
        super(pipeline.job());
    }

    /** Records are held for a blocked partition, and each fires the timer of the one before it. With many keys polling, some timer in processing time is always under way. */
    @Test
    void noRecordPassesATimerInEventTimeThatBelongsBeforeIt() {
        cluster.kafka().grow(INPUT, 2);
        startOneWorker();
        LongStream.range(0, 40).forEach(key -> send(keyIn(0), "poll" + key));
        pass(5);
        for (int price = 2; price <= 20; price++) {
            price("key", "" + price);
            send(keyIn(0), "remind");
            send(keyIn(1), "stuck");
            pass(1);
        }
        isMended.set(true);
        pass(60);

        assertThat(problems()).isEmpty();
        assertThat(counts().stream().skip(1))
                .isEqualTo(LongStream.rangeClosed(3, 20).boxed().toList());
    }

    private String keyIn(int partition) {
        return LongStream.range(0, 99).mapToObj(number -> "k" + number).filter(key -> scenario.partitionOf(key, 2) == partition).findFirst().orElseThrow();
    }

    @Test
    void aTurnThatFallsDueMeanwhileLosesNoRecord() {
        startOneWorker();
        write(INPUT, "key", "poll", 0);
        for (int price = 2; price <= 20; price++) {
            price("key", "" + price);
            use("key");
        }
        pass(10);

        assertThat(problems()).isEmpty();
        assertThat(counts()).isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
    }
}
