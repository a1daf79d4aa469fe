package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedLookups.PRICE;
import static dev.tidewater.verify.sim.StagedLookups.PRICES;
import static dev.tidewater.verify.sim.StagedLookups.assertNone;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.verify.sim.StagedLookups.Priced;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All clocks are right and a controller sees every record arrive, so each lookup of a backlog must see the broadcast table of its own time. */
class LaterPricesInABacklogTest {
    private static final String LATER = "results with a later price";
    private static final String BLOCKS = "blocks";
    private static final String AT_ITS_KEY = "at its key";
    private static final String NEW = "new";

    private final AtomicBoolean isMended = new AtomicBoolean();
    private int level = Feature.LATEST_LEVEL;
    private UnaryOperator<Flow<String, String>> beforeTheLookup = events -> events;

    @Test
    void anIdleTableBeforeTheLookupChangesNoPriceInCalm() {
        assertNone(pricedBehindAnIdleTable((_, sends) -> sends.run()));
    }

    @Test
    void norInABacklog() {
        assertNone(pricedBehindAnIdleTable(StagedResults::whileTheWorkersAreAway));
    }

    @Test
    void norAtLevel3() {
        level = 3;

        assertNone(pricedBehindAnIdleTable(StagedResults::whileTheWorkersAreAway));
    }

    @Test
    void norAfterABriefOutage() {
        List<Priced> wrong = pricedBehindAnIdleTable((job, _) -> {
            job.cluster.workers().forEach(Machine::kill);
            job.rounds(8);
            job.cluster.workers().forEach(job.cluster::boot);
            job.rounds(32);
            job.pass(60);
        });

        KnownBug.expectFailure("OD6b", LATER, () -> assertNone(wrong));
    }

    @Test
    void norIfItsWorkerDiesAgainBeforeTheTableCountsAsIdle() {
        assertNone(pricedAfterASecondOutageOf(20));
    }

    @Test
    void norIfThatSecondOutageIsBrief() {
        assertNone(pricedAfterASecondOutageOf(0));
    }

    private List<Priced> pricedAfterASecondOutageOf(int extraSeconds) {
        return pricedBehindAnIdleTable((job, sends) -> {
            job.cluster.workers().forEach(Machine::kill);
            sends.run();
            job.cluster.workers().forEach(job.cluster::boot);
            job.pass(10);
            job.whileTheWorkersAreAway(() -> job.pass(extraSeconds));
        });
    }

    @Test
    void aMoveHoldsNoEventUntilAQuietPartitionIsIdle() {
        EventTime<String> idling = EventTime.<String>ofRecords(Duration.ZERO).idleAfter(Duration.ofSeconds(10));
        StagedLookups job = new StagedLookups(StagedLookups.pricing(
                pipeline -> pipeline.from(Job.reading(INPUT, TEXT, TEXT).eventTime(idling))
                        .keyBy(_ -> "all", TEXT, TEXT)
                        .process("echoes", new Echoing())));
        job.cluster.kafka().grow(INPUT, 2);
        job.setThePrice();
        job.startOneWorker();
        Runnable event = () -> job.use(job.keyIn(0, 2));
        job.rounds(60, event);
        job.use(job.keyIn(1, 2));
        String owner = job.busyWorkers().getFirst();
        job.cluster.addWorker("heir");
        job.rounds(6, event);
        job.operator.client().command(new Command.Drain(owner), _ -> {});
        job.rounds(20, event);

        assertThat(job.busyWorkers()).containsExactly("heir");
        assertNone(job.mispriced(87));
    }

    @Test
    void timersThatIdlenessFiresAfterAnOutageHaveThePricesOfTheirTimes() {
        assertNone(remindedByIdleness(StagedResults::whileTheWorkersAreAway));
    }

    @Test
    void soTheyDoAfterAFullStop() {
        assertNone(remindedByIdleness((job, sends) -> job.whileAway(
                Stream.concat(job.cluster.workers().stream(), job.cluster.controllers().stream())
                        .toList(),
                sends)));
    }

    @Test
    void anEventThatFindsItsRowLeavesOtherKeysTheirPrices() {
        assertNone(pricedAfter(job -> job.write(ROWS, NEW, NEW), job -> job.write(INPUT, NEW, NEW), false));
    }

    @Test
    void soDoesOneThatCameBeforeItsRow() {
        assertNone(pricedAfterNewcomers(1, false));
    }

