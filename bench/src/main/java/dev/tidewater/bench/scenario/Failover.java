package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.report.Stretch;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "failover", description = "At peak, a worker is killed without warning and its disk deleted.")
final class Failover extends Scenario {
    // Measures a failover that must wait for failure-timeout. Off by default, since a process that dies closes its
    // connections. Turn it on to see what the loss of a machine costs. No gain was measured. See
    // journal/decisions/switches-that-are-off.md.
    @Option(names = "--silent", description = "Freeze it with SIGSTOP instead, so that no connection closes.")
    boolean silent;

    // Measures the loss of a source in a move. Off by default, since it mixes the costs of a rescale and a failover.
    // Turn it on after a change to either. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--mid-move", description = "Take it while it is a source of the move from --workers to --peak.")
    boolean midMove;

    @Option(names = "--gap", defaultValue = "500ms", description = "From the rescale to the failure, with --mid-move.")
    Duration gap;

    @Override
    int startingWorkers() {
        return midMove ? options.workers : options.peak;
    }

    @Override
    int neededSpares() {
        return 1 + Math.max(0, options.peak - startingWorkers());
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.settleIn();
        String name = (silent ? "freeze" : "kill") + (midMove ? " a source" : " a worker");
        run.disturb(name, Stretch.Kind.FAILOVER, () -> {
            if (midMove) {
                run.engine().rescale(options.peak);
                run.pause(gap);
                if (run.progress().finished()) {
                    run.note("caveat: the move had ended before the failure; shorten --gap");
                }
            }
            String victim = run.engine().fail(silent ? Engine.Failure.SILENT : Engine.Failure.KILLED);
            run.announce(victim + " is gone, and so is its disk");
        });
    }
}
