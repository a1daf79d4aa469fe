package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.WallClock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description = {
            "Sends and checks one shard of a load, and gives no commands.",
            "For a run on many machines, start a scenario as --shard 0/N and this as every other shard, all with the same"
                    + " --url, --seed, --start-at, sizes and times. Then give their --out directories to 'bench merge'."
        })
final class LoadOnly extends Scenario {
    @Option(names = "--duration", required = true, description = "Of live traffic; it must outlast the scenario.")
    Duration duration;

    @Override
    int neededSpares() {
        return 0;
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.goLive(options.warmUp.plus(options.steady));
        run.announce("Sending live traffic");
        run.pause(duration.plus(run.nextMicros() - WallClock.micros(), ChronoUnit.MICROS));
    }
}
