package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Processes;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.SideBroker;
import dev.tidewater.bench.report.Stretch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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

    @Option(
            names = "--bills-per-second",
            defaultValue = "320",
            description = "During a trouble whose name ends in -in-billing.")
    int billsPerSecond;

    @Option(
            names = "--repeat-for",
            defaultValue = "0s",
            paramLabel = "TIME",
            description = "Go through the troubles again until this has passed.")
    Duration repeatFor;

    private final Deque<String> longestAtWork = new ArrayDeque<>();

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
        if (troubles.stream().anyMatch(Sick::isOfOneOutput)) {
            inflict("start", "side-broker");
            SideBroker.takeItsPartition(run.engine().bootstrap(), run.engine().credentials());
            run.awaitWarmSpares();
        }
        run.settleIn();
        long startNanos = System.nanoTime();
        do {
            goThroughTroubles(run);
        } while (System.nanoTime() - startNanos < repeatFor.toNanos());
    }

    private void goThroughTroubles(Run run) throws InterruptedException {
        for (String trouble : troubles) {
            run.provideWorkers(options.peak);
            run.awaitHealth();
            run.awaitWarmSpares();
            run.awaitNoBacklog();
            if (trouble.endsWith("-in-billing")) {
                int bills = Math.toIntExact(billsPerSecond * options.window.toSeconds());
                run.load().give(new Cue.Sweep(bills, true, run.nextMicros(), options.window.toMillis()));
            }
            if (trouble.startsWith("rescales")) {
                growAndShrink(run, trouble);
            } else {
                strike(run, trouble);
            }
        }
    }

    private void growAndShrink(Run run, String trouble) throws InterruptedException {
        run.rescale(options.workers, options.peak);
        run.rescale(options.peak, options.workers);
        run.awaitFewerWorkers(options.peak);
        inflict("end", trouble, "all");
    }

    private void strike(Run run, String trouble) throws InterruptedException {
        Map<String, Set<Integer>> held = new TreeMap<>(run.engine().partitionsByWorker());
        longestAtWork.retainAll(held.keySet());
        held.keySet().stream().filter(worker -> !longestAtWork.contains(worker)).forEach(longestAtWork::add);
        String victim = longestAtWork.stream()
                .filter(worker -> !isOfOneOutput(trouble)
                        || held.getOrDefault(worker, Set.of()).contains(SideBroker.PARTITION))
                .findFirst()
                .orElseThrow();
        longestAtWork.remove(victim);
        List<Integer> own = new ArrayList<>(held.getOrDefault(victim, Set.of()));
        Map<String, List<Integer>> touched = new TreeMap<>(Map.of(trouble, own));
        if (trouble.startsWith("stalled-output")) {
            own.remove(Integer.valueOf(SideBroker.PARTITION));
            touched.put("the stall itself", List.of(SideBroker.PARTITION));
        }
        run.expectToTouch(touched);
        run.disturb(trouble + " on " + victim, Stretch.Kind.FAULTS, () -> {
            inflict("begin", trouble, victim);
            run.pause(options.window);
            inflict("end", trouble, victim);
        });
    }

    private void inflict(String... words) throws InterruptedException {
        Processes.run(
                Stream.concat(Stream.of(inflict.toString()), Stream.of(words)).toList());
    }

    private static boolean isOfOneOutput(String trouble) {
        return trouble.contains("output");
    }
}
