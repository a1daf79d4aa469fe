package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The input has grown to two partitions. In each round the price rises, and both get an event whose time is the round's number. A function passes
 * an event on, and again by a timer that the next round fires. A result is its event's time, and the price that it has seen.
 */
class LookupsAfterAGrowthTest {
    private static final int ROUNDS = 30;
    private static final long PER_ROUND = 1_000;

    /** The time of an event that is far behind its partition's watermark. */
    private static final String LATE = "0";

    private record Reminder() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String millis, Context context, Consumer<String> out) {
            if (context.timestampMillis() > 0) {
                context.timers().set(Timer.inEventTime(context.timestampMillis()));
            }
            out.accept(millis);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("-" + timer.atMillis());
        }
    }

    private static final class Staged extends StagedPrices {
        Staged(boolean isBehindAKeyBy) {
            Pipeline pipeline = new Pipeline();
            Flow<String, String> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)));
            (isBehindAKeyBy ? events.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING) : events.byKey(Codecs.STRING))
                    .process("reminder", new Reminder())
                    .join(PRICES, _ -> "key", (millis, row) -> Long.parseLong(millis) * PER_ROUND + priceOf(row))
                    .to(COUNTS);
            super(pipeline.job());
            startOneWorker();
            pass(10);
            cluster.kafka().grow(INPUT, 2);
            pass(30);
        }

        String keyIn(int partition) {
            return IntStream.range(0, 99)
                    .mapToObj(number -> "k" + number)
                    .filter(key -> scenario.partitionOf(key, 2) == partition)
                    .findFirst()
                    .orElseThrow();
        }

        List<Long> resultsOf(Outage outage) {
            during(outage, () -> {
                for (int round = 2; round <= ROUNDS; round++) {
                    price("key", "" + round);
                    send(keyIn(0), "" + round);
                    send(keyIn(0), LATE);
                    send(keyIn(1), "" + round);
                    pass(1);
                }
            });
            assertThat(problems()).isEmpty();
            return counts();
        }
    }

    @Test
    void aKeysEventsAndTimersSeeTheirOwnRowsInABacklog() {
        assertBacklogsAreLikeCalm(false);
    }

    @Test
    void soTheyDoBehindAKeyBy() {
        assertBacklogsAreLikeCalm(true);
    }

    /** Its first event has a sender that has yet to learn of the growth, and lies behind more than one read takes. */
    @Test
    void aMovedKeysEventsKeepTheirOrder() {
        Staged job = new Staged(false);
        job.send(job.keyIn(0), LATE);
        job.during(StagedPrices.Outage.PAUSE, () -> {
            IntStream.range(0, 400).forEach(_ -> job.send(job.keyIn(0), LATE.repeat(100_000)));
            Entry stale = new Entry(Codecs.STRING.encode(job.keyIn(1)), Codecs.STRING.encode("7"), List.of());
            job.cluster
                    .kafka()
                    .partitions(StagedCounts.INPUT)
                    .getFirst()
                    .produce(List.of(stale), job.world.timeline().wallMillis(), 0);
            job.send(job.keyIn(1), "8");
        });

        assertThat(job.counts().stream().filter(result -> result > PER_ROUND))
                .containsExactly(7 * PER_ROUND + 1, 8 * PER_ROUND + 1);
    }

    private static void assertBacklogsAreLikeCalm(boolean isBehindAKeyBy) {
        List<Long> calm = new Staged(isBehindAKeyBy).resultsOf(StagedPrices.Outage.NONE);

        assertThat(calm).contains(5 * PER_ROUND + 5, -5 * PER_ROUND + 6);
        for (StagedPrices.Outage outage : List.of(StagedPrices.Outage.PAUSE, StagedPrices.Outage.FAILOVER)) {
            assertThat(new Staged(isBehindAKeyBy).resultsOf(outage))
                    .as("after a %s", outage)
                    .containsExactlyInAnyOrderElementsOf(calm);
        }
    }
}
