package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.SlowMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker is borne with for as long as leaving it would cost. Here its state takes over a minute to move, as 10 GB do. */
class CostlyFailoverTest extends StagedFleet {
    private static final long BYTES_PER_SECOND = 10;

    private final List<Machine> original = new ArrayList<>();

    CostlyFailoverTest() {
        super(6, Sizes.transferring(BYTES_PER_SECOND));
    }

    @BeforeEach
    void start() {
        startUnderLoad(3, 2);
        original.addAll(activeWorkers());
        assertThat(status().workers().stream()
                        .flatMap(worker -> worker.ranges().stream())
                        .mapToLong(RangeStatus::bytes)
                        .sum())
                .isGreaterThan(3 * 60 * BYTES_PER_SECOND);
    }

    @Test
    void aLinkThatStallsForASecondIsWaitedFor() {
        stallALink(1);

        assertNobodyWasFenced();
    }

    @Test
    void stallsOfThreeSecondsAreWaitedForOnceTwoHavePassedByThemselves() {
        for (int stalls = 0; stalls < 3; stalls++) {
            world.timeline()
                    .runUntil(() -> problems().isEmpty() && status().plan().finished(), 200_000 * MILLIS);
            assertThat(problems()).isEmpty();
            stallALink(3);
            pass(5);
        }

        assertThat(fences()).isEqualTo(2);
        assertEveryEventIsAnswered();
    }

    @Test
    void aNewOwnerWhoseDiskAndLinkAreSwampedForAWhileKeepsWhatItHasCopied() {
        Machine busy = growByOne();
        Runnable drain = busy.disk().slowDown(2_000 * MILLIS);
        world.timeline().runFor(300 * MILLIS);
        Runnable reconnect = SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, busy);
        world.timeline().runFor(2_200 * MILLIS);
        assertThat(status().plan().movingRanges()).isPositive();
        drain.run();
        reconnect.run();

        assertThat(takeLongestWaitMillis()).isGreaterThan(2_000);
        assertNobodyWasFenced();
    }

    @Test
    void aProcessThatPausesForLongerThanTheFailureTimeoutIsWaitedFor() {
        Runnable wake = ownerOf(HOT_KEY).loop().pause();
        world.timeline().runFor(2_500 * MILLIS);
        wake.run();

        assertNobodyWasFenced();
    }

    @Test
    void aStallThatLastsCostsTwoSecondsAndItsStateIsNotSentStraightBack() {
        Runnable cure = SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, ownerOf(HOT_KEY));
        pass(6);
        cure.run();

        assertThat(fences()).isOne();
        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        pass(30);
        assertThat(problems(WorkerProblem.WORKER_ON_PROBATION)).hasSize(1);
        assertEveryEventIsAnswered();
    }

    @Test
    void slightLatenessIsBorneForLongerButNotForEver() {
        world.timeline().runFor(100 * MILLIS);
        SlowMachine.LATE_LINK.afflict(world, ownerOf(HOT_KEY));
        pass(3);
        assertThat(fences()).isZero();

        world.timeline().runUntil(() -> fences() > 0, 60_000 * MILLIS);
        assertThat(fences()).isOne();
    }

    @Test
    void alsoIfItBeginsAMomentEarlier() {
        SlowMachine.LATE_LINK.afflict(world, ownerOf(HOT_KEY));
        pass(3);

        KnownBug.expectFailure(
                "EF1",
                "early fences",
                () -> assertThat(fences()).as("early fences").isZero());
    }

    @Test
    void aMachineThatIsGoneIsNotWaitedFor() {
        ownerOf(HOT_KEY).losePower();
        pass(5);

        assertThat(takeLongestWaitMillis()).isLessThan(1_500);
    }

    /** Each time of another worker, which still has the ranges that it began with. */
    private void stallALink(int seconds) {
        Machine victim =
                activeWorkers().stream().filter(original::contains).findFirst().orElseThrow();
        original.remove(victim);
        Runnable cure = SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, victim);
        pass(seconds);
        cure.run();
    }

    private void assertNobodyWasFenced() {
        pass(10);
        assertThat(newestTerm()).isEqualTo(5);
        assertEveryEventIsAnswered();
    }
}
