package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An output or a journal loses the newest records that it had acknowledged. */
class LostTailsTest extends StagedCounts {
    private static final String LOST_RESULTS = "are gone from counts-0 before offset 2";
    private static final String AWAITED_OUTPUT = "waits for counts-0";
    private static final String AWAITED_BATCHES = "waits until no result of that worker can still be on its way";
    private static final String LOST_COMMITS_FOUND_LATE =
            "lost the last commits in the journal of w1 (counts-0 has 1 of their records)";
    private static final String LOST_COMMITS =
            "lost the last commits in the journal of w1 (counts has 1 of their records)";
    private static final Entry HELD_RESULT = new Entry(Codecs.STRING.encode("key"), Codecs.LONG.encode(3L), List.of());

    private final List<Callable<?>> heldBatches = new ArrayList<>();
    private boolean holdsBatches;
    private long heldProducerId;
    private final List<Callable<?>> heldAppends = new ArrayList<>();
    private @Nullable Machine appendsHeldOf;
    private long unseenRestarts;
    private int fencesToFail;
    private Runnable beforeAFence = () -> {};

    @BeforeEach
    void start() {
        startAndCountTwo();
    }

    @Test
    void anOutputThatLosesItsTailIsReported() {
        loseTheLastResult();
        pass(20);
        assertReported(LOST_RESULTS);
        restart(cluster.workers());
        count(1);
        pass(60);
        assertRightOrUnhealthy(3);
        restart(cluster.machines());
        pass(120);
        assertReported(LOST_RESULTS);

        accept();
        count(1);
        assertThat(counts()).containsExactly(1L, 3L, 4L);
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
    }

    @Test
    void aLossThatItsWorkerStillReportsStaysAccepted() {
        loseTheLastResult();
        pass(20);

        accept();
        restart(cluster.workers());
        pass(60);

        assertThat(problems()).isEmpty();
    }

    @Test
    void anOutputsLossIsFoundAfterAPowerCutThoughTheLogHasGrownAgain() {
        pass(5);
        cluster.machines().forEach(Machine::losePower);
        loseTheLastResult();
        count(5);
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertReported(LOST_RESULTS);
    }

