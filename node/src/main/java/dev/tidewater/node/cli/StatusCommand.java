package dev.tidewater.node.cli;

import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.UnavailableException;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Shows whether the job is healthy, and what each worker is doing.")
final class StatusCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--json", description = "Prints all there is to know, for scripts.")
    private boolean json;

    @Option(names = "--ranges", description = "Lists every range too.")
    private boolean ranges;

    @Override
    public void run() {
        List<String> localProblems = target.local().map(LocalCluster::problems).orElse(List.of());
        Status status;
        try {
            status = target.job().status().withProblems(localProblems);
        } catch (UnavailableException e) {
            throw localProblems.isEmpty() ? e : new ProblemException(String.join("; ", localProblems), e);
        }
        if (json) {
            System.out.writeBytes(Json.writeIndented(status));
            System.out.println();
        } else {
            System.out.print(StatusReport.of(status, ranges));
        }
    }
}
