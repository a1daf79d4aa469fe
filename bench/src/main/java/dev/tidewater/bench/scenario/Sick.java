package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Processes;
import dev.tidewater.bench.report.Stretch;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sick",
        description = {
            "Has one worker after another fall sick, and reports the longest waits of its partitions and of the others.",
            "Another program causes the troubles. See bench/sick."
        })
final class Sick extends Scenario {
    @Option(
            names = "--inflict",
            required = true,
            paramLabel = "PROGRAM",
            description = "Is run with begin or end, a trouble, and a worker's id.")
    Path inflict;

    @Option(names = "--troubles", required = true, split = ",", paramLabel = "NAME", description = "In this order.")
    List<String> troubles;

    @Override
    Map<String, String> defaults() {
        return Map.of(
                "--workers",
                "3",
                "--peak",
                "4",
                "--partitions",
                "12",
                "--meters",
                "12000",
                "--history",
                "672",
                "--rate",
                "24000",
                "--warm-up",
                "20s",
                "--steady",
                "5s",
                "--window",
                "15s",
                "--tail",
                "1s");
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.provideWorkers(options.peak);
        run.awaitWarmSpares();
        run.settleIn();
        Deque<String> longestAtWork = new ArrayDeque<>();
        for (String trouble : troubles) {
            run.provideWorkers(options.peak);
            run.awaitHealth();
            run.awaitWarmSpares();
            run.awaitNoBacklog();
            Map<String, Set<Integer>> held = new TreeMap<>(run.engine().partitionsByWorker());
            longestAtWork.retainAll(held.keySet());
            held.keySet().stream()
                    .filter(worker -> !longestAtWork.contains(worker))
                    .forEach(longestAtWork::add);
            String victim = longestAtWork.removeFirst();
            run.expectToTouch(Map.of(trouble, List.copyOf(held.getOrDefault(victim, Set.of()))));
            run.disturb(trouble + " on " + victim, Stretch.Kind.FAULTS, () -> {
                Processes.run(List.of(inflict.toString(), "begin", trouble, victim));
                run.pause(options.window);
                Processes.run(List.of(inflict.toString(), "end", trouble, victim));
            });
        }
    }
}
