package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        description = {
            "Moves ranges among the job's workers, without stopping it.",
            "  split [RANGE]      cuts a range in two; by default, the busiest",
            "  merge [PARTITION]  joins a partition's ranges; by default, all neighbours on one worker",
            "  rebalance          evens out the measured load",
            "  drain WORKER       empties and releases a worker; a spare takes its place if there is one"
        })
final class RepartitionCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "ACTION", description = "split, merge, rebalance or drain.")
    private String action;

    @Parameters(index = "1", arity = "0..1", paramLabel = "TARGET", description = "As named by 'status --ranges'.")
    private @Nullable String subject;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Planning planning;

    @Override
    public void run() {
        Repartition request = new Repartition(action, Optional.ofNullable(subject));
        try {
            request.toCommand();
        } catch (IllegalArgumentException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
        planning.carryOut(
                target, this::recallIn, job -> job.previewRepartition(request), job -> job.repartition(request));
    }

    /** A drained worker is called back if its ranges have nowhere else to go. */
    private Optional<String> recallIn(Status status) {
        return status.workers().stream()
                .filter(worker -> action.equals("drain") && worker.id().equals(subject))
                .filter(worker -> worker.is(JobStatus.Role.ACTIVE))
                .findAny()
                .map(worker -> worker.id() + " is at work again");
    }
}
