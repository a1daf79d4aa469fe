package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.StateSize;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.report.Stretch.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A failover costs by the keys that the dead worker had in memory, so every meter reports before the kill. */
@Command(
        name = "lost-disk",
        description =
                "A worker with a million meters in use is killed with its disk, at a quarter hour or in a billing run.")
final class LostDisk extends Scenario {
    enum Moment {
        CALM,
        QUARTER,
        BILLS,
        SLOW_STORE
    }

    private static final Duration BILLING = Duration.ofSeconds(20);
    private static final Duration BILLING_BEFORE = Duration.ofSeconds(5);
    private static final Duration SLOW_STORE_BEFORE = Duration.ofSeconds(3);

    @Option(
            names = "--kills",
            split = ",",
            defaultValue = "quarter",
            description = "When, in order: ${COMPLETION-CANDIDATES}.")
    List<Moment> kills = List.of();

    @Option(names = "--victims", defaultValue = "1", description = "Workers that die in each kill.")
    int victims;

    @Option(names = "--bills-per-second", defaultValue = "200", description = "On top of the live traffic.")
    int billsPerSecond;

    @Override
    Map<String, String> defaults() {
        return Map.ofEntries(
                Map.entry("--meters", "1000000"),
                Map.entry("--sparse", "true"),
                Map.entry("--rate", "15000"),
                Map.entry("--traffic", "zipf:0.8"),
                Map.entry("--workers", "1"),
                Map.entry("--import", "true"),
                Map.entry("--slow-s3", "true"),
                Map.entry("--worker-heap", "10g"),
                Map.entry("--warm-up", "100s"),
                Map.entry("--steady", "15s"),
                Map.entry("--window", "20s"),
                Map.entry("--tail", "3s"));
    }

    @Override
    List<String> unusedOptions() {
        return List.of("--url", "--peak", "--settle", "--control", "--avoid-quarter-hour");
    }

    @Override
    void validate() {
        options.peak = options.workers;
        super.validate();
        Options.require(victims > 0 && victims <= options.workers, "--victims must be from 1 to --workers");
        Options.require(
                options.handicaps.slowS3 || !kills.contains(Moment.SLOW_STORE), "--kills slow_store needs --slow-s3");
    }

    /** Five workers outlive the last kill, and the job can be as large as before. */
    @Override
    int neededSpares() {
        return kills.size() * victims + Math.max(0, 5 - options.workers);
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.announce("Every meter reports once");
        Duration round = Duration.ofSeconds(Math.ceilDiv(options.meters, options.rate));
        run.load().give(new Cue.Sweep(options.meters, false, run.nextMicros(), round.toMillis()));
        run.watch("the first readings", Kind.WARM_UP, round);
        run.drain();
        run.load().give(new Cue.Live(run.nextMicros(), options.rate));
        for (int kill = 0; kill < kills.size(); kill++) {
            run.announce(run.narrator().warmUp());
            run.watch("warm-up", Kind.WARM_UP, options.warmUp);
            if (kill == 0) {
                run.steady(options.rate);
            }
            kill(run, kills.get(kill));
        }
    }

    private void kill(Run run, Moment moment) throws InterruptedException {
        if (moment == Moment.BILLS) {
            int bills = Math.toIntExact(billsPerSecond * BILLING.toSeconds());
            run.load().give(new Cue.Sweep(bills, true, run.nextMicros(), BILLING.toMillis()));
            run.watch("a billing run", Kind.WARM_UP, BILLING_BEFORE);
        } else if (moment == Moment.SLOW_STORE) {
            s3.orElseThrow().setAiling(true);
            run.watch("a slow store", Kind.WARM_UP, SLOW_STORE_BEFORE);
        } else if (moment == Moment.QUARTER) {
            run.expectFirstCommandAfter(Duration.ZERO);
        }
        long bytes = run.engine().stateSizes().stream()
                .mapToLong(StateSize::storedBytes)
                .max()
                .orElseThrow();
        String name = switch (moment) {
            case CALM -> "kill";
            case QUARTER -> "kill at a quarter hour";
            case SLOW_STORE -> "kill with a slow store";
            case BILLS -> "kill in a billing run";
        };
        run.note(format(
                "%s: %d of %d workers, the largest with %,d MB", name, victims, options.workers, bytes / 1_000_000));
        run.disturb(name, Kind.FAILOVER, () -> {
            for (int victim = 0; victim < victims; victim++) {
                run.engine().fail(Engine.Failure.KILLED);
            }
        });
        s3.ifPresent(store -> store.setAiling(false));
    }
}
