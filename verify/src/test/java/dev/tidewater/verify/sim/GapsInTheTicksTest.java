package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedLookups.assertNone;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.verify.sim.StagedLookups.Priced;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** There must be no gap while a node watches the input, and in a gap sound clocks must get the rows of their time. */
class GapsInTheTicksTest {
    private static final String LATER = "results with a later price";

    @Test
    void windowsHaveTheirPricesAfterTheWorkerWasAway() {
        assertNone(windowsAfterAStopOf(Cluster::workers));
    }

    @Test
    void alsoAfterAFullStop() {
        List<Priced> wrong = windowsAfterAStopOf(Cluster::machines);

        assertNone(wrong);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfTheInputGrows(boolean isInTheStop) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(
                pipeline -> StagedLookups.timedEvents(pipeline).byKey().process("reminder", new Reminding())));
        job.start();
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        Runnable both = () -> List.of(job.keyIn(0, 2), job.keyIn(1, 2)).forEach(job::use);
        if (!isInTheStop) {
            job.cluster.kafka().grow(INPUT, 2);
            job.rounds(20, both);
        }
        long stoppedMillis = job.nowMillis();
        job.whileAway(job.cluster.machines(), () -> {
            job.cluster.kafka().grow(INPUT, 2);
            job.rounds(20, both);
        });
        // No round follows the last before the stop at once, so its reminders are fired late.
        List<Priced> later = job.priced(isInTheStop ? 41 : 81).stream()
                .filter(result -> result.dueMillis() > stoppedMillis + 1_000 && result.isLater())
                .toList();

