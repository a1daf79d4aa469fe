package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker that has held ranges is fenced in the middle of an upgrade, and asks to join again. Few seeds meet this by chance. */
class RejoiningTest {
    private final Scenario scenario = Scenario.ofFleet(8);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario);
    private final Oracle oracle = new Oracle();
    private final Workload workload = new Workload(world, scenario, cluster.kafka(), oracle);
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    private final ProgressChecker progress = new ProgressChecker(world, scenario, cluster, operator);
    private final ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);
    private final Upgrader upgrader = new Upgrader(world, cluster, cluster.job());

    @BeforeEach
    void putNewCodeToWorkBesideTheOld() {
        Trace.silence();
        Chronicle chronicle = new Chronicle(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        chronicle.listen(upgrader::onDecision);
        cluster.kafka().observe(chronicle);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        Published.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        putAllToWork();
        upgrader.useOnlyNewCode();
        cluster.addWorker("new");
        putAllToWork();
    }

    @AfterEach
    void everyKeyIsStillServed() {
        workload.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
    }

    @Test
    void oneWithTheOldCodeIsRefusedAndLeavesWithoutAnError() {
        Machine old = cluster.workers().getFirst();

        cutOffUntilFenced(old);
        await("it to leave", old::retired);

        assertThat(world.coverage().count(SaveSituation.OLD_CODE_REFUSED)).isPositive();
        assertThat(world.coverage().count(Situation.WORKER_DISMISSED)).isOne();
    }

    @Test
    void oneWithTheNewCodeIsTakenBack() {
        Machine upgraded = cluster.workers().getLast();

        cutOffUntilFenced(upgraded);
        await(
                "it to work again",
                () -> statusOf(upgraded).filter(RejoiningTest::holdsRanges).isPresent());

        assertThat(upgraded.lives()).isOne();
    }

    private void putAllToWork() {
        await(
                "all to join",
                () -> cluster.workers().stream().allMatch(it -> statusOf(it).isPresent()));
        operator.client().command(new Command.Rescale(cluster.workers().size()), _ -> {});
        await(
                "all to work",
                () -> cluster.workers().stream()
                        .allMatch(it ->
                                statusOf(it).filter(RejoiningTest::holdsRanges).isPresent()));
        workload.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
        await(
                "the moves to end",
                () -> operator.status().filter(job -> job.plan().finished()).isPresent());
    }

    private void cutOffUntilFenced(Machine worker) {
        Set<String> controllers =
                cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        Runnable mend = world.weather().cut(Set.of(worker.host()), controllers);
        await(
                "the fence",
                () -> operator.status().isPresent() && statusOf(worker).isEmpty());
        mend.run();
    }

    private Optional<JobStatus.Worker> statusOf(Machine machine) {
        return operator.status().stream()
                .flatMap(job -> job.workers().stream())
                .filter(worker -> worker.info().id().equals(machine.workerId()))
                .findFirst();
    }

    private static boolean holdsRanges(JobStatus.Worker worker) {
        return !worker.ranges().isEmpty();
    }

    private void await(String goal, BooleanSupplier reached) {
        progress.await(goal, () -> reached.getAsBoolean() ? Optional.empty() : Optional.of("it has not come"));
    }
}
