package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.Operations;
import dev.tidewater.bench.engine.StateSize;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.report.Stretch.Kind;
import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One worker with its true share of the fleet's state and traffic goes through what an operator does to large state. */
@Command(
        name = "upkeep",
        description = "One worker with 10 GB: hourly savepoints, SIGTERM, a kill in a billing run, and a restore.")
final class Upkeep extends Scenario {
    enum Step {
        SAVEPOINTS,
        SIGTERM,
        KILL,
        RESTORE
    }

    private static final Duration BILLING = Duration.ofSeconds(20);

    @Option(names = "--bills-per-second", defaultValue = "200", description = "On top of the live traffic.")
    int billsPerSecond;

    @Option(names = "--steps", split = ",", defaultValue = "savepoints,sigterm,kill,restore", description = "In order.")
    List<Step> steps = List.of();

    @Override
    Map<String, String> defaults() {
        return Map.ofEntries(
                Map.entry("--meters", "200000"),
                Map.entry("--rate", "15000"),
                Map.entry("--workers", "1"),
                Map.entry("--partitions", "5"),
                Map.entry("--import", "true"),
                Map.entry("--aged-days", "1"),
                Map.entry("--slow-s3", "true"),
                Map.entry("--worker-heap", "3g"),
                Map.entry("--steady", "15s"),
                Map.entry("--window", "10s"),
                Map.entry("--tail", "3s"));
    }

    @Override
    List<String> unusedOptions() {
        return List.of("--url", "--store", "--secure");
    }

    @Override
    int neededSpares() {
        return (int) steps.stream()
                .filter(step -> step == Step.SIGTERM || step == Step.KILL)
                .count();
    }

    @Override
    void play(Run run) throws InterruptedException {
        Operations operations = run.engine().operations();
        run.settleIn();
        for (Step step : steps) {
            switch (step) {
                case SAVEPOINTS -> saveTwice(run, operations);
                case SIGTERM -> terminate(run, operations);
                case KILL -> killWhileBilling(run);
                case RESTORE -> run.disturb("stop and restore", Kind.FAILOVER, () -> restore(run, operations));
            }
        }
    }

    private void saveTwice(Run run, Operations operations) throws InterruptedException {
        save(run, operations, "the first savepoint");
        run.announce("An hour on a fast clock");
        for (int quarter = 0; quarter < 4; quarter++) {
            run.expectFirstCommandAfter(Duration.ZERO);
            run.watch("a quarter hour", Kind.WARM_UP, Duration.ofSeconds(options.meters / options.rate + 1L));
        }
        save(run, operations, "a savepoint an hour later");
    }

    private static void terminate(Run run, Operations operations) throws InterruptedException {
        run.disturb("SIGTERM", Kind.FAILOVER, () -> {
            double seconds = secondsOf(operations::terminateWorker);
            run.note(format("after SIGTERM the worker was gone in %.1f s", seconds));
        });
    }

    private void killWhileBilling(Run run) throws InterruptedException {
        int bills = Math.toIntExact(billsPerSecond * BILLING.toSeconds());
        run.load().give(new Cue.Sweep(bills, true, run.nextMicros(), BILLING.toMillis()));
        run.watch("a billing run", Kind.CONTROL, BILLING.dividedBy(4));
        // Events of the last second before the kill wait for it too.
        run.watch("rest", Kind.WARM_UP, Duration.ofSeconds(1));
        run.disturb("kill in a billing run", Kind.FAILOVER, () -> run.engine().fail(Engine.Failure.KILLED));
    }

    private static void save(Run run, Operations operations, String name) throws InterruptedException {
        long before = savedBytes(operations.directory().toFile());
        long state = run.engine().stateSizes().stream()
                .mapToLong(StateSize::storedBytes)
                .sum();
        run.disturb(name, Kind.CONTROL, () -> {
            double seconds = secondsOf(() -> operations.takeSavepoint(false));
            long added = savedBytes(operations.directory().toFile()) - before;
            run.note(format(
                    "%s took %.1f s, and added %.1f%% of the state's %,d MB",
                    name, seconds, 100.0 * added / state, state / 1_000_000));
        });
    }

    private static void restore(Run run, Operations operations) throws InterruptedException {
        String savepoint = operations.takeSavepoint(true);
        run.pause(Duration.ofSeconds(1));
        long answered = run.load().answered();
        double seconds = secondsOf(() -> {
            operations.restore(savepoint);
            run.awaitAnswersBeyond(answered);
        });
        run.note(format("results flowed within %.1f s of the command that restored the job", seconds));
    }

    private static double secondsOf(Run.Step step) throws InterruptedException {
        long startMicros = WallClock.micros();
        step.take();
        return (WallClock.micros() - startMicros) / 1e6;
    }

    /** {@link File} passes over what is deleted meanwhile, where a walk of paths would fail. */
    private static long savedBytes(File file) {
        File[] children = file.listFiles();
        if (children != null) {
            return Arrays.stream(children).mapToLong(Upkeep::savedBytes).sum();
        }
        return file.getName().startsWith("savepoint.") ? file.length() : 0;
    }
}
