package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Weather;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join whose worker was away gives the rows, and asks the questions, of one that kept up. The row is 1 at first. */
class JoinWindowsTest extends StagedPrices {
    /** In each of these a controller sees the records arrive. */
    @Retention(RetentionPolicy.RUNTIME)
    @ParameterizedTest
    @EnumSource(names = {"NONE", "PAUSE", "FAILOVER"})
    private @interface InCalmAndInABacklog {}

    private long startedMillis;

    JoinWindowsTest() {
        super(JoinWaitsTest.joining());
    }

    @BeforeEach
    void letTheStartPass() {
        startedMillis = world.timeline().wallMillis();
        pass(30);
    }

    @InCalmAndInABacklog
    void byArrivalAnEventFromASlowClockSeesTheChangeBeforeItAndNoLaterOne(Outage outage) {
        goBy(JoinOrder.ARRIVAL);

        during(outage, this::answerAChangeByASlowClock);

        assertHealthyWith(2L);
    }

    @InCalmAndInABacklog
    void withNoAnswerItIsAQuestion(Outage outage) {
        during(outage, this::answerAChangeByASlowClock);

        answerAsAdvised(JoinOrder.STAMPS);

        assertHealthyWith(1L);
    }

    /** The log is the same as if the event had been sent first. */
    @ParameterizedTest
    @EnumSource(names = {"RESTART", "RESTORE"})
    void inAGapTheStampsDecide(Outage outage) {
        goBy(JoinOrder.ARRIVAL);

        during(outage, this::answerAChangeByASlowClock);

        assertHealthyWith(1L);
    }

