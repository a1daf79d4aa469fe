package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** It goes down and not up, so that every worker that is measured has long been warm. */
@Command(
        name = "ladder",
        description = "Throughput at several sizes of fleet: holding the same rate a worker, and draining a backlog.")
final class Ladder extends Scenario {
    @Option(names = "--then", split = ",", defaultValue = "4,2", description = "The sizes after --workers, falling.")
    List<Integer> smaller;

    @Option(names = "--hold", defaultValue = "15s", description = "How long each size holds its part of --rate.")
    Duration hold;

    @Option(names = "--drain", defaultValue = "15s", description = "How long each size is measured draining.")
    Duration drain;

    @Option(names = "--lead-in", defaultValue = "5s", description = "Unmeasured, before each of those.")
    Duration leadIn;

    @Option(names = "--backlog", defaultValue = "100000", description = "Events kept waiting for each worker.")
    long backlogPerWorker;

    @Override
    Map<String, String> defaults() {
        return Map.of("--workers", "8", "--history", "24", "--lanes", "4");
    }

    @Override
    int neededSpares() {
        return 0;
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.load().give(new Cue.Live(run.nextMicros(), options.rate));
        run.watch("warm-up", Stretch.Kind.WARM_UP, options.warmUp);
        int before = options.workers;
        for (int workers : Stream.concat(Stream.of(before), smaller.stream()).toList()) {
            if (workers > before) {
                throw new BenchException("--then must fall from --workers, since released workers do not come back");
            }
            run.drain();
            run.resizeQuietly(workers);
            measure(run, workers);
            before = workers;
        }
    }

    private void measure(Run run, int workers) throws InterruptedException {
        double rate = (double) options.rate * workers / options.workers;
        String name = Words.format("%d workers at %.0f events/s", workers, rate);
        run.announce(name);
        run.load().give(new Cue.Live(run.nextMicros(), rate));
        run.watch("lead-in", Stretch.Kind.WARM_UP, leadIn);
        run.watch(name, Stretch.Kind.HOLD, hold);
        run.announce(workers + " workers with a backlog");
        run.load().give(new Cue.Backlog(backlogPerWorker * workers));
        run.watch("lead-in", Stretch.Kind.WARM_UP, leadIn);
        run.watch(workers + " workers with a backlog", Stretch.Kind.BACKLOG, drain);
    }
}
