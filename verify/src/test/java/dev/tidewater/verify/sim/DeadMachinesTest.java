package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A machine that is gone is not waited for, and a process that has only paused still is. */
class DeadMachinesTest extends StagedFleet {
    DeadMachinesTest() {
        super(6, Settings.DEFAULTS);
    }

    @Test
    void aWorkerThatLosesPowerIsReplacedWithinTheFailureTimeout() {
        startUnderLoad(3, 1);
        ownerOf(HOT_KEY).losePower();
        pass(5);

        assertThat(takeLongestWaitMillis()).isLessThan(1_300);
        assertEveryEventIsAnswered();
    }

    @Test
    void theTimeoutsOverlapWhenTheLeaderAndSomeWorkersLosePower() {
        startUnderLoad(4, 2);
        activeWorkers().subList(0, 2).forEach(Machine::losePower);
        leader().losePower();
        pass(10);

        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        assertEveryEventIsAnswered();
    }

    @Test
    void aStandbyThatHasNotSeenTheLeadersClaimStillKnowsWhereToKnock() {
        roundNanos = 250 * MILLIS;
        startUnderLoad(2, 1);
        pass(60);
        assertThat(cluster.kafka()
                        .partitions(Cluster.TOPICS.control())
                        .getFirst()
                        .extent()
                        .start())
                .isPositive();
        Machine leader = leader();
        cluster.controllers().stream()
                .filter(machine -> !machine.equals(leader))
                .forEach(standby -> {
                    standby.kill();
                    cluster.boot(standby);
                });
        pass(5);

        ownerOf(HOT_KEY).losePower();
        leader.losePower();
        pass(10);

        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
    }

    @Test
    void aLostZoneCostsLittleMoreThanItsBrokerDoes() {
        startUnderLoad(4, 2);
        Runnable elect = cluster.kafka()
                .broker(SimKafka.brokerOf(new Partition(Cluster.TOPICS.control(), 0)))
                .lose();
        activeWorkers().subList(0, 2).forEach(Machine::losePower);
        leader().losePower();
        pass(3);
        elect.run();
        pass(10);

        assertThat(takeLongestWaitMillis()).isLessThan(3_000 + 1_500);
        assertEveryEventIsAnswered();
    }

    @Test
    void nodesThatPauseForMostOfTheirTimeoutKeepTheirPlaces() {
        startUnderLoad(3, 1);
        Machine leader = leader();
        for (Machine paused : List.of(ownerOf(HOT_KEY), leader)) {
            Runnable wake = paused.loop().pause();
            world.timeline().runFor((paused.equals(leader) ? 1_800 : 1_200) * MILLIS);
            wake.run();
            pass(5);
        }

        assertThat(newestTerm()).isEqualTo(4);
        assertThat(leader()).isEqualTo(leader);
    }

    @Test
    void aLeaderThatIsCutOffForASecondFencesNobody() {
        startUnderLoad(5, 1);
        Set<String> workers = cluster.workers().stream().map(Machine::host).collect(Collectors.toSet());
        Runnable mend = world.weather().cut(workers, Set.of(leader().host()));
        pass(1);
        mend.run();
        pass(5);

        assertThat(newestTerm()).isEqualTo(6);
    }

    /** A real leader may look at its workers before it has read the heartbeats that queued up meanwhile. */
    @Test
    void aLeaderThatHasPausedStillTrustsItsKnocks() {
        startUnderLoad(3, 1);
        ownerOf(HOT_KEY).losePower();
        pauseTheLeaderAndHoldUpItsMail(cluster.workers(), 100);
        pass(5);

        assertThat(takeLongestWaitMillis()).isLessThan(1_700);
        assertEveryEventIsAnswered();
    }

    @Test
    void aLeaderThatWakesCutOffFromMostWorkersFencesNobody() {
        startUnderLoad(5, 1);
        pauseTheLeaderAndHoldUpItsMail(cluster.workers().subList(1, 6), 500);
        pass(5);

        assertThat(newestTerm()).isEqualTo(6);
    }

    private void pauseTheLeaderAndHoldUpItsMail(List<Machine> senders, long millisAfterThePause) {
        Set<String> hosts = senders.stream().map(Machine::host).collect(Collectors.toSet());
        Runnable mend = world.weather().cut(hosts, Set.of(leader().host()));
        Runnable wake = leader().loop().pause();
        world.timeline().runFor(700 * MILLIS);
        wake.run();
        world.timeline().runFor(millisAfterThePause * MILLIS);
        mend.run();
    }

    @Test
    void aWorkerThatPausesWhileTheStoreIsDownIsWaitedFor() {
        startUnderLoad(3, 1);
        world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        Runnable wake = ownerOf(HOT_KEY).loop().pause();
        pass(20);
        wake.run();
        pass(5);

        assertThat(status().plan().number()).isOne();
        assertEveryEventIsAnswered();
    }

    @Test
    void aNodeThatHasNeverReadAKeyReadsThemAllWithNoController() {
        startUnderLoad(2, 1);
        order(new Command.Rescale(3));
        pass(12);
        cluster.controllers().forEach(Machine::kill);

        List<Result<ReadAnswer>> answers = new ArrayList<>();
        for (int key = 0; key < scenario.keys(); key++) {
            Objects.requireNonNull(cluster.workers().get(key % 3).client())
                    .read(Codecs.STRING.encode("k" + key), false, answers::add);
        }
        world.timeline().runFor(SECONDS);

        assertThat(answers).hasSize(scenario.keys()).allMatch(answer -> answer instanceof Result.Ok);
    }
}
