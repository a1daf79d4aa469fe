package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Workers die with outputs unpublished, and Kafka refuses them to the controller too. */
class BlockedFailoverTest extends StagedJob {
    private boolean refusing;

    @Test
    void theStatusGivesTheCauseAndNoWrongAdvice() {
        Trace.silence();
        cluster.tap((_, ports) -> refusingOutputs(ports));
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        await(
                "all to join",
                () -> status(job -> job.workers().size() == cluster.workers().size()));
        operator.client().command(new Command.Rescale(cluster.workers().size()), _ -> {});
        await("the job to run", () -> status(job -> job.running() && job.plan().finished()));

        refusing = true;
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        world.timeline().runFor(20 * Timeline.SECONDS);

        List<String> problems = operator.status().orElseThrow().problems().stream()
                .map(Problem::text)
                .toList();
        assertThat(problems)
                .anyMatch(problem -> problem.contains("is blocked") && problem.contains("not authorized"))
                .noneMatch(problem -> problem.contains("start more") || problem.contains("cannot join"));

        refusing = false;
        progress.await("every result", () -> progress.unrest().or(exactlyOnce::missing));
    }

    private boolean status(Predicate<JobStatus> reached) {
        return operator.status().filter(reached).isPresent();
    }

    @SuppressWarnings("unchecked")
    private Ports refusingOutputs(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (!refusing || !method.getName().equals("publish")) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop().schedule(0, () -> then.accept(Result.failed(Result.Fault.REFUSED, "not authorized")));
            return null;
        });
    }
}