    @Test
    void soItDoesAtLevel3() {
        level = 3;

        assertNone(pricedAfterNewcomers(1, false));
    }

    @Test
    void soItDoesBehindAKeyBy() {
        beforeTheLookup = events -> events.keyBy(event -> event, TEXT, TEXT).reduce("latest", (_, event) -> event);

        assertNone(pricedAfterNewcomers(1, true));
    }

    @Test
    void soDoAThousandIfTheirWorkerDiesInTheBacklog() {
        assertNone(pricedAfterNewcomers(1_000, true));
    }

    @Test
    void soDoMoreThanARangeCanKeepAhead() {
        List<Priced> wrong = pricedAfterNewcomers(TurnFloors.MAX_KEYS_AHEAD + 1, false);

        KnownBug.expectFailure("OD8b", LATER, () -> assertNone(wrong));
    }

    @Test
    void soDoesOneInAnInputThatIsNotPartitionedByKey() {
        Pipeline pipeline = new Pipeline();
        pricedStrictly(pipeline.from(Job.reading(INPUT, TEXT, TEXT).partitionedBy(Partitioner.NONE)));
        StagedLookups job = new StagedLookups(pipeline.job());
        job.start();
        job.whileTheWorkersAreAway(() -> {
            job.write(INPUT, NEW, NEW);
            job.pass(1);
            job.write(ROWS, NEW, NEW);
            job.rounds(10);
        });

        assertNone(job.mispriced(13));
    }

    @Test
    void aKeyThatWasShownTheLatestTableKeepsItThroughARestart() {
        Pipeline pipeline = new Pipeline();
        pricedStrictly(StagedLookups.events(pipeline).filter(this::isSound));
        StagedLookups job = new StagedLookups(pipeline.job());
        job.start();
        job.whileTheWorkersAreAway(() -> {
            job.write(INPUT, NEW, NEW);
            job.pass(1);
            job.write(ROWS, NEW, NEW);
            job.write(INPUT, "key", BLOCKS);
            job.rounds(5, () -> job.use(NEW));
        });
        job.whileTheWorkersAreAway(() -> isMended.set(true));

        List<Priced> ofItsKey = job.priced(8).subList(3, 8);
        assertThat(ofItsKey)
                .extracting(Priced::priceMillis)
                .containsOnly(ofItsKey.getLast().priceMillis());
    }

    @Test
    void aBackfillLeavesTheLateTimersOfOtherKeysTheirPrices() {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(
                pipeline -> pipeline.from(Job.reading(INPUT, TEXT, TEXT).eventTime(EventTime.ofRecords(Duration.ZERO)))
                        .filter(this::isSound)
                        .byKey()
                        .process("reminders", new Reminding())));
        long firstMillis = job.nowMillis() - 60_000;
        for (int i = 0; i < 3; i++) {
            job.write(job.only(INPUT), "0", "backfill", firstMillis + 1_000 * i);
        }
        job.setThePrice();
        job.startOneWorker();
        job.rounds(3, () -> job.use("0"));
        job.whileAway(List.of(), () -> {
            job.write(INPUT, "0", BLOCKS);
            job.rounds(10, () -> job.write(job.only(INPUT), "" + job.nowMillis(), "late", firstMillis));
            isMended.set(true);
        });

