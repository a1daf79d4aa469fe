package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Some sender of events or of prices has a wrong clock. An event's result is the price of its key. */
class BroadcastClocksTest extends StagedPrices {
    private static final int CALM_EVENTS = 25;

    BroadcastClocksTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get(key)))));
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, 3000", "FAILOVER, 3000", "RESTORE, 3000", "PAUSE, 30000", "RESTART, 30000"})
    void aSlowSenderAmongSoundOnesMissesNoChangeInABacklog(Outage outage, long slowMillis) {
        pass(60);
        write(INPUT, "key", "0", slowMillis);
        use("key");
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", slowMillis);
        });

        assertHealthyWith(1L, 1L, 2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "FAILOVER", "GAP"})
    void anElectionInTheOutageDoesNotExcuseASlowSender(Outage outage) {
        pass(60);
        write(INPUT, "key", "0", 3_000);
        use("key");
        during(outage, () -> {
            only(INPUT).electUncleanedReplica();
            price("key", "2");
            write(INPUT, "key", "0", 3_000);
        });

        assertHealthyWith(1L, 1L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void aTableWhoseClockWasFastInCalmCountsAsFastInTheBacklog(Outage outage) {
        write(ROWS, "key", "2", -3_000);
        pass(6);
        during(outage, () -> {
            write(ROWS, "key", "3", -3_000);
            use("key");
            write(ROWS, "key", "4", -3_000);
        });

        assertHealthyWith(3L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "GAP"})
    void aSlowSenderThatBeginsInAShortPauseMissesNoChange(Outage outage) {
        pass(60);
        Runnable wake = begin(outage);
        pass(3);
        write(INPUT, "other", "0", 8_000);
        price("key", "2");
        write(INPUT, "key", "0", 8_000);
        wake.run();
        pass(20);

        assertHealthyWith(0L, 2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "GAP"})
    void aSlowSenderIsNoticedThoughItsRecordsAreNeverReadPromptly(Outage outage) {
        pass(60);
        Runnable wake = begin(outage);
        write(INPUT, "key", "0", 5_000);
        wake.run();
        pass(5);
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", 5_000);
            price("key", "3");
        });

        assertHealthyWith(1L, 2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "GAP"})
    void clocksThatHaveLongBeenSoundAreBelievedAgain(Outage outage) {
        pass(10);
        write(ROWS, "other", "1", -3_000);
        write(INPUT, "key", "0", 3_000);
        pass(610);
        use("key");
        price("key", "2");
        during(outage, () -> {
            use("key");
            price("key", "3");
        });

        assertHealthyWith(1L, 1L, 2L);
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, 300, 0",
        "FAILOVER, 300, 0",
        "RESTORE, 300, 0",
        "PAUSE, 0, -300",
        "RESTART, 0, -300",
        "FAILOVER, 300, -300",
        "FAILOVER, 300, 300",
        "FAILOVER, -300, -300",
        "FAILOVER, 0, 0",
        "GAP, 300, -300",
        "GAP, 300, 300",
        "GAP, 0, 0"
    })
    void aSmallErrorThatWasSteadyInCalmShiftsNoRow(Outage outage, long eventAgeMillis, long rowAgeMillis) {
        alternateInCalm(eventAgeMillis, rowAgeMillis);
        during(outage, () -> useBetweenTwoChanges(eventAgeMillis, rowAgeMillis));

        assertThat(problems()).isEmpty();
        assertThat(laterResults()).hasSize(CALM_EVENTS + 1).endsWith(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILOVER", "RESTART"})
    void aSoundEventEndsTheAllowanceForASmallErrorThatNobodyHasShownForTenMinutes(Outage outage) {
        alternateInCalm(300, 0);
        pass(601);
        use("key");
        during(outage, () -> useBetweenTwoChanges(0, 0));

        assertThat(laterResults()).hasSize(CALM_EVENTS + 2).endsWith(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "FAILOVER"})
    void aSenderWhoseClockFallsBehindInTheOutageMissesNoChange(Outage outage) {
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", 3_000);
            price("key", "3");
        });

        assertHealthyWith(2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, -3_000})
    void aTablesClockThatGoesWrongInTheOutageShiftsNoRow(long ageMillis) {
        during(Outage.FAILOVER, () -> {
            write(ROWS, "key", "2", ageMillis);
            use("key");
            write(ROWS, "key", "3", ageMillis);
        });

        assertHealthyWith(2L);
    }

    /** The log is the same as if the event had been sent before the change, by a sound clock. */
    @ParameterizedTest
    @EnumSource(names = {"GAP", "RESTART", "RESTORE"})
    void inAGapTheStampOfAClockThatHasNewlyFallenBehindDecides(Outage outage) {
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", 3_000);
        });

        assertHealthyWith(1L);
    }

    @Test
    void aShortGapInTheTicksBoundsWhatAWrongClockCanMiss() {
        sendInAShortGap(0, 8_000, 0);

        assertHealthyWith(2L);
    }

    @Test
    void anEventThatIsStampedAheadSeesNoChangeFromAfterItsGap() {
        sendInAShortGap(0, -20_000, 0);

        assertHealthyWith(2L);
    }

    @Test
    void anEventInAGapSeesAnEarlierChangeThatIsStampedAhead() {
        sendInAShortGap(-4_000, 0, 0);

        assertHealthyWith(2L);
    }

    @Test
    void anEventInAGapSeesNoChangeFromAfterItThatIsStampedBack() {
        sendInAShortGap(0, -1_000, 20_000);

        assertHealthyWith(2L);
    }

    /** The price is 2 before the gap, and 3 after it. Some row must change within it, or its two ends would be one cut. */
    private void sendInAShortGap(long changeAgeMillis, long eventAgeMillis, long laterChangeAgeMillis) {
        during(Outage.PAUSE, () -> {
            pass(10);
            write(ROWS, "key", "2", changeAgeMillis);
            List<Runnable> wakes = cluster.controllers().stream()
                    .map(each -> each.loop().pause())
                    .toList();
            write(INPUT, "key", "0", eventAgeMillis);
            price("other", "9");
            wakes.forEach(Runnable::run);
            pass(5);
            write(ROWS, "key", "3", laterChangeAgeMillis);
        });
    }

    /**
     * The event may have been held through the outage, or its sender may be slow and have answered the change. The job sees the same in
     * both runs, and the second must not miss the change. The event comes just before Kafka is back, or just after.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventSeesEveryChangeThatAnotherWriterDeliveredFirst(boolean isWatched) {
        List<Runnable> mends =
                List.of(cluster.kafka().takeOffline(INPUT), cluster.kafka().takeOffline(ROWS));
        pass(30);
        write(ROWS, "key", "2", 1_000);
        write(ROWS, "other", "1", 26_000);
        if (isWatched) {
            mends.forEach(Runnable::run);
            pass(3);
            write(INPUT, "key", "0", 28_000);
        } else {
            write(INPUT, "key", "0", 25_000);
            mends.forEach(Runnable::run);
        }
        pass(20);

        assertHealthyWith(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "PAUSE", "RESTART"})
    void anEventMissesNoChangeOfAFastWriterThatASoundOneHasFollowed(Outage outage) {
        during(outage, () -> {
            write(ROWS, "key", "2", -25_000);
            price("other", "1");
            use("key");
        });

        assertHealthyWith(2L);
    }

    @Test
    void aSoundSendersKeyGetsNoAllowanceForAnotherSendersClock() {
        useInABacklogAfterASlowEventOfAnotherKey(0);

        assertHealthyWith(0L, 1L, 2L);
    }

    @Test
    void aSlowSenderMissesNoChangeUnderAKeyThatOnlySoundOnesHadUsed() {
        useInABacklogAfterASlowEventOfAnotherKey(3_000);

        assertHealthyWith(0L, 1L, 2L);
    }

    private void useInABacklogAfterASlowEventOfAnotherKey(long ageMillis) {
        pass(60);
        write(INPUT, "other", "0", 3_000);
        use("key");
        during(Outage.PAUSE, () -> {
            price("key", "2");
            write(INPUT, "key", "0", ageMillis);
            price("key", "3");
        });
    }

    private void alternateInCalm(long eventAgeMillis, long rowAgeMillis) {
        for (int event = 0; event < CALM_EVENTS; event++) {
            write(ROWS, "key", "1", rowAgeMillis);
            write(INPUT, "key", "0", eventAgeMillis);
        }
    }

    private void useBetweenTwoChanges(long eventAgeMillis, long rowAgeMillis) {
        produce(ROWS, 2, rowAgeMillis);
        world.timeline().runFor(50 * MILLIS);
        produce(INPUT, 0, eventAgeMillis);
        world.timeline().runFor(50 * MILLIS);
        produce(ROWS, 3, rowAgeMillis);
    }
}
