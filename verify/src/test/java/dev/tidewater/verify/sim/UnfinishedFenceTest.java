package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader replaces a silent worker, and dies before its fence is in that worker's journal. */
class UnfinishedFenceTest extends StagedJob {
    private static final int WANTED = 5;

    private boolean losingFences = true;
    private List<Machine> machines = List.of();
    private Machine silent;
    private Runnable mend;

    @BeforeEach
    void startAllWorkers() {
        Trace.silence();
        cluster.tap((machine, ports) -> cluster.controllers().contains(machine) ? losingFences(ports) : ports);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        machines = List.copyOf(cluster.workers());
        operator.watch();
        awaitStatus("all to join", job -> job.workers().size() == machines.size());
    }

    private void replaceAWorkerWithoutFencingIt(int wanted) {
        operator.client().command(new Command.Rescale(wanted), _ -> {});
        awaitStatus("the job to run", job -> job.running() && job.plan().finished());
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);

        String id = active().getFirst();
        silent = machines.stream()
                .filter(worker -> worker.workerId().equals(id))
                .findFirst()
                .orElseThrow();
        mend = world.weather().cut(Set.of(silent.host()), controllerHosts());
        awaitStatus("the failover", job -> job.plan().reason().equals("failover"));
    }

    @Test
    void ifTheWorkerReportsToTheNextLeaderItBecomesASpare() {
        replaceAWorkerWithoutFencingIt(WANTED);
        mend.run();

        restartControllersAndSettle();
        awaitStatus(
                "it to be a spare",
                job -> job.workers().stream()
                        .anyMatch(it -> it.info().id().equals(silent.workerId()) && it.role() == JobStatus.Role.SPARE));

        assertThat(machines).noneMatch(Machine::retired);
    }

    @Test
    void ifItIsDeadNobodyIsReleasedInItsPlace() {
        replaceAWorkerWithoutFencingIt(WANTED);
        silent.kill();

        restartControllersAndSettle();

        assertThat(machines).noneMatch(Machine::retired);
        assertThat(operator.status().orElseThrow().plan().reason()).isEqualTo("failover");
    }

    @Test
    void withNoSpareTheWorkerThatComesBackIsGivenItsShareAgain() {
        replaceAWorkerWithoutFencingIt(machines.size());
        mend.run();
        restartControllers();
        world.timeline().runFor(10 * 60 * Timeline.SECONDS);
        serveEveryKey();

        assertThat(active()).hasSize(machines.size());
        List<JobStatus.Worker> workers = operator.status().orElseThrow().workers();
        assertThat(workers)
                .filteredOn(worker -> worker.ranges().isEmpty())
                .extracting(worker -> worker.info().id())
                .as("active workers with no range, ten minutes after the last fault")
                .isEmpty();
    }

    private void restartControllers() {
        cluster.controllers().forEach(Machine::kill);
        losingFences = false;
        cluster.controllers().forEach(cluster::boot);
    }

    private void restartControllersAndSettle() {
        restartControllers();
        // A new leader also leaves out a spare until it has heard from it.
        awaitStatus(
                "that worker to have gone",
                job -> job.plan().finished()
                        && job.workers().size() == machines.size() - 1
                        && job.workers().stream().noneMatch(it -> it.info().id().equals(silent.workerId())));
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
        assertThat(active()).hasSize(WANTED).doesNotContain(silent.workerId());
    }

    private void awaitStatus(String goal, Predicate<JobStatus> reached) {
        await(goal, () -> operator.status().filter(reached).isPresent());
    }

    private List<String> active() {
        return operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .map(worker -> worker.info().id())
                .toList();
    }

    private Ports losingFences(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            boolean isFence = method.getName().equals("append")
                    && ((Partition) arguments[0]).topic().equals(Cluster.TOPICS.journal());
            return isFence && losingFences ? null : method.invoke(ports.log(), arguments);
        });
    }
}
