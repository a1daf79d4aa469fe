package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.report.Stretch.Kind;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reads get dearer as state ages, and a long history is slow to load. So this ages it once, and then tries each hard case. */
@Command(
        name = "aged",
        description =
                "Age the state on a fast clock; then quarter hours, billing runs, rescales and a kill, one after another.")
final class Aged extends Scenario {
    /** Time to tell whoever runs the machines when to strike. */
    private static final Duration NOTICE = Duration.ofSeconds(30);

    @Option(names = "--quarter-hours", defaultValue = "20", description = "How many pass before anything is measured.")
    int quarterHours;

    @Option(names = "--each", defaultValue = "20s", description = "How long each of those lasts.")
    Duration each;

    @Option(
            names = "--bills-per-second",
            defaultValue = "3750",
            description = "In a billing run, on top of the live traffic.")
    int billsPerSecond;

    @Option(names = "--billing", defaultValue = "20s", description = "How long each billing run lasts.")
    Duration billing;

    @Option(names = "--rounds", defaultValue = "1", description = "How often to go through the cases.")
    int rounds;

    @Override
    void play(Run run) throws InterruptedException {
        run.announce("The first quarter hour");
        run.load().give(new Cue.Live(run.nextMicros(), options.rate));
        run.watch("the first quarter hour", Kind.WARM_UP, options.warmUp);
        run.announce("Ageing the state");
        for (int passed = 1; passed < quarterHours; passed++) {
            beginQuarterHour(run);
            run.watch("ageing", Kind.WARM_UP, each);
        }
        run.steady(options.rate);
        for (int round = 0; round < rounds; round++) {
            tryEachCase(run);
        }
    }

    private void tryEachCase(Run run) throws InterruptedException {
        awaitWarmSpares(run);
        beginQuarterHour(run);
        calm(run, "a quarter hour");
        beginQuarterHour(run);
        rescale(run, "at a quarter hour", options.workers, options.peak);
        beginQuarterHour(run);
        rescale(run, "at a quarter hour", options.peak, options.workers);
        bill(run);
        calm(run, "a billing run");
        awaitWarmSpares(run);
        bill(run);
        rescale(run, "in a billing run", options.workers, options.peak);
        bill(run);
        rescale(run, "in a billing run", options.peak, options.workers);
        awaitWarmSpares(run);
        kill(run);
    }

    /** On separate machines, the workers that a shrink released have only just come back. */
    private static void awaitWarmSpares(Run run) throws InterruptedException {
        while (run.engine().warmingUp() > 0) {
            run.watch("rest", Kind.WARM_UP, Duration.ofSeconds(5));
        }
    }

    private void calm(Run run, String name) throws InterruptedException {
        run.announce(name + ", with no rescale");
        run.watch(name, Kind.CONTROL, options.control);
    }

    private static void rescale(Run run, String when, int from, int to) throws InterruptedException {
        run.disturb(
                "%s %d → %d %s".formatted(to > from ? "grow" : "shrink", from, to, when),
                Kind.RESCALE,
                () -> run.engine().rescale(to));
    }

    /** The benchmark cannot reach into other machines, so there it only says when. */
    private void kill(Run run) throws InterruptedException {
        if (options.url != null) {
            long second = TimeUnit.MICROSECONDS.toSeconds(run.nextMicros()) + NOTICE.toSeconds();
            run.announce("Kill a worker, and delete its disk, at Unix time " + second);
        }
        run.watch("rest", Kind.WARM_UP, NOTICE);
        beginQuarterHour(run);
        run.disturb("kill a worker at a quarter hour", Kind.FAILOVER, () -> {
            if (options.url == null) {
                run.engine().fail(Engine.Failure.KILLED);
            } else {
                run.pause(Duration.ofSeconds(5));
            }
        });
    }

    private void beginQuarterHour(Run run) throws InterruptedException {
        run.expectFirstCommandAfter(Duration.ZERO);
    }

    private void bill(Run run) throws InterruptedException {
        int bills = Math.toIntExact(billsPerSecond * billing.toSeconds());
        run.load().give(new Cue.Sweep(bills, true, run.nextMicros(), billing.toMillis()));
    }
}
