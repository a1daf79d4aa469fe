package dev.tidewater.bench.scenario;

import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        description = {
            "Grows, orders a rescale and takes it back at once, then shrinks, and reports each partition's longest wait.",
            "It causes no fault itself: the machines do, at those commands. See bench/machines."
        })
final class Faults extends Scenario {
    // Reports the partitions that a fault strikes apart from the rest. Off by default, since the benchmark does not
    // know whom you strike. Turn it on when you strike workers yourself. No gain was measured. See
    // journal/decisions/switches-that-are-off.md.
    @Option(
            names = "--victims",
            paramLabel = "FAULT=WORKER,...",
            description =
                    "Workers that a fault strikes in the growth; their partitions are reported apart. Repeatable.")
    Map<String, String> victims = new LinkedHashMap<>();

    @Option(names = "--gap", defaultValue = "500ms", description = "Between the early command and the one before it.")
    Duration gap;

    @Override
    void play(Run run) throws InterruptedException {
        int between = Math.ceilDiv(options.workers + options.peak, 2);
        run.settleIn();
        run.expectToTouch(partitionsOfVictims(run));
        run.disturb(
                Words.format("grow %d → %d", options.workers, options.peak),
                Stretch.Kind.FAULTS,
                () -> run.engine().rescale(options.peak));
        run.disturb(Words.format("%d → %d → %1$d", options.peak, between), Stretch.Kind.FAULTS, () -> {
            run.engine().rescale(between);
            run.pause(gap);
            if (run.progress().finished()) {
                run.note("caveat: the move had ended before the early command; shorten --gap");
            }
            run.engine().rescale(options.peak);
        });
        run.disturb(
                Words.format("shrink %d → %d", options.peak, options.workers),
                Stretch.Kind.FAULTS,
                () -> run.engine().rescale(options.workers));
    }

    private Map<String, List<Integer>> partitionsOfVictims(Run run) {
        Map<String, Set<Integer>> held = run.engine().partitionsByWorker();
        Map<String, List<Integer>> touched = new TreeMap<>();
        victims.forEach((fault, workers) -> touched.put(
                fault,
                Stream.of(workers.split(","))
                        .flatMap(worker -> held.getOrDefault(worker, Set.of()).stream())
                        .distinct()
                        .sorted()
                        .toList()));
        return touched;
    }
}