    @Test
    void aLostResultThatTheJournalDoesNotCallPublishedIsWrittenAgain() {
        cluster.machines().forEach(Machine::losePower);
        loseTheLastResult();
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertRight(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anOutputsLossIsFoundLongAfterTheTermHasEnded() {
        restart(cluster.workers());
        pass(60);
        output().electUncleanly(0, (_, _) -> {});
        pass(60);
        restart(cluster.machines());
        loseTheLastResult();
        count(3);
        pass(60);

        assertReported(LOST_RESULTS);
    }

    @Test
    void anOutputsLossIsFoundIfItTookAllThatTheTermHadWritten() {
        restart(cluster.workers());
        pass(30);
        count(1);
        loseTheLastResult();
        count(2);
        pass(30);

        assertReported("are gone from counts-0 before offset 3");
    }

    @Test
    void cleanElectionsRetentionAndCompactionAreNoLoss() {
        for (int round = 0; round < 3; round++) {
            output().electUncleanly(0, (_, _) -> {});
            count(1);
            output().compactByKey();
            journals().forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
            pass(20);
            output().trim(output().extent().end());
            output().rebuildFromRecords();
            restart(cluster.machines());
            pass(60);
        }

        assertRight(5);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aJournalThatLosesItsTailDoublesNoResult() {
        cluster.controllers().forEach(Machine::losePower);
        countOneAndLoseItsCommit(2);
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertBlockedUntilAccepted();
    }

    @Test
    void aJournalsLossIsFoundWhenTheOutputHasForgottenTheProducer() {
        cluster.controllers().forEach(Machine::losePower);
        countOneAndLoseItsCommit(2);
        pass(2 * SimPartition.PRODUCER_EXPIRY_MILLIS / 1_000);
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertBlockedUntilAccepted();
    }

    @Test
    void aJournalThatLosesTheRecoveryPointThatWasReportedGoesBackToAnEarlierOne() {
        countOneAndLoseItsCommit(0);
        cluster.workers().forEach(cluster::boot);
        pass(60);

        assertBlockedUntilAccepted();
    }

    @Test
    void aJournalThatLosesItsTailUnderALiveWorkerKillsNoController() {
        List<Long> kept = journals().stream().map(SimPartition::writtenEnd).toList();
        count(1);
        cutJournalsBackTo(kept);
        pass(10);
        restart(cluster.workers());
        pass(60);

        assertBlockedUntilAccepted();
    }

    @Test
    void aFailoverWaitsForAnOutputThatComesBackLaterThanTheJournal() {
        countOneAndLoseItsCommit(0);
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.workers().forEach(cluster::boot);
        pass(30);
        bringBack.run();
        pass(30);

        assertBlockedUntilAccepted();
    }

    @Test
    void anOutputThatStaysOfflineForLongGetsNoResultTwice() {
        Runnable bringBack = loseACommitWhileTheOutputIsOffline();
        bringBack.run();
        pass(30);

        assertBlockedUntilAccepted(LOST_COMMITS_FOUND_LATE);
    }

    @Test
    void anOperatorCanEndTheWaitForAnOutputWhichIsThenAskedLater() {
        Runnable bringBack = loseACommitWhileTheOutputIsOffline();
        assertReported(AWAITED_OUTPUT);
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(operator.status().orElseThrow().workers())
                .noneMatch(worker -> worker.term().number() == 1);

        restart(cluster.controllers());
        bringBack.run();
        pass(60);

        assertReported("lost the last commits in the journal of w1 (counts-0 has 1 of their records)");
        accept();
    }

    @Test
    void anOutputWhoseBrokerRejectsTheLoginIsWaitedForAndThenAskedLater() {
        AtomicBoolean isDenied = new AtomicBoolean(true);
        cluster.tap((_, ports) -> LogTap.denying(
                ports,
                (_, arguments) -> isDenied.get()
                        && arguments != null
                        && arguments[0] instanceof Partition partition
                        && partition.topic().equals(COUNTS.topic())
                        && arguments[arguments.length - 1] instanceof Consumer));
        loseACommitWhileTheOutputIsOffline().run();
        assertReported(AWAITED_OUTPUT);
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(60);

        isDenied.set(false);
        pass(60);

        assertReported("lost the last commits in the journal of w1 (counts-0 has 1 of their records)");
    }

    @Test
    void aSoundJobGoesOnByItselfWhenTheAwaitedOutputIsBack() {
        Runnable bringBack = restartAfterAnElectionWithTheOutputAway();
        assertReported(AWAITED_OUTPUT);

        bringBack.run();
        count(1);
        pass(30);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aFailoverAfterAnElectionThatLostNothingDoesNotWaitForAnOutput() {
        Runnable bringBack = restartAfterAnElectionWithTheOutputAway();

        count(1);
        send("key", "bad");
        pass(2);
        assertThat(deadLetters()).hasSize(1);

        bringBack.run();
        pass(30);
        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    /** The journal's last restatement is all that a new leader reads, and it has no result. */
    @Test
    void aNewLeaderAsksAnOutputThatWasSilentBeforeItsResultsGoOn() {
        Runnable bringBack = loseACommitWhileTheOutputIsOffline();
        restart(cluster.controllers());
        pass(30);
        bringBack.run();
        pass(30);

        assertBlockedUntilAccepted(LOST_COMMITS_FOUND_LATE);
    }

    /** Returns what brings the output back. */
    private Runnable restartAfterAnElectionWithTheOutputAway() {
        pass(4);
        cluster.machines().forEach(Machine::losePower);
        pass(2);
        journals().forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.machines().forEach(cluster::boot);
        pass(90);
        return bringBack;
    }

    @Test
    void aDeeperLossAfterAnAcceptedOneIsReported() {
        count(2);
        loseTheLastResult();
        pass(20);
        accept();

        loseTheLastResult();
        pass(20);

        assertReported("are gone from counts-0 before offset 3");
    }

    /** The journal's one election looks clean, as an unclean one does only if the topic's settings allow those. */
    @Test
    void aLostCommitsResultThatArrivesAfterTheCheckIsNotDoubledInSilence() throws Exception {
        Machine paused = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        pass(15);
        assertRight(3);

        // A leader that has fenced the producer would refuse the batch.
        output().electUncleanly(0, (_, _) -> {});
        wake.run();
        deliverTheHeldResult();
        pass(120);

        assertRightOrUnhealthy(3);
        assertReported(LOST_COMMITS_FOUND_LATE);
    }

    @Test
    void aPausedWorkersLostResultIsWaitedForAndNotDoubled() throws Exception {
        Machine paused = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(15);
        List<String> duringThePause = problems();

        wake.run();
        heldBatches.getFirst().call();
        pass(120);

        assertBlockedUntilAccepted();
        assertThat(duringThePause).anyMatch(problem -> problem.contains(AWAITED_BATCHES));
    }

    @Test
    void aLostResultThatNeverArrivesIsPublishedOnceByTheNextOwner() throws Exception {
        Machine paused = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(60);
        assertRight(3);

        wake.run();
        heldBatches.getFirst().call();
        pass(120);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aLostCommitThatItsWorkerHadReportedIsALossWhateverTheOutputsSay() throws Exception {
        Machine paused = workerBesideASpare();
        // This commit restates, so the next is no recovery point.
        send("key", "fill");
        world.timeline().runFor(Timeline.SECONDS / 5);
        List<Long> kept = commitAndHoldTheResult();
        world.timeline().runFor(Timeline.SECONDS / 3);
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        pass(10);

        wake.run();
        heldBatches.getFirst().call();
        pass(60);

        assertRight(3);
        assertReported("it lacks commits that are known to have counted");
    }

    @Test
    void aKilledWorkersLostResultThatIsHeldUpOutsideItsProcessIsNotDoubled() {
        killAWorkerAndLoseTheCommitOfItsHeldResult();
        pass(6);

        deliverTheHeldResult();
        restart(cluster.controllers());
        pass(120);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aFenceThatFailsIsTriedAgain() {
        fencesToFail = 2;
        tapTheControllers();

        aKilledWorkersLostResultThatIsHeldUpOutsideItsProcessIsNotDoubled();

        assertThat(fencesToFail).isZero();
    }

    @Test
    void aFailoverGoesOnIfNoFenceCanBePlacedAndTheRepeatIsReported() {
        fencesToFail = Integer.MAX_VALUE;
        tapTheControllers();
        killAWorkerAndLoseTheCommitOfItsHeldResult();
        pass(6);
        assertRight(3);

        deliverTheHeldResult();
        pass(120);

        assertReported(LOST_COMMITS_FOUND_LATE);
    }

    @Test
    void aLostResultThatArrivesJustBeforeTheFenceStopsTheFailover() {
        tapTheControllers();
        beforeAFence = this::deliverTheHeldResult;
        killAWorkerAndLoseTheCommitOfItsHeldResult();
        pass(60);

        assertBlockedUntilAccepted();
    }

    @Test
    void aPausedWorkersLostResultIsRefusedAfterOneElection() throws Exception {
        Machine paused = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        assertRefusedAfterThePause(paused, () -> cutJournalsBackTo(kept));
    }

    @Test
    void aPausedWorkersLostResultIsRefusedWhereABrokerCanLoseATailAndKeepItsLeaderEpoch() throws Exception {
        unseenRestarts = 1;
        Machine paused = workerBesideASpareUnderTappedControllers();
        List<Long> kept = commitAndHoldTheResult();
        assertRefusedAfterThePause(paused, () -> truncateJournals(kept));
    }

    @Test
    void aLostResultThatHadNotLeftItsWorkerIsNotSentToANewLeader() throws Exception {
        Machine paused = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        pass(15);

        output().electUncleanly(0, (_, _) -> {});
        wake.run();
        heldBatches.getFirst().call();
        pass(120);

        assertRight(3);
    }

    /**
     * The held result was on its way to a broker that did not lead during the failover, and so knows of no fence. The failover does not wait
     * for it, since every restart of a whole cluster would then wait too.
     */
    @Test
    void aLostResultThatIsHeldUpUntilItsOutputHasAnotherLeaderIsDoubledAndReported() throws Exception {
        Machine killed = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        killed.kill();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(6);
        assertRight(3);

        output().electUncleanly(0, (_, _) -> {});
        List<Entry> three = new ArrayList<>();
        output().showRecords((_, entry) -> three.add(entry));
        output().writeIdempotently(heldProducerId, three.getLast());
        restart(cluster.controllers());
        pass(120);

        assertReported(LOST_COMMITS_FOUND_LATE);
        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L);
    }

    @Test
    void aFenceThatTakesTheOffsetOfALostCommitStopsTheWorkerAllTheSame() {
        Machine paused = workerBesideASpare();
        Set<String> controllers =
                cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        world.weather().cut(Set.of(paused.host()), controllers);
        world.weather().cut(controllers, Set.of(paused.host()));
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(60);
        assertRight(3);

        send("key", "bad");
        wake.run();
        pass(30);

        List<Entry> rejected = new ArrayList<>();
        only(REJECTS).showRecords((_, entry) -> rejected.add(entry));
        assertThat(rejected).hasSize(1);
    }

    @Test
    void aCommitThatWasSentInTimeAndLandsBehindSuchAFenceStopsTheWorkerToo() throws Exception {
        Machine paused = workerBesideASpare();
        cutFromTheControllers(paused);
        List<Long> kept = commitAndHoldTheResult();
        appendsHeldOf = paused;
        send("key", "bad");
        assertThat(world.timeline().runUntil(() -> !heldAppends.isEmpty(), Timeline.SECONDS))
                .isTrue();
        appendsHeldOf = null;
        Runnable wake = paused.loop().pause();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(60);
        assertRight(3);

        wake.run();
        heldAppends.getFirst().call();
        pass(30);

        assertThat(deadLetters()).hasSize(1);
    }

    @Test
    void aLaterTermsCommitStopsTheWorkerOnceSuchAFenceHasBeenTrimmed() {
        Machine paused = workerBesideASpare();
        cutFromTheControllers(paused);
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        int own = IntStream.range(0, kept.size())
                .filter(index -> journals().get(index).writtenEnd() > kept.get(index))
                .findFirst()
                .orElseThrow();
        SimPartition journal = journals().get(own);
        long afterTheFence = journal.writtenEnd();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(60);
        assertThat(journal.writtenEnd()).isEqualTo(afterTheFence);
        cluster.ensureWorkers(journals().size() + 1);
        assertThat(world.timeline().runUntil(() -> journal.extent().end() > afterTheFence, 30 * Timeline.SECONDS))
                .isTrue();
        // As the controller does if the next term's recovery point lies there.
        journal.trim(afterTheFence);

        send("key", "bad");
        wake.run();
        pass(30);

        assertThat(deadLetters()).hasSize(1);
    }

    @Test
    void aLateResultIsReportedWhereABrokerCanLoseATailAndKeepItsLeaderEpoch() throws Exception {
        unseenRestarts = 1;
        Machine paused = workerBesideASpareUnderTappedControllers();
        List<Long> kept = commitAndHoldTheResult();
        Runnable wake = paused.loop().pause();
        truncateJournals(kept);
        pass(15);
        assertRight(3);

        // A leader that has fenced the producer would refuse the batch.
        output().electUncleanly(0, (_, _) -> {});
        wake.run();
        deliverTheHeldResult();
        pass(120);

        assertRightOrUnhealthy(3);
        assertReported(LOST_COMMITS_FOUND_LATE);
    }

    @Test
    void aFailoverWaitsForAnOutputWhereABrokerCanLoseATailAndKeepItsLeaderEpoch() {
        unseenRestarts = 1;
        cluster.tap(this::holdingBatches);
        cluster.controllers().forEach(Machine::losePower);
        pass(4);
        List<Long> kept = journals().stream().map(SimPartition::writtenEnd).toList();
        count(1);
        cluster.workers().forEach(Machine::losePower);
        pass(2);
        truncateJournals(kept);
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.machines().forEach(cluster::boot);
        pass(30);
        bringBack.run();
        pass(30);

        assertBlockedUntilAccepted(LOST_COMMITS_FOUND_LATE);
    }

    @Test
    void aWorkerThatWasSeenToExitIsNotWaitedForOnceItsAddressHasGoneSilent() {
        Machine killed = workerBesideASpareUnderTappedControllers();
        Runnable bringBack = cluster.kafka().takeOffline(Cluster.TOPICS.journal());
        killed.kill();
        pass(1);
        cutFromTheControllers(killed);
        electInEveryJournal();
        electInEveryJournal();
        bringBack.run();

        assertServedWithin(8);
    }

    @Test
    void aNewLeaderDoesNotBeginTheWaitForAVanishedWorkerAgain() {
        workerBesideASpare().losePower();
        electInEveryJournal();
        electInEveryJournal();
        send("key", "count");
        pass(15);
        restart(cluster.controllers());
        pass(15);
        assertRight(2);
        assertReported(AWAITED_BATCHES);

        journals().forEach(SimPartition::age);
        restart(cluster.controllers());
        pass(15);

        assertRight(3);
    }

    @Test
    void aPausedWorkerIsReplacedAtOnceAfterOneElection() {
        workerBesideASpare().loop().pause();
        electInEveryJournal();

        assertServedWithin(5);
    }

    @Test
    void aKilledWorkerIsReplacedAtOnceAfterTwoElections() {
        workerBesideASpare().kill();
        electInEveryJournal();
        electInEveryJournal();

        assertServedWithin(3);
    }

    @Test
    void aWorkerThatComesBackFromAPowerCutGoesOnAtOnceAfterTwoElections() {
        pass(4);
        cluster.workers().forEach(Machine::losePower);
        electInEveryJournal();
        electInEveryJournal();
        cluster.workers().forEach(cluster::boot);

        assertServedWithin(5);
    }

    @Test
    void aWorkerThatStaysOffIsReplacedAtOnceAfterTwoElectionsThatLostNothing() {
        workerBesideASpare().losePower();
        electInEveryJournal();
        electInEveryJournal();
        send("key", "count");
        pass(5);
        List<Long> early = counts();
        pass(120);

        assertRight(3);
        assertThat(problems()).isEmpty();
        KnownBug.expectFailure("SK2", "but was: 2", () -> assertThat(early).hasSize(3));
    }

    /** The controller sees the same as in the last test until the result arrives, and the new leader would know of no fence. */
    @Test
    void aSilentWorkersLostResultThatReachesAnotherLeaderIsNotDoubled() {
        Machine silent = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        silent.losePower();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(15);

        output().electUncleanly(0, (_, _) -> {});
        deliverTheHeldResult();
        pass(120);

        assertBlockedUntilAccepted();
    }

    @Test
    void anOperatorCanEndTheWaitForTheResultsOfAWorkerThatHasVanished() {
        workerBesideASpare().losePower();
        electInEveryJournal();
        electInEveryJournal();
        pass(6);
        assertReported(AWAITED_BATCHES);

        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);

        assertServedWithin(1);
    }

    @Test
    void aPlatformsWordThatTheMachineIsOffEndsTheWaitUnderTheNextLeaderToo() {
        Machine gone = workerBesideASpare();
        gone.losePower();
        electInEveryJournal();
        electInEveryJournal();
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        pass(6);
        assertReported("tidewater worker-gone --worker " + gone.workerId());

        assertThat(order(new Remedy.WorkerGone(gone.workerId())).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        restart(cluster.controllers());
        bringBack.run();

        assertServedWithin(10);
    }

    @Test
    void thatWordAcceptsNoLoss() {
        Machine gone = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        gone.losePower();
        deliverTheHeldResult();
        cutJournalsBackTo(kept);
        electInEveryJournal();
        pass(6);
        assertReported(AWAITED_BATCHES);

        assertThat(order(new Remedy.WorkerGone(gone.workerId())).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(3);

        assertBlockedUntilAccepted();
    }

    @Test
    void thatWordIsRefusedForAWorkerThatIsAliveOrUnknown() {
        assertThat(List.of(cluster.workers().getFirst().workerId(), "nobody"))
                .allMatch(worker -> order(new Remedy.WorkerGone(worker)).kind() == RemedyAnswer.Kind.REFUSED);
    }

    @Test
    void anOutputsLossIsFoundAfterTheJournalWasReplaced() {
        pass(5);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(120);
        assertRight(2);
        assertThat(problems()).isEmpty();

        loseTheLastResult();
        pass(30);
        count(1);
        pass(120);

        assertRightOrUnhealthy(3);
        assertReported(LOST_RESULTS);
    }

    @Test
    void anOutputsLossIsFoundThoughItWasOfflineWhileTheJournalWasReplaced() {
        pass(5);
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(60);

        loseTheLastResult();
        bringBack.run();
        pass(30);

        assertReported(LOST_RESULTS);
    }

    @Test
    void theResultsOfAWorkerThatDiedWithItsJournalAreWatchedByTheNextLeader() {
        pass(60);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.workers().forEach(Machine::kill);
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal(true)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        restart(cluster.controllers());
        bringBack.run();
        pass(30);

        loseTheLastResult();
        pass(30);

        assertReported(LOST_RESULTS);
    }

    @Test
    void whatDoesNoHarmToAnOutputIsNoLossAfterTheJournalWasReplaced() {
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(20);
        output().electUncleanly(0, (_, _) -> {});
        assertThat(order(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        output().compactByKey();
        output().electUncleanly(0, (_, _) -> {});
        pass(60);
        assertThat(problems()).isEmpty();

        cleanElectionsRetentionAndCompactionAreNoLoss();
    }

    private void killAWorkerAndLoseTheCommitOfItsHeldResult() {
        Machine killed = workerBesideASpare();
        List<Long> kept = commitAndHoldTheResult();
        killed.kill();
        cutJournalsBackTo(kept);
        electInEveryJournal();
    }

    private void deliverTheHeldResult() {
        output().writeIdempotently(heldProducerId, HELD_RESULT);
    }

    private void assertRefusedAfterThePause(Machine paused, Runnable loseTheCommit) throws Exception {
        Runnable wake = paused.loop().pause();
        loseTheCommit.run();
        pass(15);
        assertRight(3);

        wake.run();
        heldBatches.getFirst().call();
        pass(120);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    private void tapTheControllers() {
        cluster.tap(this::holdingBatches);
        restart(cluster.controllers());
    }

    private Machine workerBesideASpareUnderTappedControllers() {
        tapTheControllers();
        return workerBesideASpare();
    }

    private void cutFromTheControllers(Machine worker) {
        Set<String> controllers =
                cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        world.weather().cut(Set.of(worker.host()), controllers);
        world.weather().cut(controllers, Set.of(worker.host()));
    }

    private List<Entry> deadLetters() {
        List<Entry> rejected = new ArrayList<>();
        only(REJECTS).showRecords((_, entry) -> rejected.add(entry));
        return rejected;
    }

    private void truncateJournals(List<Long> ends) {
        for (int i = 0; i < ends.size(); i++) {
            journals().get(i).truncate(ends.get(i));
        }
    }

    private Machine workerBesideASpare() {
        cluster.tap(this::holdingBatches);
        restart(cluster.workers());
        pass(30);
        Machine worker = cluster.workers().getFirst();
        cluster.ensureWorkers(2);
        pass(15);
        return worker;
    }

    /** Returns where the journals ended before. */
    private List<Long> commitAndHoldTheResult() {
        List<Long> kept = journals().stream().map(SimPartition::writtenEnd).toList();
        holdsBatches = true;
        send("key", "count");
        assertThat(world.timeline().runUntil(() -> !heldBatches.isEmpty(), Timeline.SECONDS))
                .isTrue();
        holdsBatches = false;
        return kept;
    }

    /** It loses nothing. A time with no leader takes a leader epoch just as this does. */
    private void electInEveryJournal() {
        journals().forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
    }

    private void assertServedWithin(long seconds) {
        send("key", "count");
        pass(seconds);
        assertRight(3);
        pass(120);
        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    /** A batch that is held has passed the engine's last look at the clock, as one in the client's buffer has. */
    private Ports holdingBatches(Machine machine, Ports ports) {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, arguments) -> {
                    if (holdsBatches && method.getName().equals("publish")) {
                        heldProducerId = (long) arguments[1];
                        heldBatches.add(() -> method.invoke(ports.log(), arguments));
                        return null;
                    }
                    if (machine.equals(appendsHeldOf) && method.getName().equals("append")) {
                        heldAppends.add(() -> method.invoke(ports.log(), arguments));
                        return null;
                    }
                    if (method.getName().equals("fenceProducer")
                            && arguments[0].equals(new Partition(COUNTS.topic(), 0))) {
                        beforeAFence.run();
                        if (fencesToFail > 0) {
                            fencesToFail--;
                            Consumer.class
                                    .getMethod("accept", Object.class)
                                    .invoke(arguments[3], Result.failed(Result.Fault.UNAVAILABLE, "no coordinator"));
                            return null;
                        }
                    }
                    return method.getName().equals("unseenRestarts")
                            ? unseenRestarts
                            : method.invoke(ports.log(), arguments);
                });
        Network twoLanes = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, method, arguments) -> {
                    if (method.getName().equals("connect")) {
                        // The real network dials once for each lane.
                        method.invoke(ports.network(), arguments);
                    }
                    return method.invoke(ports.network(), arguments);
                });
        return ports.withLog(log).withNetwork(twoLanes);
    }

    private Runnable loseACommitWhileTheOutputIsOffline() {
        cluster.controllers().forEach(Machine::losePower);
        countOneAndLoseItsCommit(2);
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.machines().forEach(cluster::boot);
        pass(150);
        return bringBack;
    }

    private void countOneAndLoseItsCommit(long secondsDown) {
        pass(4);
        List<Long> kept = journals().stream().map(SimPartition::writtenEnd).toList();
        count(1);
        assertRight(3);
        cluster.workers().forEach(Machine::losePower);
        pass(secondsDown);
        cutJournalsBackTo(kept);
    }

    private void cutJournalsBackTo(List<Long> ends) {
        for (int i = 0; i < ends.size(); i++) {
            journals().get(i).truncate(ends.get(i));
            journals().get(i).electUncleanly(0, (_, _) -> {});
        }
    }

    private void assertBlockedUntilAccepted() {
        assertBlockedUntilAccepted(LOST_COMMITS);
    }

    private void assertBlockedUntilAccepted(String report) {
        assertRight(3);
        assertReported(report);
        restart(cluster.controllers());
        pass(60);
        assertRight(3);
        assertReported(report);

        accept();
        count(1);
        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
    }

    private void assertReported(String loss) {
        assertThat(problems()).anyMatch(problem -> problem.contains(loss) && problem.contains("accept-loss"));
    }

    private void accept() {
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(30);
        assertThat(problems()).isEmpty();
    }

    private void loseTheLastResult() {
        assertThat(output().electUncleanly(1, (_, _) -> {})).isOne();
    }

    private SimPartition output() {
        return only(COUNTS.topic());
    }

    private List<SimPartition> journals() {
        return cluster.kafka().partitions(Cluster.TOPICS.journal());
    }
}
