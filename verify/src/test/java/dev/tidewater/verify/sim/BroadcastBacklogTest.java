package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event's result is the price of its key, or 0. That of the key "sum" is the sum of all prices. */
class BroadcastBacklogTest extends StagedPrices {
    private static final long DAY_MILLIS = 86_400_000;

    private final List<String> requests;

    BroadcastBacklogTest() {
        List<String> asked = new ArrayList<>();
        Service<String, Boolean> audit = Service.of("audit", asked::add);
        requests = asked;
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .deadLetters(REJECTS)
                .onTimer((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get(key))))
                .process((key, value, context) -> {
                    if (value.endsWith("later")) {
                        long delayMillis = value.equals("later") ? 10_000 : 40_000;
                        context.timers()
                                .set(Timer.inProcessingTime(context.timers().nowMillis() + delayMillis));
                        return;
                    }
                    BroadcastTable.Rows<String, String> rows = context.rows(PRICES);
                    context.emit(
                            COUNTS,
                            key,
                            switch (key) {
                                case "sum" ->
                                    rows.entries().stream()
                                            .mapToLong(row -> Long.parseLong(row.getValue()))
                                            .sum();
                                case "needed" -> Long.parseLong(rows.get(key).orElseThrow());
                                case "audited" -> {
                                    var _ = context.call(audit, key);
                                    yield Long.parseLong(rows.get(key).orElseThrow());
                                }
                                case "checked" ->
                                    Long.parseLong(rows.get(key).orElseThrow(() -> new BadRecordException("no price")));
                                default -> priceOf(rows.get(key));
                            });
                }));
    }

    @ParameterizedTest
    @EnumSource
    void eachEventSeesTheRowsOfItsTime(Outage outage) {
        during(outage, () -> {
            List.of("key", "new", "sum").forEach(this::use);
            price("key", "2");
            price("new", "10");
            List.of("key", "new", "sum").forEach(this::use);
            price("key", null);
            List.of("key", "sum").forEach(this::use);
            price("key", "3");
        });

        assertHealthyWith(1L, 0L, 1L, 2L, 10L, 12L, 0L, 10L);
    }

    @ParameterizedTest
    @EnumSource
    void aBackfillSeesATableThatWasFilledAfterItsTimestamps(Outage outage) {
        during(outage, () -> {
            price("new", "5");
            write(INPUT, "new", "0", DAY_MILLIS);
        });

        assertHealthyWith(5L);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 300, 700, 5_000, 100_000})
    void inCalmAnEventWithAnOldStampSeesTheChangeJustBeforeItAndNobodyIsAsked(long ageMillis) {
        pass(120);
        for (int price = 2; price <= 30; price++) {
            produce(ROWS, price, 0);
            world.timeline().runFor(10 * MILLIS);
            produce(INPUT, 0, ageMillis);
            world.timeline().runFor(1_037 * MILLIS);
        }

        assertRight(30);
    }

    @ParameterizedTest
    @EnumSource
    void aClockThatWasSlowInCalmCountsAsSlowInTheBacklog(Outage outage) {
        pass(10);
        write(INPUT, "key", "0", 3_000);
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", 3_000);
            price("key", "3");
        });

        assertHealthyWith(1L, 2L);
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, STAMPS, 1", "FAILOVER, ARRIVAL, 2", "RESTORE, ARRIVAL, 2"})
    void atLevelTwoItAsksAboutAnEventInABacklogThatIsStampedBeforeItCanHaveBeenSent(
            Outage outage, JoinOrder answer, long row) {
        BroadcastBacklogTest job = startAtLevelTwo(new BroadcastBacklogTest());
        job.useWithAStampFromBefore(outage);
        job.answerAsAdvised(answer);

        job.assertHealthyWith(row);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "FAILOVER", "RESTORE", "GAP"})
    void suchAnEventSeesTheChangeBeforeItAndNobodyIsAsked(Outage outage) {
        useWithAStampFromBefore(outage);

        assertHealthyWith(2L);
    }

    @Test
    void anAnswerKeepsItsMeaningUntilItIsWithdrawn() {
        order(new Remedy.OrderJoin(INPUT, JoinOrder.STAMPS));
        useWithAStampFromBefore(Outage.PAUSE);
        order(new Remedy.OrderJoin(INPUT, JoinOrder.ARRIVAL));
        during(Outage.PAUSE, () -> {
            use("key");
            price("key", "3");
        });
        order(new Remedy.WithdrawJoinOrder(INPUT));
        during(Outage.PAUSE, () -> {
            price("key", "4");
            write(INPUT, "key", "0", 3_000);
            price("key", "5");
        });

        assertHealthyWith(1L, 3L, 4L);
    }

    @Test
    void anAnswerCannotBeWithdrawnAtLevelTwo() {
        RemedyAnswer answer = startAtLevelTwo(new BroadcastBacklogTest()).order(new Remedy.WithdrawJoinOrder(INPUT));

        assertThat(answer.text()).contains("feature level 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aKeyThatHasSeenTheLatestTableInABackfillDoesNotGoBack(int level) {
        BroadcastBacklogTest job = startAtLevelTwo(new BroadcastBacklogTest());
        job.order(new Remedy.RaiseFeatureLevel(Optional.of(level)));
        job.during(Outage.RESTART, () -> {
            job.write(INPUT, "key", "0", DAY_MILLIS);
            List.of("key", "sum").forEach(job::use);
            job.price("key", "2");
        });

        job.assertHealthyWith(2L, 2L, 1L);
    }

    @Test
    void aKeyKeepsWhatItHasSeenWhenTheLevelRisesInABacklog() {
        BroadcastBacklogTest job = startAtLevelTwo(new BroadcastBacklogTest());
        job.during(Outage.RESTART, () -> {
            job.write(INPUT, "key", "0", DAY_MILLIS);
            List.of("needed", "key", "sum").forEach(job::use);
            job.price("key", "2");
        });
        job.order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
        job.price("needed", "9");
        job.pass(40);

        job.assertHealthyWith(2L, 9L, 2L, 1L);
    }

    private void useWithAStampFromBefore(Outage outage) {
        pass(600);
        price("other", "1");
        pass(10);
        long beforeMillis = world.timeline().wallMillis() - 100_000;
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", world.timeline().wallMillis() - beforeMillis);
        });
    }

    @ParameterizedTest
    @CsvSource({"NONE, 30000", "PAUSE, 30000", "FAILOVER, 30000", "RESTART, 86400000", "RESTORE, 86400000"})
    void aChangeThatIsStampedAheadCountsFromWhenItWasRead(Outage outage, long aheadMillis) {
        write(ROWS, "key", "2", -aheadMillis);
        pass(6);
        during(outage, () -> use("key"));

        assertHealthyWith(2L);
    }

    @ParameterizedTest
    @CsvSource({"FAILOVER, -86400000", "PAUSE, -86400000", "PAUSE, 86400000", "FAILOVER, 86400000"})
    void atLevelTwoItAsksAboutAChangeWithAWrongStampThatCameInTheOutage(Outage outage, long ageMillis) {
        BroadcastBacklogTest job = startAtLevelTwo(new BroadcastBacklogTest());
        job.changeWithAWrongStampAndUse(outage, ageMillis);
        job.answerAsAdvised(JoinOrder.ARRIVAL);

        job.assertHealthyWith(2L);
    }

    @ParameterizedTest
    @CsvSource({"FAILOVER, -86400000", "GAP, -86400000", "GAP, 86400000", "RESTART, 86400000"})
    void suchAChangeCountsAndNobodyIsAsked(Outage outage, long ageMillis) {
        changeWithAWrongStampAndUse(outage, ageMillis);

        assertHealthyWith(2L);
    }

    private void changeWithAWrongStampAndUse(Outage outage, long ageMillis) {
        during(outage, () -> {
            write(ROWS, "key", "2", ageMillis);
            use("key");
        });
    }

    @Test
    void aWorkerThatHasReadARowNeedsNoneFromKafka() {
        during(Outage.PAUSE, this::useAndChangeAndCompact);

        assertHealthyWith(1L);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTART", "RESTORE"})
    void aNewWorkerAsksIfKafkaHasCompactedTheRowAndTheAdviceCostsOnlyThatBacklog(Outage outage) {
        during(outage, this::useAndChangeAndCompact);
        restart(cluster.workers());
        pass(30);
        assertThat(laterResults()).isEmpty();
        assertThat(problems().toString())
                .contains("Kafka has compacted it", new Remedy.WithdrawJoinOrder(INPUT).command());
        answerAsAdvised(JoinOrder.ARRIVAL);
        order(new Remedy.WithdrawJoinOrder(INPUT));
        during(Outage.RESTART, () -> {
            use("key");
            price("key", "3");
        });

        assertHealthyWith(2L, 2L);
    }

    @Test
    void aPausedWorkerAsksIfKafkaHasCompactedAChangeThatItHadNotRead() {
        during(Outage.PAUSE, () -> {
            price("other", "1");
            price("key", "5");
            useAndChangeAndCompact();
        });
        answerAsAdvised(JoinOrder.ARRIVAL);

        assertHealthyWith(2L);
    }

    @ParameterizedTest
    @EnumSource
    void whatWasCompactedBeforeTheBacklogIsNoQuestion(Outage outage) {
        price("key", "2");
        pass(10);
        only(ROWS).compactByKey();
        during(outage, () -> {
            List.of("key", "new", "sum").forEach(this::use);
            price("new", "10");
            price("key", "3");
        });

        assertHealthyWith(2L, 0L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void whatWasCompactedAmongLaterChangesIsNoQuestion(Outage outage) {
        during(outage, () -> {
            List.of("new", "sum").forEach(this::use);
            price("other", "10");
            List.of("20", "30").forEach(price -> price("new", price));
            only(ROWS).compactByKey();
        });

        assertHealthyWith(0L, 1L);
    }

    @Test
    void aPausedWorkerAsksIfKafkaHasCompactedTheSuccessorOfTheLastRowThatItRead() {
        Runnable wake = begin(Outage.PAUSE);
        price("key", "4");
        price("key", "5");
        useAndChangeAndCompact();
        wake.run();
        pass(40);
        answerAsAdvised(JoinOrder.ARRIVAL);

        assertHealthyWith(2L);
    }

    @Test
    void anOldGapIsNoQuestionForAnEventThatFollowsTheCommitOfALaterOne() {
        price("key", "2");
        pass(10);
        only(ROWS).compactByKey();
        during(Outage.RESTART, () -> {
            price("new", "10");
            List.of("key", "needed").forEach(this::use);
            write(INPUT, "new", "0", 3_500);
        });
        price("needed", "9");
        pass(40);

        assertHealthyWith(2L, 9L, 0L);
    }

    @Test
    void aRangeThatIsIdleThroughMoreChangesThanAreKeptGoesOn() {
        changeMebibytes(80);
        during(Outage.FAILOVER, () -> {
            use("key");
            price("key", "2");
        });

        assertHealthyWith(1L);
    }

    @Test
    void aRowThatWasOnlySentAgainIsNotLostWithTheChangesThatAreDropped() {
        List.of("needed", "key").forEach(this::use);
        price("key", "1");
        changeMebibytes(40);
        price("needed", "9");
        pass(20);

        assertHealthyWith(9L, 1L);
    }

    @Test
    void changesThatTwoWritersKeptThroughAnOutageOfKafkaAreNoQuestion() {
        List<Runnable> mends =
                List.of(cluster.kafka().takeOffline(INPUT), cluster.kafka().takeOffline(ROWS));
        pass(30);
        write(ROWS, "other", "1", 1_000);
        write(ROWS, "key", "2", 26_000);
        write(INPUT, "key", "0", 29_000);
        write(INPUT, "key", "0", 25_000);
        mends.forEach(Runnable::run);
        pass(20);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void aRangeThatIsBlockedThroughThemAsksOnlyAboutARowThatKafkaHasLostToo() {
        price("steady", "7");
        List.of("needed", "steady", "key").forEach(this::use);
        price("key", "2");
        changeMebibytes(40);
        only(ROWS).compactByKey();
        price("needed", "9");
        pass(20);
        assertThat(laterResults()).containsExactly(9L, 7L);
        assertThat(problems().toString()).contains("Kafka has compacted it");

        order(new Remedy.OrderJoin(INPUT, JoinOrder.ARRIVAL));

        assertHealthyWith(9L, 7L, 2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "PAUSE", "FAILOVER"})
    void aMissingRowThatBlocksIsMendedBySendingItAndOneThatRejectsIsNot(Outage outage) {
        during(outage, () -> {
            List.of("checked", "needed", "needed", "key").forEach(this::use);
            pass(30);
            List.of("key", "checked", "needed").forEach(item -> price(item, "9"));
        });

        assertHealthyWith(9L, 9L, 1L);
    }

    @Test
    void aCallThatIsMendedThatWayAsksItsServiceOnce() {
        during(Outage.RESTART, () -> {
            use("audited");
            price("audited", "9");
        });

        assertHealthyWith(9L);
        assertThat(requests).containsExactly("audited");
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "PAUSE", "FAILOVER"})
    void aTimerThatIsOverdueSeesTheRowsOfItsTime(Outage outage) {
        write(INPUT, "key", "later", 0);
        during(outage, () -> {
            price("key", "2");
            pass(10);
            price("key", "3");
        });

        assertHealthyWith(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "RESTART"})
    void anOverdueTimerDoesNotStopTheOlderEventsOfItsKey(Outage outage) {
        write(INPUT, "key", "much later", 0);
        during(outage, () -> {
            use("key");
            pass(20);
            price("key", "2");
        });

        assertHealthyWith(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aWorkersOwnWrongClockChangesNoRow(long skewMillis) {
        cluster.workers().getFirst().loop().setWallSkewMillis(skewMillis);
        price("key", "2");
        use("key");
        during(Outage.PAUSE, () -> {
            use("key");
            price("key", "3");
            use("key");
        });

        assertThat(laterResults()).containsExactly(2L, 2L, 3L);
    }

    @ParameterizedTest
    @EnumSource
    void aTopicThatWasCreatedAgainServesTheEventsThatWaitedForItAndHasVersionsFromThenOn(Outage outage) {
        cluster.ensureWorkers(outage == Outage.FAILOVER ? 2 : 1);
        pass(2);
        cluster.kafka().recreate(ROWS, 1);
        use("key");
        price("key", "2");
        pass(30);
        Runnable end = begin(outage);
        use("key");
        price("key", "3");
        end.run();
        pass(40);

        assertHealthyWith(2L, 2L);
    }

    @Test
    void anEventSeesTheChangeBeforeItIfBothSendersClocksFellBehindInTheOutage() {
        Runnable mend = cluster.kafka().takeOffline(INPUT);
        pass(100);
        write(ROWS, "key", "2", 60_000);
        write(INPUT, "key", "0", 60_000);
        mend.run();
        pass(20);

        assertHealthyWith(2L);
    }

    @Test
    void atLevelOneABacklogSeesTheLatestRowsUntilTheLevelRises() {
        StagedPrices old = new BroadcastBacklogTest();
        old.cluster.pinFeatureLevel(1);
        old.start();
        for (String price : List.of("2", "3")) {
            old.during(Outage.PAUSE, () -> {
                old.use("key");
                old.price("key", price);
            });
            old.order(new Remedy.RaiseFeatureLevel(Optional.of(2)));
        }

        old.assertHealthyWith(2L, 2L);
    }

    @Test
    void aNewJobsEventsSeeATableThatWasFilledAfterThem() {
        StagedPrices job = new BroadcastBacklogTest();
        job.use("new");
        job.price("new", "5");
        job.start();

        assertThat(job.counts()).containsExactly(5L, 1L);
    }

    private void useAndChangeAndCompact() {
        use("key");
        price("key", "2");
        only(ROWS).compactByKey();
    }

    private void changeMebibytes(int count) {
        IntStream.range(0, count).forEach(_ -> price("large", "0".repeat(1 << 20)));
    }
}
