package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.Surge;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Stretch.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What an event costs one worker whose cache is too small for it, with no rescale. See journal/decisions/local-misses.md. */
@Command(
        name = "misses",
        description = "One worker's processor time for an event, on a fast clock and under bursts of old readings.")
final class Misses extends Scenario {
    @Option(names = "--each", defaultValue = "1s", description = "How long a quarter hour lasts on the fast clock.")
    Duration each;

    @Option(names = "--bursts", defaultValue = "250", description = "Meters a second that send 28 old readings.")
    double bursts;

    @Override
    Map<String, String> defaults() {
        return Map.ofEntries(
                Map.entry("--workers", "1"),
                Map.entry("--partitions", "4"),
                Map.entry("--meters", "50000"),
                Map.entry("--import", "true"),
                Map.entry("--rate", "15000"),
                Map.entry("--worker-heap", "700m"),
                Map.entry("--set", "cache-bytes=125MiB"),
                Map.entry("--pin", "true"),
                Map.entry("--worker-cores", "1"),
                Map.entry("--warm-up", "60s"),
                Map.entry("--steady", "20s"),
                Map.entry("--relay", "false"),
                Map.entry("--bill", "2000"));
    }

    @Override
    void validate() {
        super.validate();
        Options.require(each.toSeconds() > 0 && bursts > 0, "--each must be at least 1s, and --bursts positive");
    }

    /** So that the compiler has a core, as it has had in a job that has run for a day. */
    @Override
    boolean pinsAfterWarmUp() {
        return true;
    }

    @Override
    int neededSpares() {
        return 0;
    }

    @Override
    void play(Run run) throws InterruptedException {
        run.announce(run.narrator().warmUp());
        run.load().give(new Cue.Live(run.nextMicros(), options.rate));
        var _ = passQuarterHours(run, options.warmUp);
        run.pin();

        run.announce("Measuring a fast clock");
        note(run, "a fast clock", passQuarterHours(run, options.steady));

        run.announce("Bursts begin");
        run.load().give(new Cue.Surges(Surge.LATE_READINGS, run.nextMicros(), bursts));
        run.watch("lead-in", Kind.WARM_UP, options.steady.dividedBy(2));
        run.announce("Measuring bursts");
        note(run, "bursts", List.of(run.watch("bursts", Kind.WARM_UP, options.steady)));
        run.load().give(new Cue.Calm());
    }

    private List<Stretch> passQuarterHours(Run run, Duration length) throws InterruptedException {
        List<Stretch> quarterHours = new ArrayList<>();
        while (quarterHours.size() < Math.max(1, length.dividedBy(each))) {
            run.load().give(new Cue.QuarterHour(run.nextMicros()));
            quarterHours.add(run.watch("a quarter hour", Kind.WARM_UP, each));
        }
        return quarterHours;
    }

    private static void note(Run run, String name, List<Stretch> stretches) {
        double events = 0;
        double seconds = 0;
        double cpuSeconds = 0;
        double misses = 0;
        for (Stretch stretch : stretches) {
            events += stretch.cost().events();
            seconds += stretch.cost().seconds();
            cpuSeconds += stretch.cost().workerCpuSeconds();
            misses += stretch.counters().getOrDefault(Progress.MISSES, 0L);
        }
        String figures = format(
                "%s: %.0f events/s, with %.2f misses and %.1f µs of the worker's for each",
                name, events / seconds, misses / events, 1e6 * cpuSeconds / events);
        run.announce(figures);
        run.note(figures);
    }
}
