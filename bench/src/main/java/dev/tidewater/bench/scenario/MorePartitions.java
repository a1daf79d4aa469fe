package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "more-partitions",
        description = "The input gains partitions under load: what that adds to p99, and an event's cost afterwards.")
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
            description = "How long draining a backlog is measured at the end.")
    Duration drain;

    // Shows what follow-input --all-producers-use gains. Off by default, as it is in a job. Turn it on to compare the
    // two. See journal/decisions/cost-after-a-growth.md.
    @Option(
            names = "--confirm",
            description = "Then tell the job that every lane has the new number, and measure again.")
    boolean confirms;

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
        Options.require(
                !confirms || gap.multipliedBy(options.load().lanes()).compareTo(options.window) <= 0,
                "--confirm needs a --window of one --gap for each lane");
        run.settleIn();
        if (partitions != options.partitions) {
            run.engine().announcePartitions(partitions);
        }
        run.disturb(Words.format("%d → %d partitions", options.partitions, partitions), Stretch.Kind.RESCALE, () -> {
            if (partitions != options.partitions) {
                run.load().growInput(partitions);
            }
            run.load().give(new Cue.Spread(partitions, WallClock.micros(), TimeUnit.MICROSECONDS.convert(gap)));
        });
        run.watch("afterwards", Stretch.Kind.HOLD, options.steady);
        if (confirms) {
            if (partitions != options.partitions) {
                run.engine().confirmPartitions(partitions);
            }
            run.watch("confirmed", Stretch.Kind.HOLD, options.steady);
        }
        if (!drain.isZero()) {
            Throughput.drainBacklog(run, options, BACKLOG, drain);
        }
    }
}
