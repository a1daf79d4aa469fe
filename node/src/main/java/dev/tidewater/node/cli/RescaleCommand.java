package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        footerHeading = "%nExamples:%n",
        footer = {
            "  tidewater rescale 8 --dir /tmp/grid --dry-run",
            "  tidewater rescale 320 --url http://ctl:8000 --wait --timeout 5m"
        },
        description = {
            "Runs the job on more or fewer workers, without stopping it.",
            "Spares are used first. A local cluster starts any more that it needs. Released workers exit."
        })
final class RescaleCommand implements Runnable {
    @Parameters(paramLabel = "WORKERS", description = "How many workers the job shall have.")
    private int workers;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Planning planning;

    @Override
    public void run() {
        if (workers < 1) {
            throw new ProblemException("a job needs at least 1 worker; 'tidewater down' stops a local cluster");
        }
        planning.carryOut(
                target,
                status -> Optional.of(status.wantedWorkers())
                        .filter(wanted -> wanted != workers)
                        .map(wanted -> "the job wants " + Words.count(wanted, "worker")),
                job -> job.previewRescale(workers),
                job -> target.local()
                        .map(cluster -> cluster.rescale(workers, job))
                        .orElseGet(() -> job.rescale(workers)));
    }
}
