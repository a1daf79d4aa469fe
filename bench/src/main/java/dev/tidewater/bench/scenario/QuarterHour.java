package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.Cue;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "quarter-hour", description = "In each rescale a quarter hour begins, and every meter reports at once.")
final class QuarterHour extends Scenario {
    @Option(
            names = "--burst",
            defaultValue = "2s",
            description = "The time in which every meter sends one more reading.")
    Duration burst;

    @Override
    void play(Run run) throws InterruptedException {
        run.settleIn();
        prepare(run);
        run.rescale(options.workers, options.peak);
        prepare(run);
        run.rescale(options.peak, options.workers);
        run.control();
    }

    private void prepare(Run run) throws InterruptedException {
        long micros = run.nextMicros() + TimeUnit.MICROSECONDS.convert(options.quarterHourAt);
        run.load().give(new Cue.QuarterHour(micros));
        run.load().give(new Cue.Sweep(options.meters, false, micros, burst.toMillis()));
    }
}
