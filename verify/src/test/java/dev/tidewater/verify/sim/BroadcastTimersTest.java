package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.EngineTimers;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.StagedPrices.Outage;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Timers in processing time on the way to a broadcast lookup. A result is a number times {@link #PER_NUMBER}, and the price that it has seen. */
class BroadcastTimersTest {
    private static final long PER_NUMBER = 1_000;
    private static final int FIRST_ROUND = 5;
    private static final int ROUNDS = 30;
    private static final String EARLY = "0";
    private static final String EVENT = "1";
    private static final String ALARM = "2";
    private static final String POISON = "4";

    /** Sets an alarm ten seconds ahead. */
    private static final String ARM = "3";

    /** Where the alarms are set. */
    enum Place {
        BESIDE_THE_LOOKUP,
        BEFORE_THE_KEY_BY,
        BEHIND_THE_KEY_BY
    }

    private record Alarms() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            if (value.equals(ARM)) {
                context.timers().set(Timer.inProcessingTime(context.timers().nowMillis() + 10_000));
            } else {
                out.accept(value);
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(ALARM);
        }
    }

    private static final class Staged extends StagedPrices {
        Staged(int partitions, Function<Pipeline, Flow<String, String>> numbers) {
            Pipeline pipeline = new Pipeline();
            numbers.apply(pipeline)
                    .join(PRICES, _ -> "key", (number, row) -> Long.parseLong(number) * PER_NUMBER + priceOf(row))
                    .to(COUNTS);
            this(pipeline.job(), partitions);
        }

        Staged(Job job, int partitions) {
            super(job);
            if (partitions > 1) {
                cluster.kafka().grow(INPUT, partitions);
            }
            startOneWorker();
        }

        void sendThrough(int partition, String value) {
            int partitions = cluster.kafka().partitions(INPUT).size();
            send(
                    IntStream.range(0, 99)
                            .mapToObj(number -> "k" + number)
                            .filter(key -> scenario.partitionOf(key, partitions) == partition)
                            .findFirst()
                            .orElseThrow(),
                    value);
        }
    }

    private final AtomicBoolean isMended = new AtomicBoolean();

    @ParameterizedTest
    @EnumSource
    void anAlarmSeesAChangeThatCameJustBeforeItThoughNoEventHas(Place place) {
        Staged job = withAlarms(place);
        job.sendThrough(0, ARM);
        job.world.timeline().runFor(9_990 * Timeline.MILLIS);
        job.price("key", "2");
        job.pass(1);

        assertThat(job.counts()).containsExactly(result(ALARM, 2));
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_THE_KEY_BY", "BEHIND_THE_KEY_BY"})
    void anAlarmDoesNotPassAnotherPartitionsEarlierEvent(Place place) {
        Staged job = armAndBlockTheOtherPartition(place);
        job.pass(15);
        isMended.set(true);
        job.pass(40);

        assertThat(job.counts()).containsExactly(result(EVENT, 1), result(ALARM, 2));
    }

    /** Each round's event opens a window, and closes that of three rounds before. */
    @ParameterizedTest
    @CsvSource({"false, NONE", "false, PAUSE", "false, FAILOVER", "true, NONE", "true, PAUSE", "true, FAILOVER"})
    void earlyResultsInABacklogLeaveEachClosedWindowTheRowsOfCalm(boolean isBehindAKeyBy, Outage outage) {
        assertClosedWindowsHaveTheRowsOfCalm(isBehindAKeyBy, outage, 20, "");
    }

    @ParameterizedTest
    @CsvSource({"false, NONE", "false, PAUSE", "false, FAILOVER", "true, NONE", "true, PAUSE", "true, FAILOVER"})
    void soTheyDoInABacklogThatTakesManyReads(boolean isBehindAKeyBy, Outage outage) {
        assertClosedWindowsHaveTheRowsOfCalm(isBehindAKeyBy, outage, 100, "0".repeat(10_000));
    }

    private void assertClosedWindowsHaveTheRowsOfCalm(
            boolean isBehindAKeyBy, Outage outage, int recordsPerRound, String padding) {
        Staged job = withEarlyResults(1, isBehindAKeyBy, Duration.ofMillis(1));
        job.during(outage, () -> {
            for (int round = FIRST_ROUND; round <= ROUNDS; round++) {
                job.price("key", "" + round);
                // A backlog must take longer than the interval.
                for (int i = 0; i < recordsPerRound; i++) {
                    job.send("key", padding + round);
                }
                job.pass(1);
            }
        });

        assertThat(job.counts().stream().filter(result -> result >= PER_NUMBER))
                .containsExactlyElementsOf(LongStream.rangeClosed(FIRST_ROUND, ROUNDS - 3)
                        .mapToObj(round -> round * PER_NUMBER + round + 3)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void anEarlyResultSeesAChangeSinceItsLastEvent(boolean isBehindAKeyBy) {
        Staged job = withEarlyResults(1, isBehindAKeyBy, Duration.ofSeconds(10));
        job.send("key", "5");
        job.pass(1);
        job.price("key", "2");
        job.pass(20);

        assertThat(job.counts()).containsExactly(result(EARLY, 2));
    }

    @Test
    void anEarlyResultNeitherWaitsForABlockedSenderNorSeesAChangeThatCameAfterItsRecord() {
        Staged job = withEarlyResults(2, true, Duration.ofSeconds(10));
        job.sendThrough(0, "5");
        job.pass(1);
        job.sendThrough(1, POISON);
        job.pass(1);
        job.price("key", "2");
        job.pass(20);

        assertThat(job.counts()).containsExactly(result(EARLY, 1));
    }

    /** One half of a range is blocked while the other goes on, and they are then merged. The timer of the half that is ahead fires first. */
    @Test
    void aMergedRangesTimerTakesNoKeyOfTheOtherHalfToALaterTable() {
        Staged job = new Staged(withPromptAlarms(), 1);
        job.operator.client().command(new Command.Split(Optional.of("p1")), _ -> {});
        job.pass(10);
        job.send("key", POISON);
        job.pass(1);
        for (int price = 2; price <= 4; price++) {
            job.price("key", "" + price);
            job.send("key", EVENT);
            job.pass(1);
        }
        job.send("key", ARM);
        job.pass(1);
        assertThat(job.operator.status().orElseThrow().ranges()).hasSize(3);
        job.operator.client().command(new Command.Merge(Optional.of(1L)), _ -> {});
        job.pass(20);
        assertThat(job.operator.status().orElseThrow().ranges()).hasSize(2);
        isMended.set(true);
        // An overdue timer goes only before the events that are read after its time.
        job.restart(job.cluster.workers());
        job.pass(60);

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts().stream().filter(result -> result < result(ALARM, 0)))
                .containsExactly(result(EVENT, 2), result(EVENT, 3), result(EVENT, 4));
    }

    /** None of its timers waits for the input. An event sets one that is due at once, and {@link #ARM} one like an operator's. */
    private Job withPromptAlarms() {
        Output<String, String> hop = Output.internal("hop", Codecs.STRING, Codecs.STRING);
        return Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                .writing(hop)
                .process((_, value, context) -> context.emit(hop, keyInHalf(value.equals(ARM)), value))
                .then(Job.reading(hop)
                        .readingBroadcast(StagedPrices.PRICES)
                        .writing(StagedCounts.COUNTS)
                        .onTimer((key, _, context) -> emitPriced(key, ALARM, context))
                        .process((key, value, context) -> {
                            long nowMillis = context.timers().nowMillis();
                            if (value.equals(ARM)) {
                                context.timers()
                                        .set(Timer.inProcessingTime(nowMillis + 10_000)
                                                .tagged(EngineTimers.OPERATOR_TAG_START));
                            } else if (isSound(value)) {
                                context.timers().set(Timer.inProcessingTime(nowMillis));
                                emitPriced(key, value, context);
                            }
                        }));
    }

    private static void emitPriced(String key, String number, Context context) {
        long price = StagedPrices.priceOf(context.rows(StagedPrices.PRICES).get("key"));
        context.emit(StagedCounts.COUNTS, key, result(number, price));
    }

    private static String keyInHalf(boolean isUpper) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "k" + number)
                .filter(key -> Keys.hash(Codecs.STRING.encode(key)) / (Keys.HASH_LIMIT / 2) == (isUpper ? 1 : 0))
                .findFirst()
                .orElseThrow();
    }

    private Staged armAndBlockTheOtherPartition(Place place) {
        Staged job = withAlarms(place);
        job.sendThrough(0, ARM);
        job.pass(1);
        job.sendThrough(1, POISON);
        job.sendThrough(1, EVENT);
        job.pass(1);
        job.price("key", "2");
        return job;
    }

    private Staged withAlarms(Place place) {
        return new Staged(2, pipeline -> {
            Flow<String, String> events = pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING))
                    .filter(this::isSound);
            return switch (place) {
                case BESIDE_THE_LOOKUP -> events.byKey(Codecs.STRING).process("alarms", new Alarms());
                case BEFORE_THE_KEY_BY ->
                    merged(events.byKey(Codecs.STRING).process("alarms", new Alarms()))
                            .reduce("last", (_, value) -> value);
                case BEHIND_THE_KEY_BY -> merged(events).process("alarms", new Alarms());
            };
        });
    }

    private Staged withEarlyResults(int partitions, boolean isBehindAKeyBy, Duration interval) {
        return new Staged(partitions, pipeline -> {
            Flow<String, String> events = pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                            .eventTime(EventTime.<String>of(Long::parseLong, Duration.ofMillis(2))
                                    .lateTo("late")))
                    .filter(this::isSound);
            return (isBehindAKeyBy ? merged(events) : events.byKey(Codecs.STRING))
                    .window(Windows.tumbling(Duration.ofMillis(1)))
                    .withUpdates()
                    .earlyEvery(interval)
                    .aggregate("window", Aggregate.<String, Long>of(Codecs.LONG, () -> 0L, (count, _) -> count + 1))
                    .map(update -> update.kind() == WindowUpdate.Kind.EARLY ? EARLY : "" + update.startMillis());
        });
    }

    private boolean isSound(String value) {
        if (value.equals(POISON) && !isMended.get()) {
            throw new IllegalStateException("not yet");
        }
        return !value.equals(POISON);
    }

    private static KeyedFlow<String, String> merged(Flow<String, String> flow) {
        return flow.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING);
    }

    private static long result(String number, long price) {
        return Long.parseLong(number) * PER_NUMBER + price;
    }
}
