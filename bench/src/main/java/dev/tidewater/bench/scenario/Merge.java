package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.ReportFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Joins the reports of a run's shards, and prints the figures of the whole.")
final class Merge implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "DIR", description = "Each shard's --out.")
    List<Path> shards;

    @Option(names = "--out", description = "For the joint report.json and seconds.csv.")
    @Nullable
    Path out;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Override
    public Integer call() {
        List<Recording> recordings = shards.stream().map(ReportFiles::read).toList();
        Recording whole = recordings.stream().reduce(Recording::plus).orElseThrow();
        for (int i = 0; i < shards.size(); i++) {
            if (!recordings.get(i).hasTrafficThroughout(whole.stretches())) {
                throw new BenchException("the shard in " + shards.get(i) + " sent nothing in part of the run, so the"
                        + " figures would be of a lighter load; check its --start-at and --duration");
            }
        }
        if (out != null) {
            ReportFiles.write(out, whole);
        }
        return Scenario.print(whole);
    }
}
