package dev.tidewater.bench.scenario;

import dev.tidewater.bench.report.Stretch;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "double-rescale",
        description = "A second rescale before the first ends: there and back, then up and down in two steps.")
final class DoubleRescale extends Scenario {
    @Option(names = "--gap", defaultValue = "500ms", description = "Between the two commands.")
    Duration gap;

    /** Workers that a shrink releases exit, so each of the two climbs needs its own. */
    @Override
    int neededSpares() {
        return 2 * super.neededSpares();
    }

    @Override
    void play(Run run) throws InterruptedException {
        int between = Math.ceilDiv(options.workers + options.peak, 2);
        run.settleIn();
        twice(run, options.workers, options.peak, options.workers);
        twice(run, options.workers, between, options.peak);
        twice(run, options.peak, between, options.workers);
    }

    private void twice(Run run, int from, int first, int second) throws InterruptedException {
        String name = from + " → " + first + " → " + second;
        run.disturb(name, Stretch.Kind.RESCALE, () -> {
            run.engine().rescale(first);
            run.pause(gap);
            if (run.progress().finished()) {
                run.note("caveat: in " + name + " the first move had already ended; shorten --gap");
            }
            run.engine().rescale(second);
        });
    }
}