        assertNone(job.mispriced(16).stream().filter(it -> it.dueMillis() > 0).toList());
    }

    @Test
    void afterAGrowthEachKeyHasItsPrice() {
        assertNone(pricedAfterAGrowth(true));
    }

    @Test
    void alsoIfOneSenderStillUsesTheOldNumberOfPartitions() {
        assertNone(pricedAfterAGrowth(false));
    }

    @Test
    void earlyResultsLeaveEachClosedWindowItsPrice() {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> StagedLookups.timedEvents(pipeline)
                .byKey()
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .withUpdates()
                .earlyEvery(Duration.ofMillis(1))
                .aggregate("window", Aggregate.count())
                .map(update -> update.kind() == WindowUpdate.Kind.EARLY
                        ? "0"
                        : "" + (update.endMillis() + StagedLookups.HALF_A_ROUND_MILLIS))));
        job.start();
        // The backlog must take many reads, and so longer than the interval.
        String padding = " " + "x".repeat(10_000);
        job.whileTheWorkersAreAway(() -> job.rounds(
                20, () -> IntStream.range(0, 100).forEach(_ -> job.write(INPUT, "key", job.nowMillis() + padding))));

        List<Priced> closed = job.priced(job.results().size()).stream()
                .filter(result -> result.dueMillis() > 0)
                .skip(3)
                .toList();
        assertThat(closed).hasSize(19).noneMatch(Priced::isLater).noneMatch(Priced::hasMissedAChange);
    }

    @Test
    void windowsThatWaitedForABlockedPartitionHaveTheirPrices() {
        assertNone(pricedAfterABlock(0));
    }

    @Test
    void alsoIfTheirRangeMovedMeanwhile() {
        assertNone(pricedAfterABlock(8));
    }

    @Test
    void aRangeThatIsBehindKeepsItsPricesThroughARestart() {
        assertNone(pricedAfterARestart(false));
    }

    @Test
    void alsoIfItWasMergedWithOneThatIsAhead() {
        assertNone(pricedAfterARestart(true));
    }

    /** An event is joined once the next has moved the watermark, so its price may be that of a few rounds later. */
    private List<Priced> pricedBehindAnIdleTable(BiConsumer<StagedLookups, Runnable> during) {
        EventTime<String> idling = EventTime.<String>ofRecords(Duration.ZERO)
                .idleAfter(Duration.ofSeconds(1))
                .lateTo("late-plans");
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> StagedLookups.timedEvents(pipeline)
                .byKey()
                .joinAsOf(
                        "plan",
                        pipeline.table(Job.reading("plans", TEXT, TEXT).eventTime(idling)),
                        (event, _) -> event)));
        job.cluster.pinFeatureLevel(level);
        job.write("plans", "key", "plan");
        job.start();
        job.rounds(60);
        during.accept(job, () -> job.rounds(40));
        job.pass(10);
        return job.priced(102).stream()
                .skip(63)
                .filter(result -> result.priceMillis() > result.dueMillis() + 5_000)
                .toList();
    }

    /** Twenty timers fall due in the outage, each in the middle of a round. */
    private static List<Priced> remindedByIdleness(BiConsumer<StagedLookups, Runnable> during) {
        EventTime<String> idling = EventTime.<String>ofRecords(Duration.ZERO).idleAfter(Duration.ofMillis(100));
        StagedLookups job = new StagedLookups(StagedLookups.pricing(
                pipeline -> pipeline.from(Job.reading(INPUT, TEXT, TEXT).eventTime(idling))
                        .byKey()
                        .process("reminders", new Reminding())));
        job.setThePrice();
        job.startOneWorker();
        job.rounds(60, () -> {});
        for (int round = 5; round < 25; round++) {
            long dueMillis = job.nowMillis() + 1_000 * round + StagedLookups.HALF_A_ROUND_MILLIS;
            job.write(INPUT, "" + dueMillis, AT_ITS_KEY);
        }
        job.pass(2);
        during.accept(job, () -> job.rounds(30, () -> {}));

        return job.mispriced(20);
    }

    /** The function throws while an event's row is missing. */
    private static void pricedStrictly(Flow<String, String> events) {
        events.join(PRICES, event -> event.equals(NEW) ? NEW : PRICE, (event, row) -> event + " " + row.orElseThrow())
                .filter(result -> !result.startsWith(NEW))
                .to(RESULTS, _ -> "key");
    }

    private List<Priced> pricedAfterNewcomers(int count, boolean restarts) {
        return pricedAfter(
                job -> IntStream.range(0, count).forEach(i -> job.write(INPUT, NEW + i, NEW)),
                job -> job.write(ROWS, NEW, NEW),
                restarts);
    }

    /** A backlog begins with two writes that are a second apart. Many more keys follow than a range keeps apart. */
    private List<Priced> pricedAfter(Consumer<StagedLookups> first, Consumer<StagedLookups> second, boolean restarts) {
        Pipeline pipeline = new Pipeline();
        pricedStrictly(beforeTheLookup.apply(StagedLookups.events(pipeline).filter(this::isSound)));
        StagedLookups job = new StagedLookups(pipeline.job());
        job.cluster.pinFeatureLevel(level);
        job.start();
        Iterator<String> keys = StagedResults.keys(10_000).iterator();
        job.whileTheWorkersAreAway(() -> {
            first.accept(job);
            job.pass(1);
            second.accept(job);
            if (restarts) {
                job.write(INPUT, "key", BLOCKS);
            }
            job.rounds(10, () -> IntStream.range(0, 1_000).forEach(_ -> job.use(keys.next())));
        });
        if (restarts) {
            job.whileTheWorkersAreAway(() -> isMended.set(true));
        }
        return job.mispriced(10_003);
    }

    /** Two senders have keys of their own, and many more than a range keeps apart. */
    private static List<Priced> pricedAfterAGrowth(boolean doBothKnow) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        job.cluster.kafka().grow(INPUT, 2);
        job.pass(30);
        Iterator<String> keys = StagedResults.keys(40_000).iterator();
        job.whileTheWorkersAreAway(() -> job.rounds(20, () -> {
            for (int i = 0; i < 1_000; i++) {
                job.use(keys.next());
                String key = keys.next();
                job.write(
                        doBothKnow ? job.partitionOf(INPUT, key) : job.only(INPUT),
                        key,
                        "" + job.nowMillis(),
                        job.nowMillis());
            }
        }));
        return job.mispriced(40_003);
    }

    /** One of two partitions is blocked for 80 s, in which the price changes 20 times a second. A price may be that of the next tick. */
    private List<Priced> pricedAfterABlock(int moves) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> StagedLookups.timedEvents(pipeline)
                .filter(this::isSound)
                .keyBy(_ -> "all", TEXT, TEXT)
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .aggregate("window", Aggregate.count())
                .map(window -> "" + window.endMillis())));
        job.cluster.kafka().grow(INPUT, 2);
        job.setThePrice();
        job.startOneWorker();
        job.passMillis(Math.floorMod(-job.nowMillis(), 1_000));
        List<String> keys = List.of(job.keyIn(0, 2), job.keyIn(1, 2));
        for (int step = 0; step < 1_700; step++) {
            job.setThePrice();
            keys.forEach(job::use);
            if (step == 100) {
                job.write(INPUT, keys.getFirst(), job.nowMillis() + " " + BLOCKS);
            }
            if (step % 160 == 0 && step >= 320 && step < 320 + 160 * moves) {
                String owner = job.busyWorkers().getFirst();
                job.cluster.addWorker("heir" + step);
                job.world
                        .timeline()
                        .after(3 * SECONDS, () -> job.operator.client().command(new Command.Drain(owner), _ -> {}));
            }
            job.passMillis(50);
        }
        isMended.set(true);
        job.pass(90);
        return job.priced(849).stream()
                .filter(result -> result.priceMillis() > result.dueMillis() + 600)
                .toList();
    }

    /** One half of a partition is blocked, while the other goes on. */
    private List<Priced> pricedAfterARestart(boolean isMerged) {
        StagedLookups job = new StagedLookups(
                StagedLookups.pricing(pipeline -> StagedLookups.events(pipeline).filter(this::isSound)));
        job.start();
        job.operator.client().command(new Command.Split(Optional.empty()), _ -> {});
        job.pass(10);
        String behind = keyInHalf(0);
        job.write(INPUT, behind, job.nowMillis() + " " + BLOCKS);
        job.rounds(10, () -> List.of(behind, keyInHalf(1)).forEach(job::use));
        if (isMerged) {
            job.operator.client().command(new Command.Merge(Optional.empty()), _ -> {});
        }
        job.pass(20);
        assertThat(job.operator.status().orElseThrow().ranges()).hasSize(isMerged ? 1 : 2);
        job.whileTheWorkersAreAway(() -> isMended.set(true));
        return job.mispriced(23);
    }

    /** A blocking event is dropped once the job is mended. */
    private boolean isSound(String event) {
        if (event.endsWith(BLOCKS) && !isMended.get()) {
            throw new IllegalStateException("the job has not been mended");
        }
        return !event.endsWith(BLOCKS);
    }

    /** Its timers give nothing. */
    private record Echoing() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String event, Context context, Consumer<String> out) {
            context.timers().set(Timer.inEventTime(context.timestampMillis() + 1));
            out.accept(event);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {}
    }

    /** Gives its key, which is a time, just after each event's own time or at that one. */
    private record Reminding() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String event, Context context, Consumer<String> out) {
            context.timers()
                    .set(Timer.inEventTime(
                            event.equals(AT_ITS_KEY) ? Long.parseLong(key) : context.timestampMillis() + 1));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(key);
        }
    }

    private static String keyInHalf(int half) {
        return StagedResults.keys(100).stream()
                .filter(key -> Keys.hash(TEXT.encode(key)) / (Keys.HASH_LIMIT / 2) == half)
                .findFirst()
                .orElseThrow();
    }
}
