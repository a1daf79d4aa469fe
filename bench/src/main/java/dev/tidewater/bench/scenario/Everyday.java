package dev.tidewater.bench.scenario;

import dev.tidewater.bench.report.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "everyday", description = "One machine, every day: grow and shrink under load.")
class Everyday extends Scenario {
    // Measures more rescales on one load of the history. Off by default, since each makes the run longer. Turn it on
    // when the history is large. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(
            names = "--again",
            paramLabel = "PEAK",
            split = ",",
            description = "At the end, grow to each of these and shrink again, since a long history is slow to load.")
    List<Integer> laterPeaks = new ArrayList<>();

    @Override
    void play(Run run) throws InterruptedException {
        run.settleIn();
        run.rescale(options.workers, options.peak);
        run.rescale(options.peak, options.workers);
        run.control();
        for (int peak : laterPeaks) {
            run.expectFirstCommandAfter(options.steady);
            run.watch("rest", Stretch.Kind.WARM_UP, options.steady);
            run.rescale(options.workers, peak);
            run.rescale(peak, options.workers);
        }
    }

    @Command(name = "share", description = "One worker's true share: the same with 10 GB of state a worker.")
    static final class Share extends Everyday {
        @Override
        Map<String, String> defaults() {
            // With what a JVM needs beside its heap, this holds a worker to about 4 GiB.
            return Map.of("--meters", "1000000", "--worker-heap", "3g", "--lanes", "2");
        }
    }

    @Command(name = "hot-meters", description = "Rescale while a few very hot meters keep changing.")
    static final class HotMeters extends Everyday {
        @Override
        Map<String, String> defaults() {
            return Map.of("--traffic", "hot");
        }
    }
}
