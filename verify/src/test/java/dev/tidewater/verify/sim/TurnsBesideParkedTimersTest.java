package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import java.time.Duration;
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
            if (value.equals("poll")) {
                pollAgain(context);
            } else {
                out.accept(value);
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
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

    TurnsBesideParkedTimersTest() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .keyBy(String::strip, Codecs.STRING, Codecs.STRING)
                .process("polling", new Polling())
                .join(PRICES, _ -> "key", (_, row) -> priceOf(row))
                .to(COUNTS);
        super(pipeline.job());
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
