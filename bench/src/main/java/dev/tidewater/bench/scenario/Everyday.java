package dev.tidewater.bench.scenario;

import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "everyday", description = "One machine, every day: grow and shrink under load.")
class Everyday extends Scenario {
    @Override
    void play(Run run) throws InterruptedException {
        run.settleIn();
        run.rescale(options.workers, options.peak);
        run.rescale(options.peak, options.workers);
        run.control();
    }

    @Command(name = "share", description = "One worker's true share: the same with 10 GB of state a worker.")
    static final class Share extends Everyday {
        @Override
        Map<String, String> defaults() {
            // With what a JVM needs beside its heap, this holds a worker to about 4 GiB. The warm-up outlasts the
            // burst of cold reads that follows the history, which takes about 70 s on small machines.
            return Map.of("--meters", "1000000", "--worker-heap", "3g", "--lanes", "2", "--warm-up", "90s");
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
