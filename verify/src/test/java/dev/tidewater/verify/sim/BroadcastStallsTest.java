package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.StagedPrices.Outage;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A broadcast table does not answer for a while, and the windows that close meanwhile are priced much later. Each round changes the price
 * and sends an event, which closes the window of three rounds before. A result is its round times {@link #PER_ROUND}, and its price.
 *
 * <p>At level 3 a window sees the end of the stall, and from level 4 what its timestamps choose before that.
 */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class BroadcastStallsTest {
    private static final long PER_ROUND = 1_000;
    private static final int FIRST_ROUND = 5;
    private static final int STALLED_ROUND = 12;
    private static final int LAST_ROUND = 30;
    private static final int ROUNDS_TO_CLOSE = 3;

    /** It is taken before the stall. */
    private static final String BLOCKING = "10";

    private final AtomicBoolean isBlocked = new AtomicBoolean();
    private final int level;

    BroadcastStallsTest(int level) {
        this.level = level;
    }

    @ParameterizedTest
    @CsvSource({
        "false, NONE, 1",
        "false, PAUSE, 1",
        "false, FAILOVER, 1",
        "false, FAILOVER, 40",
        "true, NONE, 1",
        "true, PAUSE, 1",
        "true, FAILOVER, 1",
        "true, FAILOVER, 40"
    })
    void aBacklogHasThePricesOfCalm(boolean isBehindAKeyBy, Outage outage, int seconds) {
        StagedPrices job = start(isBehindAKeyBy);
        job.during(outage, () -> sendWithAStallOf(seconds, job));

        assertPricesOfCalm(job);
    }

    /** The table answers for six seconds in between. */
    @ParameterizedTest
    @CsvSource({"NONE, 10, 40", "FAILOVER, 10, 40", "FAILOVER, 20, 40", "FAILOVER, 30, 60"})
    void soHasOneWithTwoStalls(Outage outage, int firstSeconds, int secondSeconds) {
        StagedPrices job = start(false);
        job.during(
                outage,
                () -> sendWithStalls(Map.of(STALLED_ROUND, firstSeconds, STALLED_ROUND + 2, secondSeconds), job));

        assertPricesOfCalm(job);
    }

    /** A controller can write a tick from before the stall after another's first ticks in it. Here that happens again and again. */
    @Test
    void soHasOneWithOldTicksAmongThoseOfTheStall() {
        StagedPrices job = start(false);
        SimPartition ticks = job.only(Cluster.TOPICS.ticks());
        List<Entry> earlier = new ArrayList<>();
        ticks.showRecords((_, tick) -> earlier.add(tick));
        Timeline timeline = job.world.timeline();
        for (int second = 5; second < 120; second++) {
            timeline.after(
                    second * Timeline.SECONDS,
                    () -> ticks.produce(List.of(earlier.getLast()), timeline.wallMillis(), 0));
        }
        job.during(Outage.FAILOVER, () -> sendWithAStallOf(40, job));

        assertPricesOfCalm(job);
    }

    /** Its worker has polled the table all along. Behind a {@code keyBy}, the first stage has kept up. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 40", "true, 1", "true, 40"})
    void soHasARangeThatWasBlocked(boolean isBehindAKeyBy, int seconds) {
        StagedPrices job = start(isBehindAKeyBy);
        isBlocked.set(true);
        sendWithAStallOf(seconds, job);
        isBlocked.set(false);
        job.pass(90);

        assertPricesOfCalm(job);
    }

    @Test
    void theStatusNamesTheTableThatAFirstStageWaitsFor() {
        StagedPrices job = start(true);
        Runnable mend = job.cluster.kafka().takeOffline(StagedPrices.ROWS);
        job.send("key", "5");
        job.send("key", "8");
        job.pass(30);
        assertThat(job.problems()).anyMatch(problem -> problem.contains("broadcast table " + StagedPrices.ROWS));

        mend.run();
        job.pass(10);
        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(5 * PER_ROUND + 1);
    }

    private static void sendWithAStallOf(int seconds, StagedPrices job) {
        sendWithStalls(Map.of(STALLED_ROUND, seconds), job);
    }

    private static void sendWithStalls(Map<Integer, Integer> secondsByRound, StagedPrices job) {
        for (int round = FIRST_ROUND; round <= LAST_ROUND; round++) {
            int seconds = secondsByRound.getOrDefault(round, 0);
            job.price("key", "" + round);
            Runnable mend = seconds > 0 ? job.cluster.kafka().takeOffline(StagedPrices.ROWS) : () -> {};
            job.pass(1);
            job.send("key", "" + round);
            // Other keys' events have the controllers write ticks.
            for (int i = 0; i < 5 * seconds; i++) {
                job.send("other", "" + round);
                job.world.timeline().runFor(Duration.ofMillis(200).toNanos());
            }
            job.pass(1);
            mend.run();
            job.pass(2);
        }
    }

    private static void assertPricesOfCalm(StagedPrices job) {
        assertThat(job.counts())
                .containsExactlyElementsOf(LongStream.rangeClosed(FIRST_ROUND, LAST_ROUND - ROUNDS_TO_CLOSE)
                        .mapToObj(round -> round * PER_ROUND + round + ROUNDS_TO_CLOSE)
                        .toList());
    }

    private StagedPrices start(boolean isBehindAKeyBy) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ofMillis(2))
                        .lateTo("late")));
        (isBehindAKeyBy ? events.keyBy(_ -> "key", Codecs.STRING, Codecs.STRING) : events.byKey(Codecs.STRING))
                .window(Windows.tumbling(Duration.ofMillis(1)))
                .aggregate("window", Aggregate.<String, Long>of(Codecs.LONG, () -> 0L, this::add))
                .filter(window -> window.key().equals("key"))
                .join(
                        StagedPrices.PRICES,
                        _ -> "key",
                        (window, row) -> window.startMillis() * PER_ROUND + StagedPrices.priceOf(row))
                .to(StagedCounts.COUNTS);
        StagedPrices job = new StagedPrices(pipeline.job()) {};
        job.cluster.pinFeatureLevel(level);
        job.startOneWorker();
        return job;
    }

    private long add(long count, String round) {
        if (round.equals(BLOCKING) && isBlocked.get()) {
            throw new IllegalStateException("not yet");
        }
        return count + 1;
    }
}
