package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.UnavailableException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Shows whether the job is healthy, and what each worker is doing.")
final class StatusCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Output output;

    @Option(names = "--check", description = "Exits with 3 if the job is not healthy.")
    private boolean check;

    @Option(names = "--ranges", description = "Lists every range too.")
    private boolean ranges;

    @Override
    public Integer call() {
        List<Problem> localProblems = target.local().map(LocalCluster::problems).orElse(List.of());
        Status status;
        try {
            status = target.job().status().withProblems(localProblems);
        } catch (UnavailableException e) {
            throw localProblems.isEmpty()
                    ? e
                    : new ProblemException(
                            localProblems.stream().map(Problem::text).collect(Collectors.joining("; ")), e);
        }
        output.print(status, () -> StatusReport.of(status, ranges));
        return (check && !status.health().healthy() ? Exit.UNHEALTHY : Exit.DONE).code();
    }
}
