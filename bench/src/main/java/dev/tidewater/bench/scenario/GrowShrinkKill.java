package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.report.Stretch;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "grow-shrink-kill",
        description = "Grow, shrink, then kill a worker: all that 'compare' charts, in one run.")
final class GrowShrinkKill extends Scenario {
    // Saves loading a large history a second time for 'throughput'. Off by default, since 'compare' runs that scenario
    // by itself. bench/peers/side-by-side turns it on. See journal/decisions/fair-peers.md.
    @Option(
            names = "--drain",
            defaultValue = "0s",
            description = "First measure the draining of a backlog for this long.")
    Duration drain;

    @Option(
            names = "--kill",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "End by killing a worker.")
    boolean kill;

    /** As in other scenarios it is one second into the grow, which here comes after a lead-in. */
    @Override
    Map<String, String> defaults() {
        return Map.of("--quarter-hour-at", "2s");
    }

    @Override
    int neededSpares() {
        return super.neededSpares() + 1;
    }

    @Override
    void play(Run run) throws InterruptedException {
        if (drain.toSeconds() > 0) {
            Throughput.drainBacklog(run, options, Throughput.USUAL_BACKLOG, drain);
        }
        run.settleIn();
        leadIn(run);
        run.rescale(options.workers, options.peak);
        // An engine may still be catching up, and those events would wait through the next command too.
        run.awaitNoBacklog();
        leadIn(run);
        run.rescale(options.peak, options.workers);
        run.awaitNoBacklog();
        run.control();
        if (kill) {
            leadIn(run);
            run.disturb("kill a worker", Stretch.Kind.FAILOVER, () -> {
                run.announce(run.engine().fail(Engine.Failure.KILLED) + " is gone, and so is its disk");
            });
        }
    }

    /**
     * An engine that stops for a command also holds up the events that were in flight at it. Their second must not
     * count against the stretch before: a kill would show as the shrink's worst second, and a grow as steady latency.
     */
    private static void leadIn(Run run) throws InterruptedException {
        run.watch("lead-in", Stretch.Kind.WARM_UP, Duration.ofSeconds(1));
    }
}
