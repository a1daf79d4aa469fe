package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lookup comes after a {@code keyBy}, a window of ten seconds, or both. An event's time is its timestamp. */
class BroadcastStagesTest {
    enum Shape {
        KEY_BY,
        WINDOW,
        KEY_BY_AND_WINDOW,
        WINDOW_AND_KEY_BY,
        JOIN
    }

    private static final class Staged extends StagedPrices {
        Staged(Shape shape) {
            Pipeline pipeline = new Pipeline();
            Flow<String, String> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .eventTime(
                            EventTime.<String>ofRecords(Duration.ofSeconds(2)).lateTo("late")));
            events = events.filter(value -> !value.equals("tick"));
            Flow<String, String> before = switch (shape) {
                case KEY_BY -> passed(rekeyed(events));
                case WINDOW -> windowed(events.byKey());
                case KEY_BY_AND_WINDOW -> windowed(rekeyed(events));
                case WINDOW_AND_KEY_BY -> passed(rekeyed(windowed(events.byKey())));
                case JOIN ->
                    events.byKey()
                            .join(
                                    "joined",
                                    pipeline.table(Job.reading("plans", Codecs.STRING, Codecs.STRING)),
                                    (event, _) -> event);
            };
            before.join(PRICES, _ -> "key", (_, row) -> priceOf(row)).to(COUNTS);
            super(pipeline.job());
        }
    }

    private static KeyedFlow<String, String> rekeyed(Flow<String, String> flow) {
        return flow.keyBy(String::strip, Codecs.STRING, Codecs.STRING);
    }

    private static Flow<String, String> passed(KeyedFlow<String, String> flow) {
        return flow.process("passed", (_, value, _, out) -> out.accept(value));
    }

    private static Flow<String, String> windowed(KeyedFlow<String, String> flow) {
        return flow.window(Windows.tumbling(Duration.ofSeconds(10)))
                .aggregate("window", Aggregate.count())
                .map(_ -> "0");
    }

    @ParameterizedTest
    @EnumSource(names = {"KEY_BY", "JOIN"})
    void aBacklogGivesTheResultsOfACalmTwin(Shape shape) {
        List<Long> calm = resultsOf(shape, StagedPrices.Outage.NONE);

        assertThat(calm.stream().distinct()).hasSizeGreaterThan(8);
        for (StagedPrices.Outage outage : List.of(StagedPrices.Outage.PAUSE, StagedPrices.Outage.FAILOVER)) {
            assertThat(resultsOf(shape, outage)).as("after a %s", outage).isEqualTo(calm);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "WINDOW, PAUSE", "KEY_BY_AND_WINDOW, PAUSE", "WINDOW_AND_KEY_BY, PAUSE",
        "WINDOW, FAILOVER", "KEY_BY_AND_WINDOW, FAILOVER", "WINDOW_AND_KEY_BY, FAILOVER"
    })
    void aWindowInABacklogSeesTheRowsOfCalm(Shape shape, StagedPrices.Outage outage) {
        List<Long> calm = resultsOf(shape, StagedPrices.Outage.NONE);

        assertThat(calm.stream().distinct()).hasSizeGreaterThan(8);
        assertThat(resultsOf(shape, outage)).isEqualTo(calm);
    }

    /** A partition of the internal topic that is full goes without marks for a while. */
    @Test
    void soItDoesIfTheBacklogFillsTheTopicBeforeIt() {
        List<Long> calm = resultsOf(Shape.KEY_BY_AND_WINDOW, StagedPrices.Outage.NONE);

        // Whether a step meets a full partition depends on how the events fall into commits.
        for (int bytes : List.of(400_000, 300_000, 500_000, 700_000, 900_000)) {
            String large = "0" + " ".repeat(bytes);
            assertThat(resultsOf(Shape.KEY_BY_AND_WINDOW, StagedPrices.Outage.PAUSE, large))
                    .as("events of %d bytes", bytes)
                    .isEqualTo(calm);
        }
    }

    private static List<Long> resultsOf(Shape shape, StagedPrices.Outage outage) {
        return resultsOf(shape, outage, "0");
    }

    private static List<Long> resultsOf(Shape shape, StagedPrices.Outage outage, String event) {
        Staged job = new Staged(shape);
        job.start();
        job.during(
                outage,
                () -> IntStream.rangeClosed(2, 60).forEach(price -> {
                    job.write(StagedCounts.INPUT, "key", event, 0);
                    job.price("key", "" + price);
                }));
        assertThat(job.problems()).isEmpty();
        return job.counts();
    }

    @Test
    void keysFromDifferentPartitionsEachSeeTheRowsOfTheirOwnTimes() {
        Staged job = sendThroughTwoPartitions(onTwoPartitions(Shape.KEY_BY), 20, "ann", "bob");

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
    }

    @Test
    void oneKeysEventsFromDifferentPartitionsTakeTurnsThoughTheyAreFarApart() {
        Staged job = sendThroughTwoPartitions(onTwoPartitions(Shape.KEY_BY), 20, "ann", "ann");

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(1L, 1L, 2L, 2L);
    }

    /** The pause is too short for a failover, which would tell the worker everything afresh. */
    @Test
    void aRunningWorkerTakesTurnsOnceTheLevelHasRisen() {
        Staged job = new Staged(Shape.KEY_BY);
        job.cluster.pinFeatureLevel(2);
        onTwoPartitions(job).order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
        job.pass(30);

        Runnable wake = job.begin(StagedPrices.Outage.PAUSE);
        job.world.timeline().runFor(100 * Timeline.MILLIS);
        // These keep the second partition's first event behind both of the other's.
        IntStream.range(0, 20_000).forEach(_ -> sendThrough(job, 1, "tick"));
        IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, "ann"));
        job.world.timeline().runFor(500 * Timeline.MILLIS);
        job.produce(StagedJoin.ROWS, 2, 0);
        IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, "ann"));
        job.world.timeline().runFor(300 * Timeline.MILLIS);
        wake.run();
        job.pass(20);

        assertThat(job.counts()).containsExactly(1L, 1L, 2L, 2L);
    }

    /** The worker is never paused. The second partition cannot be read until both of the other's events have gone on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void soItDoesIfOnePartitionIsReadLate(int phaseMillis) {
        Staged job = new Staged(Shape.KEY_BY);
        job.cluster.pinFeatureLevel(2);
        onTwoPartitions(job).world.timeline().runFor(phaseMillis * Timeline.MILLIS);
        job.order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
        job.pass(30);

        Runnable mend = job.cluster.kafka().stalls().fail(new Partition(StagedCounts.INPUT, 1));
        job.pass(1);
        IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, "ann"));
        job.pass(1);
        job.price("key", "2");
        IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, "ann"));
        job.pass(1);
        mend.run();
        job.pass(20);

        assertThat(job.counts()).containsExactly(1L, 1L, 2L, 2L);
    }

    @Test
    void andItsRangesAreCutAgainBetweenKeyGroups() {
        // A stage with event time would have had whole key groups already.
        Pipeline pipeline = new Pipeline();
        rekeyed(pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)))
                .reduce("latest", (_, later) -> later)
                .join(StagedPrices.PRICES, _ -> "key", (_, row) -> StagedPrices.priceOf(row))
                .to(StagedCounts.COUNTS);
        StagedPrices job = new StagedPrices(pipeline.job()) {};
        job.cluster.pinFeatureLevel(2);
        job.startOneWorker();
        job.cluster.ensureWorkers(3);
        job.pass(10);
        job.operator.client().command(new Command.Rescale(3), _ -> {});
        job.pass(20);
        assertThat(lookupsCutAKeyGroup(job)).isTrue();

        job.order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
        job.pass(30);

        assertThat(lookupsCutAKeyGroup(job)).isFalse();
    }

    /** The input has the first partition. */
    private static boolean lookupsCutAKeyGroup(StagedPrices job) {
        return job.operator.status().orElseThrow().ranges().stream()
                .map(RangeStatus::range)
                .anyMatch(range -> range.partition() > 0 && KeyGroups.isCutBy(range.slice()));
    }

    @Test
    void atLevelTwoAKeyThatHasSeenALaterTableKeepsItAndNobodyIsAsked() {
        Staged job = new Staged(Shape.KEY_BY);
        job.cluster.pinFeatureLevel(2);
        sendThroughTwoPartitions(onTwoPartitions(job), 20, "ann", "ann");

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(1L, 2L, 2L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void whatWasCompactedWhileALaterStageWasIdleIsNoQuestion(StagedPrices.Outage outage) {
        Staged job = new Staged(Shape.KEY_BY);
        job.start();
        job.price("key", null);
        List.of("1", "2").forEach(price -> job.price("other", price));
        job.pass(20);
        job.only(StagedJoin.ROWS).clean(job.world.timeline().wallMillis());
        job.during(outage, () -> {
            job.use("key");
            job.price("key", "3");
        });

        job.assertHealthyWith(0L);
    }

    @ParameterizedTest
    @CsvSource({"JOIN, PAUSE", "JOIN, FAILOVER", "JOIN, RESTORE", "KEY_BY, FAILOVER"})
    void aSlowSenderAmongSoundOnesMissesNoChangeBehindAnotherStage(Shape shape, StagedPrices.Outage outage) {
        Staged job = new Staged(shape);
        job.start();
        job.pass(60);
        job.write(StagedCounts.INPUT, "key", "0", 1_500);
        job.use("key");
        job.during(outage, () -> {
            job.price("key", "2");
            job.write(StagedCounts.INPUT, "key", "0", 1_500);
            job.price("key", "3");
        });

        job.assertHealthyWith(1L, 1L, 2L);
    }

    @Test
    void byStampsSuchAKeyGoesBackToTheRowOfEachEventsTime() {
        Staged job = onTwoPartitions(Shape.KEY_BY);
        job.order(new Remedy.OrderJoin("passed", JoinOrder.STAMPS));
        sendThroughTwoPartitions(job, 20, "ann", "ann");

        assertThat(job.counts()).containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void oneKeysEventsFromDifferentPartitionsEachSeeTheRowsOfTheirOwnTimes() {
        Staged job = sendThroughTwoPartitions(onTwoPartitions(Shape.KEY_BY), 3, "ann", "ann");

        assertThat(job.counts()).containsExactly(1L, 1L, 2L, 2L);
    }

    @Test
    void aWindowThatAQuietPartitionClosesLongAfterAPauseSeesTheLatestRows() {
        Staged job = onTwoPartitions(Shape.KEY_BY_AND_WINDOW);
        IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, "ann"));
        job.pass(13);
        Runnable wake = job.begin(StagedPrices.Outage.PAUSE);
        sendThrough(job, 0, "ann");
        job.pass(1);
        wake.run();
        job.pass(3);
        job.price("key", "2");
        assertThat(job.counts()).isEmpty();
        sendThrough(job, 1, "ann");
        job.pass(4);

        assertThat(job.counts()).containsOnly(2L);
    }

    @Test
    void aWindowSeesTheRowsOfTheEventThatClosedItThoughThatNeverReachedItsStage() {
        Staged job = new Staged(Shape.KEY_BY_AND_WINDOW);
        job.start();
        job.during(StagedPrices.Outage.PAUSE, () -> {
            job.pass(20);
            job.write(StagedCounts.INPUT, "key", "tick", 0);
            job.price("key", "2");
        });

        assertThat(job.counts()).containsExactly(1L);
    }

    @Test
    void aWindowMissesNoChangeIfItIsClosedByASenderWhoseClockFellBehindInTheOutage() {
        Staged job = new Staged(Shape.WINDOW);
        job.start();

        closeAWindowByASlowClock(job, StagedPrices.Outage.PAUSE, "0");
    }

    @ParameterizedTest
    @CsvSource({
        "WINDOW, GAP", "WINDOW, RESTART", "WINDOW, RESTORE",
        "KEY_BY_AND_WINDOW, GAP", "KEY_BY_AND_WINDOW, RESTART", "KEY_BY_AND_WINDOW, RESTORE",
        "WINDOW_AND_KEY_BY, GAP", "WINDOW_AND_KEY_BY, RESTART", "WINDOW_AND_KEY_BY, RESTORE"
    })
    void norIfThatWasInAGapAndTheClockWasSlowBefore(Shape shape, StagedPrices.Outage outage) {
        Staged job = new Staged(shape);
        job.start();
        job.pass(30);
        job.write(StagedCounts.INPUT, "other", "tick", 3_000);
        job.write(StagedCounts.INPUT, "key", "0", 0);
        job.pass(1);
        assertThat(job.counts()).containsExactly(1L);

        sendASlowStampAfterAChange(job, outage, "tick");

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @CsvSource({
        "WINDOW, GAP", "WINDOW, RESTART", "WINDOW, RESTORE",
        "KEY_BY_AND_WINDOW, GAP", "KEY_BY_AND_WINDOW, RESTART", "KEY_BY_AND_WINDOW, RESTORE",
        "WINDOW_AND_KEY_BY, GAP", "WINDOW_AND_KEY_BY, RESTART", "WINDOW_AND_KEY_BY, RESTORE"
    })
    void norInAGapAtLevel3(Shape shape, StagedPrices.Outage outage) {
        Staged job = new Staged(shape);
        job.cluster.pinFeatureLevel(3);
        job.start();

        closeAWindowByASlowClock(job, outage, "tick");
    }

    /** Nothing tells a clock that has fallen behind in the gap from an event that came before the change. */
    @ParameterizedTest
    @CsvSource({
        "WINDOW, GAP", "WINDOW, RESTART", "WINDOW, RESTORE",
        "KEY_BY_AND_WINDOW, GAP", "KEY_BY_AND_WINDOW, RESTART", "KEY_BY_AND_WINDOW, RESTORE",
        "WINDOW_AND_KEY_BY, GAP", "WINDOW_AND_KEY_BY, RESTART", "WINDOW_AND_KEY_BY, RESTORE"
    })
    void inAGapAWindowHasThePriceOfTheStampThatClosesIt(Shape shape, StagedPrices.Outage outage) {
        Staged job = new Staged(shape);
        job.start();

        sendASlowStampAfterAChange(job, outage, "tick");

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(1L);
    }

    @ParameterizedTest
    @EnumSource(names = {"WINDOW", "KEY_BY_AND_WINDOW", "WINDOW_AND_KEY_BY"})
    void norAtLevel2(Shape shape) {
        closeAWindowByASlowClock(StagedPrices.startAtLevelTwo(new Staged(shape)), StagedPrices.Outage.FAILOVER, "0");
    }

    /** The gap's only event raises no watermark. It is late, and its timer is due at once. */
    @ParameterizedTest
    @CsvSource({"false, 3, 2", "true, 3, 2", "false, 4, 1", "true, 4, 1"})
    void aTimerThatALateEventSetsInAGapSeesItsEndOnlyAtLevel3(boolean isBehindAKeyBy, int level, long price) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.ofRecords(Duration.ZERO)));
        (isBehindAKeyBy ? rekeyed(events) : events.byKey())
                .process("delayed", new Delaying())
                .join(StagedPrices.PRICES, _ -> "key", (_, row) -> StagedPrices.priceOf(row))
                .to(StagedCounts.COUNTS);
        StagedPrices job = new StagedPrices(pipeline.job()) {};
        job.cluster.pinFeatureLevel(level);
        job.start();
        job.pass(30);
        job.write(StagedCounts.INPUT, "key", "tick", -20_000);

        job.during(StagedPrices.Outage.RESTART, () -> {
            job.price("key", "2");
            job.write(StagedCounts.INPUT, "key", "0", 3_000);
        });

        job.assertHealthyWith(price);
    }

    private record Delaying() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers().set(Timer.inEventTime(context.timestampMillis() + 1));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("0");
        }
    }

    private static void sendASlowStampAfterAChange(Staged job, StagedPrices.Outage outage, String event) {
        job.during(outage, () -> {
            job.pass(20);
            job.price("key", "2");
            job.write(StagedCounts.INPUT, "key", event, 3_000);
        });
    }

    private static void closeAWindowByASlowClock(Staged job, StagedPrices.Outage outage, String event) {
        sendASlowStampAfterAChange(job, outage, event);

        assertThat(job.problems()).isEmpty();
        assertThat(job.counts()).containsExactly(2L);
    }

    @Test
    void aStageThatResumesAnotherDoesNotTakeItsBacklogForABackfill() {
        StagedChange job = new StagedChange(pricingIn("old"), pricingIn("old"));
        job.send(StagedJoin.ROWS, "key", "1");
        job.start(1);
        job.send("uses", "ann", "");
        job.await("the first bill", () -> !job.bills.isEmpty());
        InputStarts resume = new InputStarts(Map.of("uses", new StartAt.Resume()), Optional.empty());
        job.offer(pricingIn("new"), List.of("old"), resume, List.of("heir"));
        for (int millis = 0; millis < 60_000 && !job.hasChanged(); millis++) {
            job.world.timeline().runFor(Timeline.MILLIS);
        }
        assertThat(job.hasChanged()).isTrue();
        Runnable wake = job.cluster.workers().getLast().loop().pause();
        job.send("uses", "ann", "");
        job.world.timeline().runFor(1_000 * Timeline.MILLIS);
        job.send(StagedJoin.ROWS, "key", "2");
        job.world.timeline().runFor(1_000 * Timeline.MILLIS);
        wake.run();
        job.await("the last bill", () -> job.bills.size() == 2);

        assertThat(job.bills).containsExactly("1", "1");
    }

    private static Job pricingIn(String stage) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING).named(stage))
                .join(StagedPrices.PRICES, _ -> "key", (_, row) -> row.orElse("none"))
                .to(StagedChange.BILLS);
        return pipeline.job();
    }

    private static Staged onTwoPartitions(Shape shape) {
        return onTwoPartitions(new Staged(shape));
    }

    private static Staged onTwoPartitions(Staged job) {
        job.cluster.kafka().grow(StagedCounts.INPUT, 2);
        job.startOneWorker();
        return job;
    }

    private static void sendThrough(Staged job, int partition, String newKey) {
        job.send(
                IntStream.range(0, 99)
                        .mapToObj(i -> "k" + i)
                        .filter(key -> job.scenario.partitionOf(key, 2) == partition)
                        .findFirst()
                        .orElseThrow(),
                newKey);
    }

    private static Staged sendThroughTwoPartitions(Staged job, int pauseSeconds, String... newKeys) {
        job.during(
                StagedPrices.Outage.RESTART,
                () -> List.of("2", "3").forEach(price -> {
                    IntStream.range(0, 2).forEach(partition -> sendThrough(job, partition, newKeys[partition]));
                    job.pass(pauseSeconds);
                    job.price("key", price);
                }));
        return job;
    }
}
