package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One worker is cut from the broker that leads its input, and still reaches those of its journal and its outputs. */
class UnreachableInputTest extends StagedJob {
    private String cutOff = "";

    @Test
    void aWorkerThatAloneCannotReadItsInputGivesItsRangesToASpare() {
        cluster.tap(this::tapped);
        startAndServeEveryKey();

        long newestBefore = newestTerm(operator.status().orElseThrow());
        cutOff = operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        for (int minute = 0; minute < 3; minute++) {
            senders.touchEveryKey();
            world.timeline().runFor(60 * SECONDS);
        }
        Optional<String> missing = exactlyOnce.missing();
        JobStatus duringTheCut = operator.status().orElseThrow();
        cutOff = "";
        serveEveryKey();

        assertThat(missing).isEmpty();
        assertThat(duringTheCut.problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.contains("is given no ranges, since it cannot reach the broker of"));
        assertThat(newestTerm(duringTheCut)).isEqualTo(newestBefore + 1);
        world.timeline().runFor(10 * SECONDS);
        assertThat(operator.status().orElseThrow().problems()).isEmpty();
    }

    @Test
    void anInputThatIsOfflineForAllCostsNoWorkerItsRanges() {
        startAndServeEveryKey();
        long newestBefore = newestTerm(operator.status().orElseThrow());

        Runnable bringBack = cluster.kafka().takeOffline(Ledger.INPUT);
        world.timeline().runFor(180 * SECONDS);
        bringBack.run();
        serveEveryKey();

        assertThat(newestTerm(operator.status().orElseThrow())).isEqualTo(newestBefore);
    }

    private static long newestTerm(JobStatus status) {
        return status.workers().stream()
                .mapToLong(worker -> worker.term().number())
                .max()
                .orElseThrow();
    }

    @SuppressWarnings("unchecked")
    private Ports tapped(Machine machine, Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (arguments != null
                    && arguments[0] instanceof Partition partition
                    && partition.topic().equals(Ledger.INPUT)
                    && !cutOff.isEmpty()
                    && cutOff.equals(machine.workerId())) {
                Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
                ports.loop()
                        .schedule(
                                Duration.ofSeconds(1),
                                () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "no route")));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        });
    }
}
