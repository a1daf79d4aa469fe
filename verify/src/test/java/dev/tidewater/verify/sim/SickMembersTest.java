package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node has a fault that lasts, and healthy ones could do all its work. Once the fault ends, every answer must be right. */
class SickMembersTest extends StagedJob {
    private static final int MINUTE = 60;

    @BeforeEach
    void start() {
        startAndServeEveryKey();
    }

    @Test
    void aLeaderThatCannotReachItsWorkersLeavesThemAtWork() {
        Machine leader = cluster.machineAt(status().controller()).orElseThrow();
        Machine restarted = inRole(JobStatus.Role.ACTIVE).getFirst();
        Set<String> workers = cluster.workers().stream().map(Machine::host).collect(Collectors.toSet());

        Runnable mend = world.weather().cut(Set.of(leader.host()), workers);
        restarted.kill();
        cluster.boot(restarted);
        loadFor(MINUTE);
        Optional<String> missing = missingAfterAPause();
        mendAndCatchUp(mend);

        KnownBug.expectFailure(
                "F5",
                "but was containing value: \"no total",
                () -> assertThat(missing)
                        .as("results, a minute after the cut began")
                        .isEmpty());
    }

    @Test
    void aWorkerThatCannotReachKafkaIsNotGivenWorkAgainAndAgain() {
        operator.client().command(new Command.Rescale(cluster.workers().size()), _ -> {});
        await("the spares to be at work", () -> inRole(JobStatus.Role.SPARE).isEmpty());
        progress.await("the job to be at rest", progress::unrest);
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();

        Runnable mend = world.weather().cut(Set.of(sick.host()), Set.of(Weather.KAFKA));
        loadFor(MINUTE);
        long before = status().plan().number();
        loadFor(MINUTE);
        long plans = status().plan().number() - before;
        mendAndCatchUp(mend);

        KnownBug.expectFailure(
                "F8",
                "to be less than or equal to",
                () -> assertThat(plans)
                        .as("plans in the second minute of the cut")
                        .isLessThanOrEqualTo(3));
    }

    @Test
    void aSpareThatCannotReachTheStoreIsPassedOverForOneThatCan() {
        snapshotUntil(() -> !cluster.store().runs().isEmpty());
        List<Machine> spares = inRole(JobStatus.Role.SPARE);
        Set<String> allButTheYoungest =
                spares.stream().limit(spares.size() - 1L).map(Machine::host).collect(Collectors.toSet());
        Machine victim = inRole(JobStatus.Role.ACTIVE).getFirst();

        Runnable mend = world.weather().cut(allButTheYoungest, Set.of(Weather.STORE));
        loadFor(MINUTE);
        victim.kill();
        loadFor(MINUTE);
        Optional<String> missing = missingAfterAPause();
        mendAndCatchUp(mend);

        KnownBug.expectFailure(
                "F8",
                "but was containing value: \"no total",
                () -> assertThat(missing)
                        .as("results, a minute after the failover")
                        .isEmpty());
    }

    @Test
    void aWorkerWithAFullDiskGivesItsRangesToASpare() {
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();

        Runnable mend = sick.disk().fill();
        loadFor(15 * MINUTE);
        List<String> problems = status().problems();
        List<String> active =
                inRole(JobStatus.Role.ACTIVE).stream().map(Machine::host).toList();
        mendAndCatchUp(mend);

        KnownBug.expectFailure(
                "K43",
                "not to contain",
                () -> assertThat(active)
                        .as("active workers after a quarter of an hour, with the problems %s", problems)
                        .doesNotContain(sick.host()));
    }

    private void loadFor(int seconds) {
        for (int passed = 0; passed < seconds; passed += 5) {
            senders.touchEveryKey();
            world.timeline().runFor(5 * SECONDS);
        }
    }

    private Optional<String> missingAfterAPause() {
        world.timeline().runFor(20 * SECONDS);
        return exactlyOnce.missing();
    }

    private void mendAndCatchUp(Runnable mend) {
        mend.run();
        serveEveryKey();
    }

    private JobStatus status() {
        await("a status", () -> operator.status().isPresent());
        return operator.status().orElseThrow();
    }

    /** The longest in the job first. */
    private List<Machine> inRole(JobStatus.Role role) {
        return status().workers().stream()
                .filter(worker -> worker.role() == role)
                .sorted(Comparator.comparingLong(worker -> worker.term().number()))
                .flatMap(worker -> cluster.workers().stream()
                        .filter(machine -> worker.info().id().equals(machine.workerId())))
                .toList();
    }
}
