package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Machines;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.ReportFiles;
import dev.tidewater.bench.report.Samples;
import dev.tidewater.bench.report.TimeSpent;
import dev.tidewater.bench.report.WorkerSamples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Joins the reports of a run's shards, and prints the figures of the whole.")
final class Merge implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "DIR",
            description = "Each shard's --out, and any with a machine's samples.")
    List<Path> directories;

    @Option(names = "--out", description = "For the joint report, its chart and summary.txt.")
    @Nullable
    Path out;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Override
    public Integer call() throws IOException {
        List<Path> shards = directories.stream().filter(ReportFiles::areIn).toList();
        if (shards.isEmpty()) {
            throw new BenchException("none of these directories has a report; a shard writes one when its run ends");
        }
        List<Recording> recordings = shards.stream().map(ReportFiles::read).toList();
        Recording whole = recordings.stream().reduce(Recording::plus).orElseThrow();
        for (int i = 0; i < shards.size(); i++) {
            // A lone shard is the whole load, and a job with windows has seconds without results.
            if (shards.size() > 1 && !recordings.get(i).hasTrafficThroughout(whole.stretches())) {
                throw new BenchException("the shard in " + shards.get(i) + " sent nothing in part of the run, so the"
                        + " figures would be of a lighter load; see its log");
            }
        }
        List<Samples> machines = new ArrayList<>();
        List<WorkerSamples> workers = new ArrayList<>();
        for (Path directory : directories) {
            Samples.read(directory).ifPresent(machine -> {
                machines.add(machine);
                workers.addAll(WorkerSamples.read(directory, machine));
            });
        }
        List<String> lines = new ArrayList<>(machines.isEmpty() ? List.of() : Machines.lines(machines, whole));
        lines.addAll(workers.isEmpty() ? List.of() : TimeSpent.lines(workers, whole));
        lines.add("shards merged: " + shards.size());
        lines.forEach(System.out::println);
        if (out != null) {
            ReportFiles.write(out, whole);
            lines.addAll(new Figures(whole).lines());
            Files.write(out.resolve("summary.txt"), lines);
        }
        BenchNarrator.printFigures(whole);
        return Scenario.exitCode(whole);
    }
}
