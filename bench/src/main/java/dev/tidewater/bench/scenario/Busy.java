package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "busy",
        description = "Rescale at the rate that keeps each worker's core 70%% busy; --pin leaves it no other.")
final class Busy extends Scenario {
    private static final int ROUNDS = 8;
    private static final Duration ROUND = Duration.ofSeconds(4);
    private static final double LARGEST_STEP = 2;

    @Option(names = "--cpu", defaultValue = "0.7", description = "Cores that a worker should use before growing.")
    double coresPerWorker;

    @Override
    Map<String, String> defaults() {
        return Map.of("--lanes", "4");
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.goLive(options.warmUp.plus(ROUND.multipliedBy(ROUNDS)).plus(options.steady));
        run.announce("Warming up, then looking for the rate that keeps the workers busy");
        run.watch("warm-up", Stretch.Kind.WARM_UP, options.warmUp);
        double rate = options.rate;
        for (int round = 0; round < ROUNDS; round++) {
            double cores =
                    run.watch("calibration", Stretch.Kind.WARM_UP, ROUND).cost().workerCores();
            if (cores == 0) {
                throw new BenchException("the workers' CPU time cannot be read from here; leave out --url");
            }
            rate *= Math.clamp(coresPerWorker * options.workers / cores, 1 / LARGEST_STEP, LARGEST_STEP);
            run.load().give(new Cue.Live(WallClock.micros(), rate));
        }
        double steadyCores = run.steady(rate).cost().workerCores();
        run.note(Words.format(
                "busy: %.0f%% of a core a worker (wanted %.0f%%)",
                100 * steadyCores / options.workers, 100 * coresPerWorker));
        run.rescale(options.workers, options.peak);
        run.rescale(options.peak, options.workers);
        run.control();
    }
}
