package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.report.Cost;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "more-partitions",
        description =
                "The input gains partitions under load: what that adds to p99, and an event's cost before and after.")
final class MorePartitions extends Scenario {
    private static final long BACKLOG = 1_000_000;

    @Option(
            names = "--to",
            defaultValue = "60",
            description = "The new number. That of --partitions makes a control, in which nothing changes.")
    int partitions;

    @Option(
            names = "--gap",
            defaultValue = "5s",
            description = "From one lane's learning the number to the next one's.")
    Duration gap;

    @Option(
            names = "--drain",
            defaultValue = "15s",
            description = "How long draining a backlog is measured, before and after.")
    Duration drain;

    @Override
    Map<String, String> defaults() {
        return Map.of("--workers", "2", "--lanes", "2");
    }

    @Override
    int neededSpares() {
        return 0;
    }

    @Override
    void play(Run run) throws InterruptedException {
        Stretch drainBefore = drainBacklog(run);
        double rate = Opening.warmUp(run, options);
        Stretch before = run.steady(rate);
        if (partitions != options.partitions) {
            run.engine().announcePartitions(partitions);
        }
        run.disturb(Words.format("%d → %d partitions", options.partitions, partitions), Stretch.Kind.RESCALE, () -> {
            if (partitions != options.partitions) {
                run.load().growInput(partitions);
            }
            run.load().give(new Cue.Spread(partitions, WallClock.micros(), TimeUnit.MICROSECONDS.convert(gap)));
        });
        compare(run, "steady", before, run.watch("afterwards", Stretch.Kind.HOLD, options.steady));
        compare(run, "draining", drainBefore, drainBacklog(run));
    }

    private Stretch drainBacklog(Run run) throws InterruptedException {
        return Throughput.drainBacklog(run, options, BACKLOG, drain);
    }

    private static void compare(Run run, String name, Stretch before, Stretch after) {
        run.note(Words.format(
                "an event's cost, %s: %s before, and %s after", name, describe(before.cost()), describe(after.cost())));
    }

    private static String describe(Cost cost) {
        return Words.format(
                "%.1f µs of the workers and %.1f of the brokers",
                1e6 * cost.workerCpuSeconds() / cost.events(), 1e6 * cost.brokerCpuSeconds() / cost.events());
    }
}
