package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.Surge;
import dev.tidewater.bench.load.Traffic;
import dev.tidewater.bench.report.BesideControl;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Stretch.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The hardest rescales, one after another on one job. A quarter hour begins in each of them, and in each control. */
@Command(
        name = "moves",
        description = "Rescales under each hard kind of traffic, each beside the same traffic with no rescale.")
class Moves extends Scenario {
    private static final Duration REST = Duration.ofSeconds(2);

    /** Traffic that lasts begins this long before a step, so that the step is not charged for its start. */
    private static final Duration LEAD_IN = Duration.ofSeconds(4);

    /** The orders of a chain, as parts of the way from the old size to the new. */
    private static final double[] CHAIN = {1, 1.0 / 3, 2.0 / 3, 0};

    enum Case {
        PUBLIC,
        HOT,
        HERD,
        BURSTS,
        PROFILES,
        ORDERS,
        BILLS,
        QUARTERS
    }

    enum Step {
        CONTROL,
        GROW,
        SHRINK,
        /** A worker gets SIGTERM, and a spare takes its place, as in each step of an upgrade. */
        DRAIN,
        /** Keeps the size and the load, for faults that the machines are told to have. */
        HOLD
    }

    @Option(
            names = "--cases",
            split = ",",
            paramLabel = "CASE",
            defaultValue = "public,hot,herd,bursts,profiles,orders,bills,quarters",
            description = "The kinds of traffic, in order.")
    List<Case> cases;

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "STEP",
            defaultValue = "control,grow,shrink",
            description = "What is measured in each case, in order. The control has the smaller number of workers."
                    + " In 'drain' a worker gets SIGTERM. A last step 'hold' lasts until the --until-file exists.")
    List<Step> steps;

    @Option(names = "--rounds", defaultValue = "1", description = "How often to go through the cases.")
    int rounds;

    @Option(names = "--orders", defaultValue = "5", description = "Case orders: the length of each chain.")
    int orders;

    @Option(names = "--gap", defaultValue = "1500ms", description = "Case orders: the time between two.")
    Duration gap;

    @Option(
            names = "--herd",
            defaultValue = "1000",
            paramLabel = "N",
            description = "Case herd: meters that report, for each 1,000 live events, until all have.")
    double herd;

    @Option(
            names = "--bursts",
            defaultValue = "10",
            paramLabel = "N",
            description = "Case bursts: meters that send 28 old readings, for each 1,000 live events.")
    double bursts;

    @Option(
            names = "--profiles",
            defaultValue = "1",
            paramLabel = "N",
            description = "Case profiles: meters that send an old week, for each 1,000 live events.")
    double profiles;

    @Option(
            names = "--bills",
            defaultValue = "50",
            paramLabel = "N",
            description = "Case bills: bills for each 1,000 live events.")
    double bills;

    @Option(
            names = "--clock-speed",
            defaultValue = "300",
            paramLabel = "N",
            description = "Case quarters: the meters' clock runs so many times as fast as real time.")
    int clockSpeed;

    // Saves machine time without losing the last checks. Off by default, since a run that nobody watches should take
    // all its steps. Turn it on for a large fleet. See journal/runs/the-fleet-on-separate-machines.md.
    @Option(
            names = "--until-file",
            paramLabel = "FILE",
            description = "Once this file exists, skip the steps that are left and go on to the last checks.")
    @Nullable
    Path untilFile;

    /** The kinds of rescale that the job's workers have been through, and so have compiled code for. */
    private final Set<Step> known = EnumSet.noneOf(Step.class);

    private int size;

    @Override
    Map<String, String> defaults() {
        return Map.ofEntries(
                Map.entry("--workers", "2"),
                Map.entry("--peak", "3"),
                Map.entry("--partitions", "6"),
                Map.entry("--meters", "400000"),
                Map.entry("--history", "960"),
                // The history is two sevenths of a full one. These two bring the bytes a second near to a true share's.
                Map.entry("--set", "move-deadline=43s"),
                Map.entry("--bills", "80"),
                Map.entry("--import", "true"),
                Map.entry("--rate", "30000"),
                Map.entry("--worker-heap", "2g"),
                Map.entry("--pin", "true"),
                Map.entry("--worker-cores", "2"),
                Map.entry("--ballast", "30"),
                Map.entry("--page-cache", "40"),
                Map.entry("--round-trip", "2ms"),
                Map.entry("--byte-cost", "4"),
                Map.entry("--warm-up", "21s"),
                Map.entry("--steady", "10s"),
                Map.entry("--control", "12s"),
                Map.entry("--window", "12s"),
                Map.entry("--tail", "2s"),
                Map.entry("--bill", "2000"));
    }

    @Override
    void validate() {
        super.validate();
        Options.require(rounds > 0 && orders > 0, "--rounds and --orders must be positive");
        Options.require(
                herd > 0 && bursts > 0 && profiles > 0 && bills > 0 && clockSpeed > 0,
                "--herd, --bursts, --profiles, --bills and --clock-speed must be positive");
        Options.require(untilFile != null || !steps.contains(Step.HOLD), "the step hold needs --until-file");
        Options.require(
                options.url == null || !steps.contains(Step.DRAIN),
                "the step drain cannot signal a worker of a job at --url; send SIGTERM yourself in the step hold");
        Options.require(options.control.toSeconds() > 0, "--control must be at least 1s; --steps can leave it out");
    }

    /** So that the JVMs have idle cores to compile on, as those of a job that has run for a day have had. */
    @Override
    boolean pinsAfterWarmUp() {
        return true;
    }

    @Override
    int startingWorkers() {
        return sizeBefore(steps.getFirst());
    }

    @Override
    int neededSpares() {
        return usesSpares() ? options.peak - startingWorkers() : 0;
    }

    private boolean usesSpares() {
        return steps.contains(Step.GROW) || steps.contains(Step.DRAIN);
    }

    @Override
    void play(Run run) throws InterruptedException {
        size = startingWorkers();
        run.load().give(new Cue.Live(run.nextMicros(), options.rate));
        // Chance alone would take minutes to bring every meter into the cache, where a job that has run for a day has
        // it.
        long sweepMillis = options.warmUp.toMillis() * 2 / 3;
        int swept = (int) Math.min(options.meters, options.rate * sweepMillis / 1000);
        run.load().give(new Cue.Sweep(swept, false, run.nextMicros(), sweepMillis));
        run.announce(run.narrator().warmUp());
        run.watch("warm-up", Kind.WARM_UP, options.warmUp);
        run.pin();
        catchUp(run);
        Stretch steady = run.steady(options.rate);
        catchUp(run);
        run.announce(format("steady: p99 was %.0f ms", run.p99Millis(steady)));
        for (int round = 0; round < rounds; round++) {
            for (Case traffic : cases) {
                for (Step step : steps) {
                    if (step == Step.HOLD) {
                        hold(run);
                        return;
                    }
                    if (toldToEnd()) {
                        run.note("caveat: the run was ended early, since " + untilFile + " exists");
                        return;
                    }
                    prepare(run, step);
                    measure(run, traffic, step);
                }
            }
        }
    }

    private boolean toldToEnd() {
        return untilFile != null && Files.exists(untilFile);
    }

    private void hold(Run run) throws InterruptedException {
        run.announce("Holding the load until " + untilFile + " exists");
        for (int part = 1; !toldToEnd(); part++) {
            run.watch("hold, part " + part, Kind.FAULTS, options.window);
        }
    }

    private int sizeBefore(Step step) {
        return step == Step.SHRINK ? options.peak : options.workers;
    }

    private void prepare(Run run, Step step) throws InterruptedException {
        if (size != sizeBefore(step)) {
            known.add(size < sizeBefore(step) ? Step.GROW : Step.SHRINK);
            size = sizeBefore(step);
            provideWarmWorkers(run, size);
            run.announce("Going to " + size + " workers, unmeasured");
            run.resizeQuietly(size);
            catchUp(run);
        }
        if (step == Step.GROW || step == Step.DRAIN) {
            provideWarmWorkers(run, options.peak);
        } else if (step == Step.CONTROL && usesSpares()) {
            // The next spare warms up meanwhile, on its own cores.
            run.provideWorkers(options.peak);
            catchUp(run);
        }
    }

    private static void provideWarmWorkers(Run run, int workers) throws InterruptedException {
        run.provideWorkers(workers);
        run.awaitWarmSpares();
        catchUp(run);
    }

    private void measure(Run run, Case traffic, Step step) throws InterruptedException {
        String name = traffic.name().toLowerCase(Locale.ROOT);
        begin(run, traffic);
        var _ = run.load().takeSlowestReadMillis();
        Stretch stretch;
        if (step == Step.CONTROL) {
            run.announce(BesideControl.name(name, "no rescale"));
            stretch = run.watch(BesideControl.name(name, size + " workers"), Kind.CONTROL, options.control);
        } else if (step == Step.DRAIN) {
            stretch = run.disturb(
                    BesideControl.name(name, "drain on SIGTERM"),
                    Kind.RESCALE,
                    run.engine().operations()::terminateWorker);
        } else {
            int from = size;
            size = step == Step.GROW ? options.peak : options.workers;
            String move = format(
                    "%s%s %d → %d", known.add(step) ? "first " : "", step.name().toLowerCase(Locale.ROOT), from, size);
            int length = traffic == Case.ORDERS ? orders : 1;
            stretch = run.disturb(BesideControl.name(name, move), Kind.RESCALE, () -> order(run, from, length));
        }
        run.note(format(
                "%s: the slowest read by key took %d ms",
                stretch.name(), run.load().takeSlowestReadMillis()));
        run.load().give(new Cue.Calm());
        catchUp(run);
        run.announce(format("%s: p99 was %.0f ms in its worst second", stretch.name(), run.worstP99Millis(stretch)));
    }

    private void begin(Run run, Case traffic) throws InterruptedException {
        long start = run.nextMicros();
        double thousands = options.rate / 1000.0;
        switch (traffic) {
            case PUBLIC, ORDERS -> {}
            case HOT -> run.load().give(new Cue.Redraw(new Traffic.Hot().toString()));
            case HERD -> {
                long quarterHour = start + TimeUnit.MICROSECONDS.convert(options.quarterHourAt);
                long millis = Math.round(1000.0 * options.meters / (herd * thousands));
                run.load().give(new Cue.Sweep(options.meters, false, quarterHour, millis));
            }
            case BURSTS -> run.load().give(new Cue.Surges(Surge.LATE_READINGS, start, bursts * thousands));
            case PROFILES -> run.load().give(new Cue.Surges(Surge.PROFILES, start, profiles * thousands));
            case BILLS -> run.load().give(new Cue.Surges(Surge.BILL, start, bills * thousands));
            case QUARTERS -> run.load().give(new Cue.FastClock(start, clockSpeed));
        }
        if (traffic != Case.PUBLIC && traffic != Case.ORDERS && traffic != Case.HERD) {
            run.watch("lead-in", Kind.WARM_UP, LEAD_IN);
        }
        run.expectFirstCommandAfter(Duration.ZERO);
    }

    /** Gives a chain of so many orders, the last of which is for the new size. */
    private void order(Run run, int from, int length) throws InterruptedException {
        for (int i = 0; i < length - 1; i++) {
            run.order((int) Math.round(from + CHAIN[i % CHAIN.length] * (size - from)));
            run.pause(gap);
        }
        run.order(size);
    }

    /** One stretch's backlog must not count against the next. */
    private static void catchUp(Run run) throws InterruptedException {
        run.watch("rest", Kind.WARM_UP, REST);
        run.awaitNoBacklog();
    }

    @Command(name = "moves-share", description = "The same with 10 GB a worker and 5 → 8 → 5, for separate machines.")
    static final class Share extends Moves {
        @Override
        Map<String, String> defaults() {
            Map<String, String> defaults = new HashMap<>();
            defaults.putAll(Map.of("--meters", "1000000", "--import", "true", "--aged-days", "2", "--lanes", "2"));
            defaults.putAll(Map.of("--warm-up", "90s", "--control", "60s", "--patience", "15m", "--bill", "20000"));
            return defaults;
        }
    }

    @Command(name = "moves-small", description = "The same on three cores, with 1 → 2 → 1 workers of one core.")
    static final class Small extends Moves {
        @Override
        Map<String, String> defaults() {
            Map<String, String> defaults = new HashMap<>(super.defaults());
            defaults.putAll(Map.of("--workers", "1", "--peak", "2", "--partitions", "4", "--worker-cores", "1"));
            defaults.putAll(Map.of("--meters", "100000", "--rate", "7500", "--worker-heap", "1500m"));
            defaults.putAll(Map.of("--cases", "public", "--ballast", "0"));
            // The load, the broker and the controller share one core.
            defaults.putAll(Map.of("--relay", "false", "--linger", "10ms"));
            return defaults;
        }
    }
}
