package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A controller that Kafka turns away says so to whoever asks for the status, and gets going when that ends. */
class ControllerTroubleTest extends StagedJob {
    private BiPredicate<String, Object> refused = (_, _) -> false;

    @BeforeEach
    void tapTheControllers() {
        Trace.silence();
        cluster.tap((machine, ports) -> cluster.controllers().contains(machine) ? refusing(ports) : ports);
    }

    @Test
    void oneThatCannotReadItsControlLog() {
        requireToBeTold(
                (call, _) -> call.equals("read"),
                "cannot read the control log " + Cluster.TOPICS.control() + ": not authorized");
    }

    @Test
    void oneThatCannotClaimItsControlLog() {
        requireToBeTold(
                (call, _) -> call.equals("append"),
                "cannot write to the control log " + Cluster.TOPICS.control() + ": not authorized");
    }

    @Test
    void oneThatCannotCreateTheJob() {
        requireToBeTold(
                (_, subject) -> subject instanceof Partition partition
                        && partition.topic().equals(Ledger.INPUT),
                "cannot create the job: not authorized");
    }

    @Test
    void oneThatCannotAdmitWorkers() {
        requireToBeTold((call, _) -> call.equals("newProducerId"), "cannot admit workers: not authorized");
    }

    private void requireToBeTold(BiPredicate<String, Object> calls, String words) {
        refused = calls;
        cluster.start();
        world.timeline().runFor(5 * Timeline.SECONDS);
        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        await("an answer", () -> !answers.isEmpty());
        assertThat(answers.getFirst()).asString().contains(words);

        refused = (_, _) -> false;
        operator.watch();
        await(
                "all to join",
                () -> operator.status()
                        .filter(job -> job.workers().size() == cluster.workers().size()
                                && job.problems().isEmpty())
                        .isPresent());
    }

    @SuppressWarnings("unchecked")
    private Ports refusing(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (arguments == null || !refused.test(method.getName(), arguments[0])) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop()
                    .schedule(
                            Timeline.MILLIS, () -> then.accept(Result.failed(Result.Fault.REFUSED, "not authorized")));
            return null;
        });
    }
}
