package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that keeps falling silent is kept from work. One that restarts, or falls silent with many others, is not. */
class StallingMachinesTest extends StagedFleet {
    StallingMachinesTest() {
        super(6, Settings.DEFAULTS);
        roundNanos = 500 * MILLIS;
    }

    @Test
    void aWorkerThatStallsAgainServesProbation() {
        startUnderLoad(3, 0);
        Machine stalling = ownerOf(HOT_KEY);

        stall(List.of(stalling));
        assertThat(activeWorkers()).as("after one stall").contains(stalling);
        stall(List.of(stalling));
        pass(8);

        assertThat(activeWorkers()).doesNotContain(stalling);
        awaitProblem(WorkerProblem.WORKER_ON_PROBATION, "keeps losing touch");
        pass(15);
        assertThat(activeWorkers()).contains(stalling);
        assertEveryEventIsAnswered();
    }

    @Test
    void aSpareThatHasStalledIsChosenLast() {
        startUnderLoad(2, 1);
        Machine stalled = ownerOf(HOT_KEY);
        stall(List.of(stalled));
        cluster.ensureWorkers(4);
        pass(10);

        order(new Command.Rescale(3));
        pass(5);
        assertThat(activeWorkers()).hasSize(3).doesNotContain(stalled);
        order(new Command.Rescale(4));
        pass(8);

        assertThat(activeWorkers()).contains(stalled);
        assertEveryEventIsAnswered();
    }

    @Test
    void workersThatStallTogetherReturnAtOnceEachTime() {
        startUnderLoad(6, 0);
        List<Machine> third = activeWorkers().subList(0, 2);

        for (int outage = 1; outage <= 3; outage++) {
            stall(third);
            assertThat(activeWorkers()).hasSize(6);
            assertThat(newestTerm()).isEqualTo(6 + 2 * outage);
        }
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerThatLosesPowerReturnsAtOnceEachTime() {
        startUnderLoad(3, 0);
        Machine worker = ownerOf(HOT_KEY);

        for (int cut = 0; cut < 3; cut++) {
            worker.losePower();
            pass(3);
            cluster.boot(worker);
            pass(5);
            assertThat(activeWorkers()).contains(worker);
        }
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerOnProbationTakesOverFromTheLastOfTheOthers() {
        startUnderLoad(2, 0);
        Machine stalling = ownerOf(HOT_KEY);
        stall(List.of(stalling));
        stall(List.of(stalling));
        assertThat(activeWorkers()).hasSize(1);
        takeLongestWaitMillis();

        activeWorkers().getFirst().retire();
        pass(5);

        assertThat(takeLongestWaitMillis()).isLessThan(2_000);
        assertEveryEventIsAnswered();
    }

    /** Most are fenced for their closed connections. Of 112, over sixteen are left to fall silent. */
    @ParameterizedTest
    @ValueSource(ints = {64, 112})
    void theTermsOfARestartedFleetAreNotWaitedForLikeThoseOfAStalledOne(int workers) {
        startUnderLoad(workers, 0);
        List<Machine> all = cluster.machines();
        all.forEach(Machine::kill);
        pass(1);

        all.forEach(cluster::boot);
        pass(9);

        assertThat(takeLongestWaitMillis()).isLessThan(8_000);
        assertEveryEventIsAnswered();
    }

    @Test
    void workersThatAreKilledOneAfterAnotherShareFewPlans() {
        startUnderLoad(20, 0);
        long before = status().plan().number();

        for (Machine worker : activeWorkers().subList(0, 16)) {
            worker.retire();
            world.timeline().runFor(50 * MILLIS);
        }
        pass(3);

        assertThat(status().plan().number() - before).isBetween(2L, 6L);
        assertThat(takeLongestWaitMillis()).isLessThan(1_500);
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerThatIsSlowToStartItsTermKeepsIt() {
        startUnderLoad(2, 0);
        List<Runnable> wake = new ArrayList<>();
        cluster.kafka().observe((partition, _, record) -> {
            boolean isItsAdmission = partition.topic().equals(Cluster.TOPICS.control())
                    && new String(record.value(), StandardCharsets.ISO_8859_1).contains("newcomer");
            if (isItsAdmission && wake.isEmpty()) {
                wake.add(cluster.workers().getLast().loop().pause());
            }
        });

        cluster.addWorker("newcomer");
        world.timeline().runUntil(() -> !wake.isEmpty(), 5_000 * MILLIS);
        pass(6);
        wake.getFirst().run();
        pass(3);

        assertThat(newestTerm()).isEqualTo(3);
    }

    @Test
    void aWorkerWhoseAdmissionWaitsForTheControlLogKeepsItsTerm() {
        startUnderLoad(2, 0);
        Machine leader = leader();
        cluster.controllers().stream().filter(other -> !other.equals(leader)).forEach(Machine::retire);

        Runnable thaw = cluster.kafka().stalls().freeze(new Partition(Cluster.TOPICS.control(), 0));
        cluster.addWorker("newcomer");
        pass(15);
        thaw.run();
        pass(10);

        assertThat(newestTerm()).isEqualTo(3);
    }

    /** For long enough to be fenced. It then allows five seconds for their return. */
    private void stall(List<Machine> workers) {
        Runnable mend = world.weather().cut(hostsOf(workers), hostsOf(cluster.controllers()));
        pass(4);
        mend.run();
        pass(5);
    }

    private static Set<String> hostsOf(List<Machine> machines) {
        return machines.stream().map(Machine::host).collect(Collectors.toSet());
    }
}
