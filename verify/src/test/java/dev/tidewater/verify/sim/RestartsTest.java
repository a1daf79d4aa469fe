package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that restart with their disks get their own ranges back. */
class RestartsTest extends StagedJob {
    private Map<Range, String> atFirst = Map.of();
    private long firstPlan;

    /** With snapshots this small, a few keys count as much state. */
    RestartsTest() {
        super(Scenario.ofFleet(8, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 2)));
    }

    @BeforeEach
    void startAndSaveEverything() {
        startAndServeEveryKey();

        world.timeline().runFor(3 * Timeline.SECONDS);
        atFirst = owners();
        firstPlan = status().plan().number();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aWholeRestartMakesOnePlan(int secondsBetweenWorkers) {
        cluster.machines().forEach(Machine::kill);
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(10 * Timeline.SECONDS);
        for (Machine worker : sparesFirst()) {
            cluster.boot(worker);
            world.timeline().runFor(secondsBetweenWorkers * Timeline.SECONDS);
        }

        assertAllAreHomeAndCopiedNothing(cluster.workers());
        assertThat(status().plan().number()).isEqualTo(firstPlan + 1);
    }

    @Test
    void itWaitsWhileMostWorkersAreHeldUpByTheirOwnFailovers() {
        cluster.machines().forEach(Machine::kill);
        List<Runnable> thaws = IntStream.range(1, cluster.workers().size())
                .mapToObj(index -> cluster.kafka().stalls().freeze(new Partition(Cluster.TOPICS.journal(), index)))
                .toList();
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(30 * Timeline.SECONDS);
        thaws.forEach(Runnable::run);

        assertAllAreHomeAndCopiedNothing(cluster.workers());
        assertThat(status().plan().number()).isEqualTo(firstPlan + 1);
    }

    @Test
    void neighboursThatShareTheirFilesEachGetTheirOwnPartBack() {
        operator.client().command(new Command.Rescale(7), _ -> {});
        await("the rescale", () -> status().plan().number() > firstPlan);
        progress.await("the job to be at rest", progress::unrest);
        world.timeline().runFor(3 * Timeline.SECONDS);
        atFirst = owners();
        firstPlan = status().plan().number();

        cluster.machines().forEach(Machine::kill);
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertAllAreHomeAndCopiedNothing(cluster.workers());
    }

    @Test
    void aWorkerThatComesBackWhileItsFailoverIsUnderWayEndsIt() {
        Machine worker = firstOwner();
        // The heirs cannot land without these, however long the worker takes to come back.
        Runnable mend = cluster.store().refuse(cluster.store().runs()::contains);
        worker.kill();
        await("the failover", () -> status().plan().number() > firstPlan);
        cluster.boot(worker);
        await("its return", () -> status().plan().reason().contains("back with"));
        mend.run();

        assertAllAreHomeAndCopiedNothing(List.of(worker));
        assertThat(status().plan().number()).isEqualTo(firstPlan + 2);
    }

    @Test
    void aWorkerWithNoRangesKeepsItsFilesForTwoMoveDeadlines() {
        Machine worker = firstOwner();
        List<String> files = worker.disk().list().stream()
                .filter(cluster.store().runs()::contains)
                .toList();
        worker.kill();
        await("the failover", () -> status().plan().number() > firstPlan);
        world.timeline().runFor(10 * Timeline.SECONDS);
        long deadlineNanos = scenario.settings().moveDeadline().toNanos();

        cluster.boot(worker);
        world.timeline().runFor(deadlineNanos);
        assertThat(worker.disk().list()).containsAll(files);

        world.timeline().runFor(deadlineNanos + 20 * Timeline.SECONDS);
        assertThat(worker.disk().list()).doesNotContainAnyElementsOf(files);
    }

    private Machine firstOwner() {
        return cluster.workers().stream()
                .filter(it -> it.workerId().equals(atFirst.get(Range.whole(0))))
                .findFirst()
                .orElseThrow();
    }

    private void assertAllAreHomeAndCopiedNothing(List<Machine> restarted) {
        await("a new plan", () -> status().plan().number() > firstPlan);
        progress.await("the job to be at rest", progress::unrest);
        assertThat(owners()).isEqualTo(atFirst);
        assertThat(status().workers())
                .filteredOn(worker -> restarted.stream()
                        .anyMatch(it -> it.workerId().equals(worker.info().id())))
                .extracting(worker -> worker.counters().movedBytes())
                .containsOnly(0L);
        serveEveryKey();
    }

    private List<Machine> sparesFirst() {
        return cluster.workers().stream()
                .sorted(Comparator.comparing(worker -> atFirst.containsValue(worker.workerId())))
                .toList();
    }

    private JobStatus status() {
        return operator.status().orElseThrow();
    }
}