        assertNone(later);
    }

    /** A round's event fires the reminder of the round before. */
    record Reminding() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers().set(Timer.inEventTime(context.timestampMillis() + 900));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("" + (timer.atMillis() + 100));
        }
    }

    @Test
    void aSenderThatWasAlwaysALittleSlowMissesNoChangeAfterTheWorkerWasAway() {
        assertNone(slowAnswersAfterAStopOf(Cluster::workers));
    }

    @Test
    void norAfterAFullStop() {
        List<Priced> wrong = slowAnswersAfterAStopOf(Cluster::machines);

        assertNone(wrong);
    }

    @Test
    void soundSendersHaveTheirPricesAfterAFullStop() {
        assertNone(eventsAfterAFullStopAndOneEventThatWasOld(0));
    }

    @Test
    void alsoIfOneEventBeforeItWasStampedEarly() {
        List<Priced> wrong = eventsAfterAFullStopAndOneEventThatWasOld(30_000);

        KnownBug.expectFailure("KN4h", LATER, () -> assertNone(wrong));
    }

    @Test
    void aSlowSenderMissesNoChangeInAGrowth() {
        assertNone(slowEventsInAGrowth(false));
    }

    @Test
    void norIfOnlyTheWorkerRuns() {
        List<Priced> wrong = slowEventsInAGrowth(true);

        assertNone(wrong);
    }

    @Test
    void windowsHaveTheirPricesIfKafkaIsNear() {
        assertNone(windowsInABacklog(job -> job.world.weather().slowness().moveBrokersAway(MILLIS)));
    }

    /** Every record's window is then wide, so its timestamp counts. */
    @Test
    void alsoIfItIsFarAway() {
        List<Priced> wrong =
                windowsInABacklog(job -> job.world.weather().slowness().moveBrokersAway(130 * MILLIS));

        assertNone(wrong);
    }

    /** The two controllers' rounds now and then leave a window of just under a second, and its record sees the end of that. */
    @Test
    void aLittleNearerNoneIsLaterThanTheEndOfANarrowWindow() {
        List<Priced> wrong =
                windowsInABacklog(job -> job.world.weather().slowness().moveBrokersAway(110 * MILLIS));

        assertThat(wrong)
                .noneMatch(Priced::hasMissedAChange)
                .allMatch(window -> window.priceMillis() - window.dueMillis() < RecordWindow.WIDE_MILLIS);
    }

    @Test
    void alsoUnderARequestQuota() {
        List<Priced> wrong = windowsInABacklog(job -> {
            Set<String> hosts =
                    job.cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
            job.world
                    .timeline()
                    .after(25 * SECONDS, job.world.weather().slowness().throttle(hosts, 300 * MILLIS));
        });

        assertNone(wrong);
    }

    @Test
    void alsoIfTheTicksCannotBeReadForAMinute() {
        List<Priced> wrong = windowsInABacklog(job -> {
            long untilMillis = job.nowMillis() + 80_000;
            job.cluster.tap((_, ports) -> LogTap.denying(
                    ports,
                    (method, arguments) -> method.startsWith("read")
                            && arguments[0] instanceof Partition partition
                            && partition.topic().equals(Cluster.TOPICS.ticks())
                            && job.nowMillis() < untilMillis));
        });

        assertNone(wrong);
    }

    @Test
    void aJoinGoesOnAfterAFullStop() {
        assertThat(problemsOfAJoinAfterAFullStop(0)).isEmpty();
    }

    @Test
    void alsoIfItsWorkersClockIsALittleFast() {
        List<String> problems = problemsOfAJoinAfterAFullStop(700);

        assertThat(problems).isEmpty();
    }

    @Test
    void aJoinLeavesOutAChangeThatCameAfterItsEvent() {
        assertThat(rowBeforeAHeldChange(0)).isEqualTo("first");
    }

    @Test
    void alsoIfANodesClockHasJumped() {
        String row = rowBeforeAHeldChange(12_000);

        KnownBug.expectFailure("AU3", "\"second\"", () -> assertThat(row).isEqualTo("first"));
    }

    @Test
    void theBacklogOfARestoreHasItsPrices() {
        assertNone(eventsAfterARestoreWith(StagedLookups.pricingEvents()));
    }

    @Test
    void alsoIfTheNewCodeReadsOneMoreTable() {
        BroadcastTable<String, String> rules = new BroadcastTable<>("rules", TEXT, TEXT);

        List<Priced> wrong = eventsAfterARestoreWith(StagedLookups.pricing(
                pipeline -> StagedLookups.events(pipeline).join(rules, _ -> "rule", (event, _) -> event)));

        assertNone(wrong);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rules", ROWS})
    void alsoIfItReadsThatBeforeAKeyBy(String topic) {
        BroadcastTable<String, String> added =
                topic.equals(ROWS) ? StagedLookups.PRICES : new BroadcastTable<>(topic, TEXT, TEXT);

        List<Priced> wrong = eventsAfterARestore(
                remindingBehindAKeyBy(events -> events),
                remindingBehindAKeyBy(events -> events.join(added, _ -> "rule", (event, _) -> event)),
                12);

        // The backlog's first event fires a reminder of some rounds before.
        assertNone(wrong.stream().skip(1).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfItsLookupHasMovedAcrossAKeyBy(boolean wasBefore) {
        assertNone(eventsAfterARestore(pricingAtAKeyBy(wasBefore), pricingAtAKeyBy(!wasBefore), 13));
    }

    private static Job pricingAtAKeyBy(boolean isBefore) {
        UnaryOperator<Flow<String, String>> priced = events -> events.join(
                StagedLookups.PRICES, _ -> StagedLookups.PRICE, (event, price) -> event + " " + price.orElse("0"));
        UnaryOperator<Flow<String, String>> sent =
                events -> events.keyBy(_ -> "all", TEXT, TEXT).reduce("last", (_, event) -> event);
        Pipeline pipeline = new Pipeline();
        (isBefore ? priced.andThen(sent) : sent.andThen(priced))
                .apply(StagedLookups.events(pipeline))
                .to(RESULTS, _ -> "key");
        return pipeline.job();
    }

    private static Job remindingBehindAKeyBy(UnaryOperator<Flow<String, String>> before) {
        return StagedLookups.pricing(pipeline -> before.apply(StagedLookups.timedEvents(pipeline))
                .keyBy(_ -> "all", TEXT, TEXT)
                .process("reminder", new Reminding()));
    }

    private static List<Priced> eventsAfterARestoreWith(Job next) {
        return eventsAfterARestore(StagedLookups.pricingEvents(), next, 13);
    }

    private static List<Priced> eventsAfterARestore(Job first, Job next, int results) {
        StagedLookups job = new StagedLookups(first);
        job.cluster.kafka().grow("rules", 1);
        job.start();
        SavepointId saved = job.saveAndLoseTheJob();
        job.rounds(10);
        job.pass(10);
        job.cluster.deployEach(
                _ -> new Cluster.Build(next, "next", Assertions::fail), (_, why) -> Assertions.fail(why));
        job.cluster.startFrom(
                new Origin(saved, JobSchema.of(next, List.of()), false, Assertions::fail).allowingRepeats());
        job.rescaleToOne();
        job.pass(30);
        return job.mispriced(results);
    }

    private static List<Priced> windowsAfterAStopOf(Function<Cluster, List<Machine>> stopped) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingWindows());
        job.start();
        job.whileAway(stopped.apply(job.cluster), () -> job.rounds(20));
        return mispricedWindows(job);
    }

    private static List<Priced> windowsInABacklog(Consumer<StagedLookups> trouble) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingWindows());
        job.start();
        trouble.accept(job);
        job.whileTheWorkersAreAway(() -> job.rounds(20));
        job.pass(60);
        return mispricedWindows(job);
    }

    /** The backlog's first event closes a window of some rounds before. */
    private static List<Priced> mispricedWindows(StagedLookups job) {
        return job.priced(22).stream()
                .skip(3)
                .filter(window -> window.isLater() || window.hasMissedAChange())
                .toList();
    }

    /** One of two senders is 300 ms behind, and sends 100 ms after each change. */
    private static List<Priced> slowAnswersAfterAStopOf(Function<Cluster, List<Machine>> stopped) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        Runnable round = () -> {
            job.setThePrice();
            job.passMillis(100);
            job.useByASlowClock("slow", 300);
            job.passMillis(400);
            job.use("sound");
            job.passMillis(500);
        };
        IntStream.range(0, 100).forEach(_ -> round.run());
        job.whileAway(stopped.apply(job.cluster), () -> IntStream.range(0, 10).forEach(_ -> round.run()));
        return job.mispriced(223);
    }

    private static List<Priced> eventsAfterAFullStopAndOneEventThatWasOld(long ageMillis) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        job.pass(60);
        job.rounds(1, () -> job.useByASlowClock("other", ageMillis));
        job.rounds(1);
        job.whileAway(job.cluster.machines(), () -> job.rounds(20));
        return job.mispriced(25);
    }

    /** The sender's clock falls 3 s behind as the input grows. */
    private static List<Priced> slowEventsInAGrowth(boolean areControllersAway) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        job.whileAway(areControllersAway ? job.cluster.controllers() : List.of(), () -> {
            job.cluster.kafka().grow(INPUT, 2);
            job.pass(10);
            job.rounds(10, () -> job.useByASlowClock(job.keyIn(1, 2), 3_000));
        });
        return job.mispriced(13);
    }

    /** Senders with sound clocks go on through the stop and the start. */
    private static List<String> problemsOfAJoinAfterAFullStop(long workerAheadMillis) {
        StagedLookups job = new StagedLookups(joining());
        job.cluster.tap((machine, ports) -> {
            machine.loop().setWallSkewMillis(machine.workerId() == null ? 0 : workerAheadMillis);
            return ports;
        });
        job.startOneWorker();
        for (int step = 0; step < 1_000; step++) {
            job.write(ROWS, "key", "" + step);
            job.passMillis(25);
            job.write(INPUT, "key", "" + step);
            job.passMillis(25);
            if (step % 400 == 200) {
                job.cluster.machines().forEach(Machine::kill);
            } else if (step % 400 == 300) {
                job.cluster.machines().forEach(job.cluster::boot);
            }
        }
        job.pass(30);
        return job.problems();
    }

    /** The change is stamped before the event, but reaches Kafka 3 s after it. A controller sees both arrive. */
    private static String rowBeforeAHeldChange(long jumpMillis) {
        StagedLookups job = new StagedLookups(joining());
        job.startOneWorker();
        job.write(ROWS, "key", "first");
        job.rounds(3);
        job.pass(30);
        SimLoop worker = job.cluster.workers().getFirst().loop();
        Runnable wake = worker.pause();
        job.pass(10);
        long sentMillis = job.nowMillis();
        job.pass(1);
        job.use("key");
        job.pass(3);
        job.write(job.only(ROWS), "key", "second", sentMillis);
        job.pass(5);
        worker.setWallSkewMillis(jumpMillis);
        wake.run();
        job.pass(60);
        return job.healthyResults(4).getLast();
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        StagedLookups.events(pipeline)
                .byKey()
                .join("joined", pipeline.table(Job.reading(ROWS, TEXT, TEXT)), (_, row) -> row.orElse("none"))
                .to(RESULTS);
        return pipeline.job();
    }
}
