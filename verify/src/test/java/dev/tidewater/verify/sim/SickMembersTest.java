package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

        assertThat(missing).as("results, a minute after the cut began").isEmpty();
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

        assertThat(plans).as("plans in the second minute of the cut").isLessThanOrEqualTo(3);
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

        assertThat(missing).as("results, a minute after the failover").isEmpty();
    }

    @Test
    void aWorkerWithAFullDiskGivesItsRangesToASpare() {
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();

        Runnable mend = sick.disk().fill();
        loadFor(15 * MINUTE);
        List<String> problems = status().problems().stream().map(Problem::text).toList();
        List<String> active =
                inRole(JobStatus.Role.ACTIVE).stream().map(Machine::host).toList();
        mendAndCatchUp(mend);

        assertThat(active)
                .as("active workers after a quarter of an hour, with the problems %s", problems)
                .doesNotContain(sick.host());
    }

    @Test
    void aStandbyTakesOverFromALeaderThatIsCutOffInBothDirections() {
        Machine leader = leader();
        Machine victim = inRole(JobStatus.Role.ACTIVE).getFirst();

        world.weather().cut(Set.of(leader.host()), workerHosts());
        world.weather().cut(workerHosts(), Set.of(leader.host()));
        victim.kill();
        loadFor(MINUTE);

        assertThat(missingAfterAPause()).isEmpty();
        assertThat(leader()).isNotEqualTo(leader);
    }

    @Test
    void aStandbyTakesOverFromALeaderThatCannotReachThoseWhoAskToJoin() {
        world.weather().cut(Set.of(leader().host()), workerHosts());
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        loadFor(MINUTE);

        assertThat(missingAfterAPause()).isEmpty();
    }

    @Test
    void ifNoControllerReachesTheWorkersNobodyIsFencedOrDeposed() {
        Machine leader = leader();
        List<Machine> active = inRole(JobStatus.Role.ACTIVE);
        List<Term> terms = terms();

        Runnable mend = world.weather().cut(controllerHosts(), workerHosts());
        operator.client().command(new Command.Split(Optional.empty()), _ -> {});
        loadFor(5 * MINUTE);

        assertThat(missingAfterAPause()).isEmpty();
        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.contains("9 of 9 workers do not hear"));
        assertThat(terms()).isEqualTo(terms);
        assertThat(leader()).isEqualTo(leader);
        mendAndCatchUp(mend);
        assertThat(inRole(JobStatus.Role.ACTIVE)).isEqualTo(active);
    }

    @Test
    void oneWorkerThatDoesNotHearIsStillReplaced() {
        Machine leader = leader();
        Machine deaf = inRole(JobStatus.Role.ACTIVE).getFirst();

        world.weather().cut(controllerHosts(), Set.of(deaf.host()));
        operator.client().command(new Command.Rescale(2), _ -> {});
        loadFor(15);

        assertThat(inRole(JobStatus.Role.ACTIVE)).hasSize(2).doesNotContain(deaf);
        assertThat(missingAfterAPause()).isEmpty();
        assertThat(leader()).isEqualTo(leader);
    }

    @Test
    void anActiveWorkerThatLosesTheStoreIsReplacedAndIsASpareOnceItHasItAgain() {
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();

        Runnable mend = world.weather().cut(Set.of(sick.host()), Set.of(Weather.STORE));
        loadFor(2 * MINUTE);

        assertThat(inRole(JobStatus.Role.ACTIVE)).hasSize(scenario.workers()).doesNotContain(sick);
        mendAndCatchUp(mend);
        await("the spare", () -> inRole(JobStatus.Role.SPARE).contains(sick));
    }

    @Test
    void aStoreThatIsDownForAllGetsNobodyFenced() {
        List<Term> terms = terms();

        Runnable mend = world.weather().cut(workerHosts(), Set.of(Weather.STORE));
        loadFor(5 * MINUTE);
        mendAndCatchUp(mend);
        loadFor(MINUTE);

        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void aWorkerWithAFullDiskIsGivenWorkAgainOnlyOnceItHasRoom() {
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();
        Runnable mend = sick.disk().fill();
        loadFor(3 * MINUTE);

        operator.client().command(new Command.Rescale(cluster.workers().size()), _ -> {});
        loadFor(MINUTE);

        assertThat(inRole(JobStatus.Role.SPARE)).containsExactly(sick);
        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.startsWith(sick.workerId() + " is given no ranges, since its disk"));
        mendAndCatchUp(mend);
        await("all to be at work", () -> inRole(JobStatus.Role.ACTIVE).contains(sick));
    }

    @Test
    void aStandbyTakesOverFromALeaderWhoseSideOfACutHasDied() {
        Machine leader = leader();
        List<Machine> near = cluster.workers().subList(0, 8);
        divide(leader, near);
        loadFor(MINUTE);
        assertThat(missingAfterAPause()).isEmpty();
        assertThat(leader()).isEqualTo(leader);

        near.forEach(Machine::losePower);
        loadFor(MINUTE);

        assertThat(missingAfterAPause()).isEmpty();
        assertThat(leader()).isNotEqualTo(leader);
    }

    @Test
    void aCutIntoEqualHalvesLeavesTheLeadWhereItIs() {
        cluster.workers().getLast().retire();
        loadFor(15);
        Machine leader = leader();

        divide(leader, cluster.workers().subList(0, 4));
        for (int minute = 0; minute < 3; minute++) {
            loadFor(MINUTE);
            assertThat(missingAfterAPause()).isEmpty();
            assertThat(leader()).isEqualTo(leader);
        }
    }

    @Test
    void aSickWorkerIsGivenTheRangesIfNoOtherIsLeft() {
        Machine last = inRole(JobStatus.Role.ACTIVE).getFirst();
        Runnable mend = last.disk().fill();
        loadFor(3 * MINUTE);
        assertThat(inRole(JobStatus.Role.SPARE)).contains(last);

        cluster.workers().stream().filter(worker -> !worker.equals(last)).forEach(Machine::retire);
        loadFor(30);

        assertThat(inRole(JobStatus.Role.ACTIVE)).containsExactly(last);
        assertThat(status().unowned()).isEmpty();
        mendAndCatchUp(mend);
    }

    @Test
    void aWorkerThatHasTheLastCopyOfARunIsNotFencedForLosingTheStore() {
        snapshotUntil(() -> cluster.store().runs().size() >= scenario.partitions());
        Machine sick = inRole(JobStatus.Role.ACTIVE).getFirst();
        List<Term> terms = terms();

        Runnable mend = world.weather().cut(Set.of(sick.host()), Set.of(Weather.STORE));
        var _ = cluster.store().lose(sick.disk().list());
        loadFor(3 * MINUTE);

        assertThat(cluster.store().lost()).isNotEmpty();
        assertThat(terms()).isEqualTo(terms);
        assertThat(missingAfterAPause()).isEmpty();
        mendAndCatchUp(mend);
    }

    /** The leader and some workers are on one side, and every other node is on the other. All reach Kafka and the store. */
    private void divide(Machine leader, List<Machine> workers) {
        Set<String> near = Stream.concat(Stream.of(leader), workers.stream())
                .map(Machine::host)
                .collect(Collectors.toSet());
        Set<String> far = cluster.machines().stream()
                .map(Machine::host)
                .filter(host -> !near.contains(host))
                .collect(Collectors.toSet());
        world.weather().cut(near, far);
        world.weather().cut(far, near);
    }

    private Machine leader() {
        return cluster.machineAt(status().controller()).orElseThrow();
    }

    private Set<String> workerHosts() {
        return cluster.workers().stream().map(Machine::host).collect(Collectors.toSet());
    }

    private List<Term> terms() {
        return status().workers().stream().map(JobStatus.Worker::term).toList();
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
