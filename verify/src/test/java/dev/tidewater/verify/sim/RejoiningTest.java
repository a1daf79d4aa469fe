package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.clients.Upgrader;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker that has held ranges is fenced in the middle of an upgrade, and asks to join again. Few seeds meet this by chance. */
class RejoiningTest extends StagedJob {
    private final Upgrader upgrader = new Upgrader(world, cluster, cluster.job());

    @BeforeEach
    void putNewCodeToWorkBesideTheOld() {
        Trace.silence();
        FenceChecker fences = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        fences.listen(upgrader::onDecision);
        cluster.kafka().observe(fences);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        putAllToWork();
        upgrader.useOnlyNewCode();
        Machine upgraded = cluster.addWorker("new");
        await("the new worker", () -> statusOf(upgraded).isPresent());
        // A one-way upgrade begins only while a second worker has the new code.
        Machine witness = cluster.addWorker("witness");
        await("a second new worker", () -> statusOf(witness).isPresent());
        world.timeline().runFor(10 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(cluster.workers().size() - 1), _ -> {});
        await(
                "the new code to work",
                () -> statusOf(upgraded).filter(RejoiningTest::holdsRanges).isPresent());
        witness.retire();
        await("the second to go", () -> statusOf(witness).isEmpty());
        putAllToWork();
    }

    @AfterEach
    void everyKeyIsStillServed() {
        senders.touchEveryKey();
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
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
        await(
                "the moves to end",
                () -> operator.status().filter(job -> job.plan().finished()).isPresent());
    }

    private void cutOffUntilFenced(Machine worker) {
        Runnable mend = world.weather().cut(Set.of(worker.host()), controllerHosts());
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
}
