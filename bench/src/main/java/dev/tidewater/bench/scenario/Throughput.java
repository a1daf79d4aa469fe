package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "throughput",
        description = "Events per worker CPU-second: draining a backlog, and at a rate held with p99 under 500 ms.")
final class Throughput extends Scenario {
    static final long USUAL_BACKLOG = 1_000_000;

    private static final int ATTEMPTS = 6;
    private static final double STEP_DOWN = 0.8;

    /** The brokers' bytes are counted up to a second late, so the backlog's last would otherwise pass for the held rate's. */
    private static final Duration LEAD_IN = Duration.ofSeconds(2);

    @Option(
            names = "--backlog",
            defaultValue = "" + USUAL_BACKLOG,
            description = "Events kept waiting while the engine drains.")
    long backlog;

    @Option(names = "--drain", defaultValue = "30s", description = "How long draining is measured.")
    Duration drain;

    @Option(
            names = "--hold",
            defaultValue = "60s",
            description = "How long a rate must be held; 5m for figures to publish.")
    Duration hold;

    @Option(names = "--hold-rate", description = "The first rate to try. Default: 80%% of the rate of draining.")
    @Nullable
    Integer holdRate;

    /** Few workers and several lanes, so that the engine is the limit and not the sender. */
    @Override
    Map<String, String> defaults() {
        return Map.of("--workers", "2", "--lanes", "4");
    }

    @Override
    int neededSpares() {
        return 0;
    }

    @Override
    void play(Run run) throws InterruptedException {
        double drainRate = drainBacklog(run, options, backlog, drain).cost().eventsPerSecond();
        double rate = holdRate != null ? holdRate : STEP_DOWN * drainRate;
        for (int attempt = 0; attempt < ATTEMPTS && hold.toSeconds() > 0 && !holds(run, rate); attempt++) {
            rate *= STEP_DOWN;
        }
    }

    /** Returns the stretch that was measured, once every event has been answered. */
    static Stretch drainBacklog(Run run, Options options, long backlog, Duration length) throws InterruptedException {
        run.announce("Draining a backlog that is topped up as it shrinks");
        run.load().give(new Cue.Backlog(backlog));
        run.watch("warm-up", Stretch.Kind.WARM_UP, options.warmUp);
        Stretch stretch = run.watch("backlog", Stretch.Kind.BACKLOG, length);
        if (run.load().sent() - run.load().answered() < backlog / options.shard.count() / 2) {
            run.note("caveat: the sender could not keep up a backlog, so the engine can do more; add --lanes");
        }
        run.drain();
        return stretch;
    }

    private boolean holds(Run run, double rate) throws InterruptedException {
        String name = Words.format("%.0f events/s", rate);
        run.announce("Holding " + name);
        run.load().give(new Cue.Live(run.nextMicros(), rate));
        run.watch("lead-in", Stretch.Kind.WARM_UP, LEAD_IN);
        Stretch stretch = run.watch(name, Stretch.Kind.HOLD, hold);
        run.drain();
        return run.p99Millis(stretch) < Figures.PROMISE_MILLIS;
    }
}
