package dev.tidewater.verify.sim;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats at feature level 2 some tests whose safeguards matter only where no order is recorded. A job runs so until its upgrade is over. */
class LevelTwoTest {
    @ParameterizedTest
    @ValueSource(longs = {20, 100, 300})
    void aJoinTakesNoLingeringSenderForAWrongClock(long heldMillis) {
        JoinWaitsTest job = new JoinWaitsTest();
        job.cluster.pinFeatureLevel(2);
        job.start();

        job.anEventThatItsSenderHeldUpDoesNotSeeAChangeThatWasSentAfterItArrived(heldMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJoinKeepsTheRowBeforeASupersededChange(boolean wentByArrival) {
        JoinOrderTest job = new JoinOrderTest();
        job.cluster.pinFeatureLevel(2);
        job.start();
        job.writeTheFirstRow();

        job.aChangeWithAnEarlierStampDoesNotCostAHeldEventItsRowBeforeTheJoinGoesByStamps(wentByArrival);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLookupMissesNoChangeThroughMovesKillsAndSickBrokers(int seed) {
        BroadcastFaultsTest job = new BroadcastFaultsTest();
        job.cluster.pinFeatureLevel(2);
        job.start();

        job.throughMovesKillsAndSickBrokersEachEventSeesWhatWasWrittenBeforeItAndNoKeyGoesBack(seed);
    }

    @Test
    void aLookupThatIsStartedAheadOfItsTurnSeesNoOldTable() {
        BroadcastFaultsTest job = new BroadcastFaultsTest();
        job.cluster.pinFeatureLevel(2);
        job.start();

        job.eventsThatAreStartedAheadOfTheirTurnAreNeitherLostNorShownAnOldTable();
    }

    @Test
    void aLookupBehindAWaitingCallIsNotStartedUntilItsTableIsConfirmed() {
        LookupsAheadTest job = new LookupsAheadTest();
        job.staged.cluster.pinFeatureLevel(2);

        job.anEventBehindAWaitingCallIsNotStartedUntilItsTableIsConfirmed();
    }

    @Test
    void aTimerWaitsForATableThatCannotBeRead() {
        BroadcastFaultsTest job = new BroadcastFaultsTest();
        job.cluster.pinFeatureLevel(2);
        job.start();

        job.eventsAndTimersWaitForATableThatCannotBeReadAndTheStatusNamesIt();
    }
}