    @Test
    void anEventThatIsStampedBeforeAnOutageSeesTheChangesThatMayHaveComeFirst() {
        answerAChangeWithAStampFromBefore(Outage.RESTART);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void soItDoesAfterARestore() {
        answerAChangeWithAStampFromBefore(Outage.RESTORE);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void andAfterARestoreOntoMorePartitions() {
        String key = IntStream.range(0, 10)
                .mapToObj(number -> "key" + number)
                .filter(each ->
                        Keys.partition(Partitioner.MURMUR2, Codecs.STRING.encode(each), 0, each.length(), 2) == 0)
                .findFirst()
                .orElseThrow();
        goBy(JoinOrder.ARRIVAL);
        price(key, "1");
        use(key);
        during(Outage.RESTORE, () -> {
            price(key, "2");
            write(INPUT, key, "0", world.timeline().wallMillis() - startedMillis);
            cluster.kafka().grow(INPUT, 2);
        });

        assertHealthyWith(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -900, 900, -3_600_000})
    void aControllerThatHasJustStartedSeesRecordsArrive(long skewMillis) {
        goBy(JoinOrder.ARRIVAL);
        cluster.machines().forEach(Machine::kill);
        pass(30);
        cluster.controllers().forEach(cluster::boot);
        cluster.controllers().forEach(each -> each.loop().setWallSkewMillis(skewMillis));
        world.timeline().runFor(500 * MILLIS);
        produce(ROWS, 2, 0);
        world.timeline().runFor(300 * MILLIS);
        produce(INPUT, 0, 3_000);
        pass(30);
        cluster.workers().forEach(cluster::boot);
        pass(40);

        assertHealthyWith(2L);
    }

    @Test
    void atLevel2TheStampsDecideInEveryBacklog() {
        JoinWindowsTest job = new JoinWindowsTest();
        job.cluster.pinFeatureLevel(2);
        job.start();
        job.goBy(JoinOrder.ARRIVAL);

        job.during(Outage.FAILOVER, job::answerAChangeByASlowClock);

        job.assertHealthyWith(1L);
    }

    @InCalmAndInABacklog
    void aChangeThatWasHeldUpDoesNotCountForEarlierArrivals(Outage outage) {
        during(outage, () -> {
            use("key");
            write(ROWS, "key", "2", 3_000);
            use("key");
        });

        assertHealthyWith(1L, 2L);
    }

    @InCalmAndInABacklog
    void norDoesItHideTheVersionsThatItIsStampedBefore(Outage outage) {
        during(outage, () -> {
            for (int row = 2; row <= 4; row++) {
                price("key", "" + row);
                use("key");
            }
            write(ROWS, "key", "5", 8_000);
            use("key");
        });

        assertHealthyWith(2L, 3L, 4L, 5L);
    }

    @InCalmAndInABacklog
    void byArrivalNorDoesAChangeThatFollowsOneFromAFastClock(Outage outage) {
        goBy(JoinOrder.ARRIVAL);

        during(outage, () -> {
            write(ROWS, "key", "2", -50_000);
            for (int row = 3; row <= 5; row++) {
                use("key");
                price("key", "" + row);
            }
        });

        assertHealthyWith(2L, 3L, 4L);
    }

    @Test
    void byStampsABacklogStillSeesAChangeThatWasHeldUp() {
        goBy(JoinOrder.STAMPS);

        during(Outage.FAILOVER, () -> {
            use("key");
            pass(3);
            use("key");
            price("key", "2");
            use("key");
            pass(10);
            write(ROWS, "key", "3", 15_000);
        });

        assertHealthyWith(1L, 3L, 3L);
    }

    @Test
    void soDoesAnyBacklogIfTheChangeWasHeldUpOnlyBriefly() {
        during(Outage.FAILOVER, () -> {
            produce(INPUT, 0, 0);
            world.timeline().runFor(300 * MILLIS);
            produce(ROWS, 2, 310);
        });

        assertHealthyWith(2L);
    }

    @InCalmAndInABacklog
    void soundStampsDecideWithinAWindow(Outage outage) {
        during(outage, () -> {
            for (int row = 2; row <= 21; row++) {
                produce(ROWS, row, 0);
                world.timeline().runFor(5 * MILLIS);
                produce(INPUT, 0, 0);
                world.timeline().runFor(5 * MILLIS);
            }
        });

        assertThat(laterResults()).isEqualTo(upTo(21).subList(1, 21));
    }

    /** A paused broker holds no election, so only the ticks show a new owner that senders could not deliver. */
    @InCalmAndInABacklog
    void whatSendersKeptThroughAnOutageOfKafkaGoesByItsStamps(Outage outage) {
        during(outage, () -> {
            pass(20);
            Runnable resume = cluster.kafka()
                    .broker(SimKafka.brokerOf(new Partition(INPUT, 0)))
                    .pause();
            pass(3);
            resume.run();
            write(ROWS, "key", "2", 1_000);
            write(INPUT, "key", "0", 3_000);
        });

        assertHealthyWith(1L);
    }

    @Test
    void theTicksOfAControllerThatWasSuspendedHideNoChange() {
        Runnable takeOver = begin(Outage.FAILOVER);
        pass(30);
        List<Machine> controllers = cluster.controllers();
        List<Runnable> resumptions =
                controllers.stream().map(machine -> machine.loop().suspend()).toList();
        pass(5);
        use("key");
        price("key", "2");
        use("key");
        resumptions.forEach(Runnable::run);
        pass(20);
        takeOver.run();
        pass(40);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void controllersThatStartAgainGoOnFromALeapOfTheClock() {
        goBy(JoinOrder.ARRIVAL);
        cluster.workers().getFirst().loop().setWallSkewMillis(20_000);
        use("key");
        pass(5);
        Runnable mend = cluster.kafka().takeOffline(ROWS);
        use("key");
        cluster.machines().forEach(Machine::kill);
        mend.run();
        cluster.controllers().forEach(cluster::boot);
        pass(14);
        price("key", "2");
        pass(60);
        cluster.workers().forEach(cluster::boot);
        pass(40);

        assertHealthyWith(1L, 1L);
    }

    @Test
    void byArrivalAnEventThatIsReadAfterALaterChangeDoesNotSeeIt() {
        goBy(JoinOrder.ARRIVAL);

        readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(0);

        assertHealthyWith(1L);
    }

    @Test
    void norDoesItIfTheJobsClockLeapsInBetween() {
        goBy(JoinOrder.ARRIVAL);

        readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(12_000);

        assertHealthyWith(1L);
    }

    @Test
    void norIfTheTicksGoOfflineWithTheInput() {
        goBy(JoinOrder.ARRIVAL);

        readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(12_000, () -> {
            Runnable mend = cluster.kafka().takeOffline(Cluster.TOPICS.ticks());
            // The worker must have confirmed the table's end again, or the change would wait for the ticks.
            pass(2);
            return mend;
        });

        assertThat(problems()).isEmpty();
        KnownBug.expectFailure("JQ1", "[2L]", () -> assertThat(laterResults()).containsExactly(1L));
    }

    @Test
    void byStampsSuchALeapDoesNoHarm() {
        goBy(JoinOrder.STAMPS);

        readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(12_000);

        assertHealthyWith(1L);
    }

    @Test
    void byArrivalARestartWithoutTheTicksGivesNoLaterRow() {
        goBy(JoinOrder.ARRIVAL);

        restartWithoutTicksAfterALeapOf(0);

        assertHealthyWith(1L, 1L);
    }

    @Test
    void norDoesItIfTheJobsClockHadLeapt() {
        goBy(JoinOrder.ARRIVAL);

        restartWithoutTicksAfterALeapOf(120_000);

        assertThat(problems()).isEmpty();
        KnownBug.expectFailure(
                "JQ1", "[1L, 2L]", () -> assertThat(laterResults()).containsExactly(1L, 1L));
    }

    @Test
    void byStampsSuchARestartDoesNoHarm() {
        goBy(JoinOrder.STAMPS);

        restartWithoutTicksAfterALeapOf(120_000);

        assertHealthyWith(1L, 1L);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FAILOVER", "RESTORE"})
    void anEventThatMayHaveOutlivedADeletedRowIsAQuestion(Outage afterTheSweep) {
        write(ROWS, "key", null, 0);
        pass(200);
        during(afterTheSweep, () -> {});

        sendAnEventFromTheStart();
        pass(15);

        assertThat(problems().toString()).contains("finds no row");
        answerAsAdvised(JoinOrder.ARRIVAL);
        assertHealthyWith(0L);
    }

    @Test
    void anOldEventIsNoQuestionIfItIsStampedAfterTheDeletionOrFindsARow() {
        write(ROWS, "other", "7", 0);
        write(ROWS, "other", null, 0);
        pass(400);

        write(INPUT, "other", "0", 300_000);
        sendAnEventFromTheStart();
        pass(15);

        assertHealthyWith(0L, 1L);
    }

    @Test
    void aDeletionDoesNotMakeTheJoinForgetThatEarlierVersionsAreGone() {
        price("key", "2");
        pass(200);
        write(ROWS, "key", null, 0);

        sendAnEventFromTheStart();
        pass(15);

        assertThat(problems().toString()).contains("no longer has the row");
    }

    private void readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(long leapMillis) {
        readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(leapMillis, () -> () -> {});
    }

    /**
     * The controllers see the event arrive seconds before the change, and both have sound timestamps.
     *
     * @param furtherFault begins with the input's outage, and returns what ends it
     */
    private void readAChangeBeforeHearingOfALeapAndAnEarlierEventAfterwards(
            long leapMillis, Supplier<Runnable> furtherFault) {
        Set<String> worker = Set.of(cluster.workers().getFirst().host());
        Set<String> controllers =
                cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        Runnable hearControllers = world.weather().cut(controllers, worker);
        restart(cluster.controllers());
        cluster.controllers().forEach(each -> each.loop().setWallSkewMillis(leapMillis));
        pass(10);

        Runnable hearKafka = world.weather().cut(Set.of(Weather.KAFKA), worker);
        produce(INPUT, 0, 0);
        world.timeline().runFor(300 * MILLIS);
        Runnable mendInput = cluster.kafka().takeOffline(INPUT);
        hearKafka.run();
        Runnable mendFurtherFault = furtherFault.get();
        pass(2);
        price("key", "2");

        hearControllers.run();
        pass(3);
        mendFurtherFault.run();
        mendInput.run();
        pass(20);
    }

    /** The second event arrives while the worker is away, and is read after a change that came 16 s later. */
    private void restartWithoutTicksAfterALeapOf(long leapMillis) {
        Machine worker = cluster.workers().getFirst();
        worker.loop().setWallSkewMillis(leapMillis);
        use("key");
        worker.loop().setWallSkewMillis(0);
        pass(20);
        worker.kill();
        pass(2);
        use("key");
        cluster.controllers().forEach(Machine::kill);

        Runnable mendTicks = cluster.kafka().takeOffline(Cluster.TOPICS.ticks());
        Runnable mendInput = cluster.kafka().takeOffline(INPUT);
        cluster.boot(cluster.controllers().getFirst());
        cluster.boot(worker);
        pass(15);
        price("key", "2");
        mendTicks.run();
        pass(5);
        mendInput.run();
        pass(30);
    }

    /** It was sent while the row was 1, and is no backfill. */
    private void sendAnEventFromTheStart() {
        write(INPUT, "key", "0", world.timeline().wallMillis() - startedMillis);
    }

    private void answerAChangeWithAStampFromBefore(Outage outage) {
        goBy(JoinOrder.ARRIVAL);
        use("key");
        during(outage, () -> {
            price("key", "2");
            sendAnEventFromTheStart();
        });
    }

    private void answerAChangeByASlowClock() {
        pass(10);
        price("key", "2");
        write(INPUT, "key", "0", 3_000);
        price("key", "3");
    }

    private void goBy(JoinOrder answer) {
        order(new Remedy.OrderJoin("joined", answer));
    }
}
