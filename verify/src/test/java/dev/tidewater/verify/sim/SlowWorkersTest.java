package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.SlowMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The job leaves a slow machine by itself, and takes nothing else for one. Flushes are frequent, so that events soon feel a disk. */
class SlowWorkersTest extends StagedFleet {
    SlowWorkersTest() {
        super(6, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 1_500));
    }

    @ParameterizedTest
    @EnumSource
    void aSlowMachineCostsItsEventsTwoSecondsOnce(SlowMachine trouble) {
        startUnderLoad(3, 1);
        Machine slow = ownerOf(HOT_KEY);

        trouble.afflict(world, slow);
        pass(8);
        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        pass(40);

        assertThat(takeLongestWaitMillis()).isLessThan(300);
        assertThat(activeWorkers()).hasSize(3).doesNotContain(slow);
        assertThat(fences()).isOne();
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerReturnsOnlyAfterProbationEvenIfItIsRestartedAndTheJobIsShortOfIt() {
        startUnderLoad(3, 0);
        Machine slow = ownerOf(HOT_KEY);
        Runnable cure = SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, slow);
        pass(50);
        assertThat(problems(WorkerProblem.WORKER_ON_PROBATION))
                .singleElement()
                .asString()
                .contains(slow.workerId(), "the broker at b0:9092");

        cure.run();
        slow.kill();
        cluster.boot(slow);
        pass(8);
        assertThat(activeWorkers()).doesNotContain(slow);
        pass(15);

        assertThat(activeWorkers()).contains(slow);
        assertThat(problems()).isEmpty();
        assertEveryEventIsAnswered();
    }

    @Test
    void onlyASmallShareOfTheFleetIsTakenOutAndTheRestAreNamed() {
        startUnderLoad(6, 2);
        activeWorkers().subList(0, 2).forEach(machine -> machine.disk().slowDown(2_000 * MILLIS));
        pass(20);

        assertThat(fences()).isOne();
        awaitProblem(WorkerProblem.WORKER_SLOW, "its disk answers late");
    }

    @Test
    void rangesThatMakeEveryOwnerSlowAreMovedOnlyOnce() {
        startUnderLoad(3, 2);
        for (int owners = 0; owners < 3; owners++) {
            Runnable cure = SlowMachine.STOLEN_PROCESSOR.afflict(world, ownerOf(HOT_KEY));
            pass(5);
            cure.run();
            pass(35);
        }

        assertThat(fences()).isOne();
    }

    @Test
    void noOtherWorkerIsLeftUntilLeavingTheLastHasHelped() {
        startUnderLoad(6, 2);
        Runnable cure = SlowMachine.LATE_LINK.afflict(world, ownerOf(HOT_KEY));
        Runnable calm = overloadOneKey();
        pass(5);
        cure.run();
        pass(20);
        assertThat(problems(WorkerProblem.WORKER_ON_PROBATION)).isEmpty();

        Machine second = activeWorkers().stream()
                .filter(machine -> !machine.equals(ownerOf(HOT_KEY)))
                .findFirst()
                .orElseThrow();
        SlowMachine.STOLEN_PROCESSOR.afflict(world, second);
        pass(5);
        assertThat(fences()).isOne();

        calm.run();
        world.timeline().runUntil(() -> fences() == 2, 120_000 * MILLIS);
        assertThat(fences()).isEqualTo(2);
        assertEveryEventIsAnswered();
    }

    @Test
    void aSickBrokerIsNamedAndNoWorkerIsBlamedEvenIfOneIsLateToFindItAgain() {
        startUnderLoad(3, 1);
        Machine last = ownerOf(HOT_KEY);
        Runnable wake = cluster.kafka().broker(0).pause();
        Runnable reconnect = SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, last);
        awaitProblem(KafkaProblem.BROKER_SLOW, "b0:9092");
        wake.run();
        pass(3);
        reconnect.run();

        assertNobodyWasBlamed();
    }

    @Test
    void aWorkerThatLosesABrokerJustAfterItsStallIsLeftWithinTwoSeconds() {
        startUnderLoad(3, 1);
        Runnable wake = cluster.kafka().broker(0).pause();
        pass(4);
        wake.run();
        pass(3);
        takeLongestWaitMillis();

        SlowMachine.ONE_BROKER_UNREACHABLE.afflict(world, ownerOf(HOT_KEY));
        pass(8);

        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        assertEveryEventIsAnswered();
    }

    @Test
    void distantBrokersAreNobodysFault() {
        startUnderLoad(1, 1);
        world.weather().slowness().moveBrokersAway(150 * MILLIS);

        assertNobodyWasBlamed();
    }

    @Test
    void aHotKeyIsNotASlowMachine() {
        startUnderLoad(3, 1);
        overloadOneKey();
        pass(10);

        assertThat(takeLongestWaitMillis()).isGreaterThan(3_000);
        assertThat(fences()).isZero();
        assertThat(problems(WorkerProblem.WORKER_SLOW)).isEmpty();
    }

    @Test
    void aProcessThatCompilesOrCollectsIsNotASlowMachine() {
        startUnderLoad(3, 1);
        ownerOf(HOT_KEY).loop().starve(true);

        assertNobodyWasBlamed();
    }

    @Test
    void pausesThatEndAreNotASlowMachine() {
        startUnderLoad(3, 1);
        for (int pauses = 0; pauses < 5; pauses++) {
            Runnable wake = ownerOf(HOT_KEY).loop().pause();
            pass(1);
            wake.run();
            pass(1);
        }

        assertNobodyWasBlamed();
    }

    /** As when every container is throttled at its limit. */
    @Test
    void anOverloadedJobIsNotOneMachinesFaultThoughTheSpareIsWell() {
        startUnderLoad(3, 1);
        activeWorkers().forEach(machine -> SlowMachine.STOLEN_PROCESSOR.afflict(world, machine));

        assertNobodyWasBlamed();
    }

    @Test
    void theLastWorkerToRecoverFromCrowdedCoresIsNotASlowMachine() {
        startUnderLoad(3, 1);
        List<Runnable> cures = activeWorkers().stream()
                .map(machine -> SlowMachine.STOLEN_PROCESSOR.afflict(world, machine))
                .toList();
        pass(3);

        cures.stream().skip(1).forEach(Runnable::run);
        pass(2);
        cures.getFirst().run();

        assertNobodyWasBlamed();
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DISK", "LATE_LINK"})
    void whatEveryBusyWorkerSuffersIsNotOneMachinesFaultThoughTheSpareIsWell(SlowMachine trouble) {
        startUnderLoad(3, 1);
        activeWorkers().forEach(machine -> trouble.afflict(world, machine));

        assertNobodyWasBlamed();
    }

    @Test
    void aSlowDiskThatNoEventFeelsIsLeftAlone() {
        startUnderLoad(3, 1);
        ownerOf(HOT_KEY).disk().slowDown(80 * MILLIS);

        assertNobodyWasBlamed();
    }

    @Test
    void aNewOwnerWhoseDiskAndLinkAreFullOfItsMoveIsNotASlowMachine() {
        startUnderLoad(2, 2);
        Machine newcomer = growByOne();

        List<Runnable> cures =
                List.of(newcomer.disk().slowDown(350 * MILLIS), SlowMachine.LATE_LINK.afflict(world, newcomer));
        long startNanos = world.timeline().now();
        world.timeline().runUntil(() -> status().plan().movingRanges() == 0, 60_000 * MILLIS);
        cures.forEach(Runnable::run);

        assertThat(world.timeline().now() - startNanos).as("the move's time").isGreaterThan(1_500 * MILLIS);
        assertNobodyWasBlamed();
    }

    private void assertNobodyWasBlamed() {
        pass(15);
        assertThat(fences()).isZero();
        assertThat(problems(WorkerProblem.WORKER_ON_PROBATION)).isEmpty();
        assertEveryEventIsAnswered();
    }
}
