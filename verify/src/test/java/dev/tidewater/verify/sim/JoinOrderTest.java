package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which row a join gives an event when Kafka's timestamps contradict the order of arrival, and when it asks. */
class JoinOrderTest extends StagedJoin {
    JoinOrderTest() {
        super(JoinWaitsTest.joining());
    }

    @BeforeEach
    void writeTheFirstRow() {
        produce(ROWS, 1, 0);
        pass(30);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1, 200", "ARRIVAL, 2, 200", "STAMPS, 1, 120000", "ARRIVAL, 2, 0"})
    void itAsksAboutAnEventThatWasHeldUpWhileItsRowChanged(JoinOrder answer, long row, long laterMillis) {
        holdUpAnEventAcross(2, laterMillis);
        answerAsAdvised(answer);

        assertHealthyWith(row);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1", "ARRIVAL, 2"})
    void itAsksAboutAnEventInABacklogThatIsStampedBeforeItCanHaveBeenSent(JoinOrder answer, long row) {
        sendAnOldEventAfterAChangeUntil(worker().loop().pause());
        answerAsAdvised(answer);

        assertHealthyWith(row);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1, false", "ARRIVAL, 2, false", "ARRIVAL, 2, true"})
    void aNewOwnerAsksAboutAnEventThatIsStampedBeforeTheLastOneConfirmedAnEnd(
            JoinOrder answer, long row, boolean doAllCrash) {
        produce(INPUT, 0, 0);
        pass(1);
        List<Machine> victims = doAllCrash ? cluster.machines() : cluster.workers();
        victims.forEach(Machine::kill);
        produce(ROWS, 2, 0);
        pass(3);
        produce(INPUT, 0, 8_000);
        victims.forEach(cluster::boot);
        pass(30);
        assertThat(laterResults()).containsExactly(1L);
        assertThat(problems().toString()).contains(new Remedy.OrderJoin("joined", answer).command());

        order(new Remedy.OrderJoin("joined", answer));

        assertHealthyWith(1L, row);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "20000, 0", "3600000, 0", "0, 20000", "-20000, 0", "0, -20000"})
    void aNewOwnerBelievesSoundStampsWhateverItsClockAndTheLastOwners(long oldSkewMillis, long newSkewMillis) {
        worker().loop().setWallSkewMillis(oldSkewMillis);
        for (int event = 0; event < 2; event++) {
            produce(INPUT, 0, 0);
            pass(2);
        }
        cluster.machines().forEach(Machine::kill);
        produce(INPUT, 0, 0);
        pass(3);
        produce(ROWS, 2, 0);
        pass(60);
        cluster.machines().forEach(cluster::boot);
        worker().loop().setWallSkewMillis(newSkewMillis);
        pass(90);

        assertThat(laterResults()).containsExactly(1L, 1L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1", "ARRIVAL, 2"})
    void aQuestionOutlastsARestart(JoinOrder answer, long row) {
        holdUpAnEventAcross(2, 200);
        restart(cluster.machines());
        pass(300);
        answerAsAdvised(answer);

        assertHealthyWith(row);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEventThatAnOutageOfKafkaHeldUpGoesByItsStampAndALaterOneIsAQuestion(boolean isSeen) {
        List<Machine> absent = isSeen ? List.of() : cluster.workers();
        absent.forEach(Machine::kill);
        Runnable mend = isSeen ? cluster.kafka().takeOffline(INPUT) : only(INPUT)::electUncleanedReplica;
        pass(8);
        mend.run();
        absent.forEach(cluster::boot);
        pass(isSeen ? 1 : 20);
        holdUpAnEventAcross(2, 1_000);
        assertHealthyWith(1L);

        pass(45);
        holdUpAnEventAcross(3, 1_000);

        assertThat(problems().toString()).contains("order-join");
    }

    @Test
    void anOutageDoesNotExplainStampsThatRanEarlyBeforeIt() {
        produce(INPUT, 0, 1_800);
        pass(1);
        Runnable mend = cluster.kafka().takeOffline(INPUT);
        pass(8);
        mend.run();
        pass(1);
        holdUpAnEventAcross(2, 1_000);

        assertThat(laterResults()).containsExactly(1L);
        assertThat(problems().toString()).contains("order-join");
    }

    @Test
    void anAnswerInAdvanceOutlastsRestartsAndASavepoint() {
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        restart(cluster.machines());
        pass(30);
        holdUpAnEventAcross(2, 200);
        cluster.startFrom(
                new Origin(saveAndLoseTheJob(), JobSchema.of(cluster.job(), List.of()), false, Assertions::fail)
                        .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        holdUpAnEventAcross(3, 200);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void aJoinThatWentByArrivalHasTheRowOfAHeldEventWhenItComesToGoByStamps() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        produce(ROWS, 2, 0);
        pass(30);
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        produce(INPUT, 0, 50_000);
        pass(5);

        assertHealthyWith(1L);
    }

    @Test
    void itAlsoKnowsWhichRowsItDeletedMeanwhile() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        produce(ROWS, 2, 0);
        pass(200);
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        produce(INPUT, 0, 220_000);
        pass(5);

        assertThat(laterResults()).isEmpty();
        assertThat(problems().toString()).contains("no longer has the row");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeWithAnEarlierStampDoesNotCostAHeldEventItsRowBeforeTheJoinGoesByStamps(boolean wentByArrival) {
        if (wentByArrival) {
            order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        }
        produce(ROWS, 2, 0);
        pass(15);
        produce(ROWS, 3, 17_000);
        pass(1);
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        produce(INPUT, 0, 35_000);
        produce(INPUT, 0, 0);
        pass(5);

        assertHealthyWith(1L, 3L);
    }

    /** The first event is known to be stamped too early, so it sees every change that may have come before it. */
    @ParameterizedTest
    @CsvSource({"ARRIVAL, 2", "STAMPS, 1"})
    void inAGapAnEarlyStampGivesNoSoundEventALaterRow(JoinOrder answer, long row) {
        order(new Remedy.OrderJoin("joined", answer));
        List<Runnable> resumptions = cluster.machines().stream()
                .map(machine -> machine.loop().pause())
                .toList();
        pass(1);
        produce(INPUT, 0, 5_000);
        produce(INPUT, 0, 0);
        pass(1);
        produce(ROWS, 2, 0);
        resumptions.forEach(Runnable::run);
        pass(30);

        assertHealthyWith(row, 1L);
    }

    /** The change is in the window of both events, and only the first has a stamp that cannot be true. */
    @ParameterizedTest
    @CsvSource({"ARRIVAL, 2", "STAMPS, 1"})
    void byArrivalAKeyInABacklogDoesNotGoBackToAnEarlierRow(JoinOrder answer, long row) {
        order(new Remedy.OrderJoin("joined", answer));
        Runnable resume = worker().loop().pause();
        pass(1);
        produce(INPUT, 0, 5_000);
        produce(INPUT, 0, 0);
        world.timeline().runFor(5 * MILLIS);
        produce(ROWS, 2, 0);
        pass(1);
        produce(ROWS, 3, 0);
        resume.run();
        pass(30);

        assertHealthyWith(row, row);
    }

    @Test
    void byArrivalNoBatchOfALingeringSenderGoesBackToAnEarlierRow() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        for (int row = 2; row <= 40; row++) {
            produce(INPUT, 0, 1_000);
            produce(INPUT, 0, 20);
            world.timeline().runFor(row * MILLIS);
            produce(ROWS, row, 0);
            pass(1);
        }

        assertThat(laterResults()).hasSize(78).isSorted();
    }

    @Test
    void anAnswerForAStageWithNoJoinNamesThoseThatHaveOne() {
        assertThat(order(new Remedy.OrderJoin(ROWS, JoinOrder.STAMPS)).toString())
                .contains("REFUSED", "[joined]");
    }

    @Test
    void aChangeThatLeavesTheRowEqualIsNoQuestion() {
        holdUpAnEventAcross(1, 200);

        assertHealthyWith(1L);
    }

    @Test
    void stampsThatInterleaveSlightlyAreNoQuestion() {
        for (int row = 2; row <= 40; row++) {
            produce(ROWS, row, 0);
            world.timeline().runFor(10 * row * MILLIS);
            produce(INPUT, 0, 350);
            pass(1);
        }

        assertThat(laterResults()).hasSize(39);
    }

    @Test
    void theStampsOfBrokersWhoseClocksDifferAreNoQuestion() {
        only(ROWS).stampByOwnClock(0);
        only(INPUT).stampByOwnClock(2_000);
        holdUpAnEventAcross(2, 1_000);

        assertHealthyWith(2L);
    }

    /** The new owner has no marks that show the change to be past, and the row before it is still kept. */
    @Test
    void aBackfillIsNoQuestionAndSeesThePresentRowAfterARestart() {
        produce(ROWS, 2, 0);
        pass(5);
        produce(INPUT, 0, 86_400_000);
        pass(1);
        worker().kill();
        produce(INPUT, 0, 86_400_000);
        cluster.boot(worker());
        pass(30);

        assertHealthyWith(2L, 2L);
    }

    @Test
    void soItDoesInAJobFromASavepointWhichKnowsOfNoConfirmedEnd() throws IOException {
        produce(ROWS, 2, 0);
        pass(5);
        produce(INPUT, 0, 86_400_000);
        pass(1);
        SavepointId saved = saveAndLoseTheJob();
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint taken = catalog.list().getFirst().manifest().orElseThrow();
        catalog.publish(taken.withParts(taken.parts().stream()
                .map(part -> part.withSource(part.source().withConfirmation(Optional.empty())))
                .toList()));
        cluster.startFrom(
                new Origin(saved, JobSchema.of(cluster.job(), List.of()), false, Assertions::fail).allowingRepeats());
        produce(INPUT, 0, 86_400_000);
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        pass(30);

        assertHealthyWith(2L, 2L);
    }

    @Test
    void soItDoesIfTheNewOwnersClockIsBeforeTheConfirmedEnd() {
        produce(ROWS, 2, 0);
        pass(5);
        produce(INPUT, 0, 86_400_000);
        pass(1);
        worker().kill();
        produce(INPUT, 0, 86_400_000);
        cluster.boot(worker());
        worker().loop().setWallSkewMillis(-60_000);
        pass(30);

        assertHealthyWith(2L, 2L);
    }

    @Test
    void byStampsEventsFindTheirsAmongTheVersionsOfAHotRow() {
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        for (int row = 1; row <= 20_000; row++) {
            produce(ROWS, row, 0);
            world.timeline().runFor(10 * MILLIS);
        }
        produce(INPUT, 0, 170_000);
        produce(INPUT, 0, 1_000);
        pass(2);

        assertHealthyWith(3_001L, 19_901L);
    }

    @Test
    void anEventThatWasHeldUpForLongerThanRowsAreKeptGetsALaterRowOnlyWithConsent() {
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        holdUpAnEventAcross(2, 185_000);
        restart(cluster.workers());
        pass(20);

        assertThat(problems().toString()).contains("no longer has the row");
        answerAsAdvised(JoinOrder.ARRIVAL);
        assertHealthyWith(2L);
    }

    @Test
    void itNeedsNoConsentIfTheChangeHasOnlyRepeatedTheRow() {
        holdUpAnEventAcross(1, 185_000);

        assertHealthyWith(1L);
    }

    /** When the event is joined, a change that is still with its sender looks like none at all. */
    @Test
    void aJoinThatKeepsUpDoesNotWaitForAChangeThatIsHeldUpEvenByStamps() {
        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        produce(INPUT, 0, 0);
        pass(5);
        produce(ROWS, 2, 6_000);
        pass(5);

        assertHealthyWith(1L);
    }

    @Test
    void anEventWithAnOldStampSeesTheChangeBeforeItAfterACrash() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        worker().kill();
        pass(10);
        sendAnOldEventAfterAChangeUntil(() -> cluster.boot(worker()));

        assertHealthyWith(2L);
    }

    /** The event is stamped 0.8 s before the change. */
    private void holdUpAnEventAcross(int row, long laterMillis) {
        produce(ROWS, row, 0);
        world.timeline().runFor(laterMillis * MILLIS);
        produce(INPUT, 0, 800 + laterMillis);
        pass(5);
    }

    private void sendAnOldEventAfterAChangeUntil(Runnable endOfOutage) {
        produce(ROWS, 2, 0);
        pass(3);
        produce(INPUT, 0, 5_000);
        endOfOutage.run();
        pass(30);
    }

    private Machine worker() {
        return cluster.workers().getFirst();
    }
}
