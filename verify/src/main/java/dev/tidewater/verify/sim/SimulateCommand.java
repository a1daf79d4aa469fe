package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.fleet.FleetSimulation;
import dev.tidewater.verify.sim.fleet.FleetStage;
import dev.tidewater.verify.sim.fleet.FleetStep;
import dev.tidewater.verify.sim.fleet.Rekeyed;
import dev.tidewater.verify.sim.twins.Disturbance;
import dev.tidewater.verify.sim.twins.EndSituation;
import dev.tidewater.verify.sim.twins.Step;
import dev.tidewater.verify.sim.twins.Trait;
import dev.tidewater.verify.sim.twins.TwinSituation;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.MendSituation;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.ScanSituation;
import dev.tidewater.verify.sim.world.TableSituation;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.Violation;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tidewater simulate}. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        description = "Runs the engine under simulated faults and checks every promise. A seed always runs the same.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    private long seeds = 200;

    @Option(
            names = "--job",
            paramLabel = "JOB",
            description =
                    "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}). The source of SimulatedJob says what each does.")
    private SimulatedJob job = SimulatedJob.LEDGER;

    @Option(
            names = "--trait",
            paramLabel = "TRAIT",
            description = "With --job TWINS: gives every seed one of ${COMPLETION-CANDIDATES}.")
    private @Nullable Trait trait;

    @Option(names = "--from", paramLabel = "S", description = "The first of them (default: ${DEFAULT-VALUE}).")
    private long from = 1;

    @Option(names = "--threads", paramLabel = "N", description = "How many to run at once (default: one a core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    // Shows whether the seeds reach the rare paths. Off by default, since the list is long. Turn it on after adding a
    // fault or a safeguard. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--coverage", description = "Lists how many seeds reached each fault and rare path.")
    private boolean coverage;

    @Option(names = "--seed", paramLabel = "S", description = "Runs this seed alone.")
    private @Nullable Long seed;

    // Shows why a seed fails. Off by default, since it prints a great deal. Turn it on for one failing seed. No gain
    // was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--trace", description = "With --seed: prints what every node logs, in simulated time.")
    private boolean trace;

    // Counts what grows with the fleet, with no machines. Off by default, since it takes the place of the search for
    // faults. Turn it on after a change to the controller or the planner. No gain was measured. See
    // journal/decisions/scale.md.
    @Option(
            names = "--fleet",
            paramLabel = "PEAK",
            description =
                    "Instead, takes one large fleet of this many workers through moves and mass failures, and counts what they cost.")
    private @Nullable Integer fleet;

    @Option(
            names = "--steps",
            paramLabel = "STEP",
            split = ",",
            description =
                    "With --fleet: some of ${COMPLETION-CANDIDATES}, beginning with one of the first two (default: all but SCATTER).")
    private @Nullable List<FleetStep> steps;

    // Shows a leader that falls behind its fleet, and is deposed for it. Off by default, since such a run does not
    // repeat exactly. Turn it on to time a large fleet's recovery. See journal/decisions/the-leader-of-thousands.md.
    @Option(names = "--charge", description = "With --fleet: a controller's processor time passes as simulated time.")
    private boolean charge;

    @Option(
            names = "--files",
            paramLabel = "N",
            description =
                    "With --fleet: the controllers hear of so many more files of 128 MiB in each partition (default: none).")
    private int files;

    @Option(
            names = "--rekeyed",
            paramLabel = "SHAPE",
            description = "With --fleet: runs a job with a keyBy, one of ${COMPLETION-CANDIDATES}.")
    private Rekeyed.@Nullable Shape rekeyed;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "With --rekeyed: events a second (default: half of PEAK).")
    private @Nullable Integer rate;

    @Override
    public Integer call() {
        if (trace && seed == null) {
            throw new ParameterException(spec.commandLine(), "--trace follows one seed: name it with --seed");
        }
        if (seeds < 1 || threads < 1) {
            throw new ParameterException(spec.commandLine(), "--seeds and --threads must be at least 1");
        }
        if (fleet != null && (fleet < 2 || trace)) {
            throw new ParameterException(spec.commandLine(), "--fleet needs at least 2 workers, and has no --trace");
        }
        if (fleet == null && (steps != null || charge || files != 0 || rekeyed != null)) {
            throw new ParameterException(
                    spec.commandLine(), "only --fleet has --steps, --charge, --files and --rekeyed");
        }
        if (rate != null && (rekeyed == null || rate < 1)) {
            throw new ParameterException(spec.commandLine(), "--rate must be at least 1, and needs --rekeyed");
        }
        if (files < 0) {
            throw new ParameterException(spec.commandLine(), "--files cannot be negative");
        }
        if (steps != null
                && (steps.isEmpty() || !List.of(FleetStep.USUAL, FleetStep.PEAK).contains(steps.getFirst()))) {
            throw new ParameterException(
                    spec.commandLine(), "--steps must begin with USUAL or PEAK, which start the job");
        }
        if (trait != null && job != SimulatedJob.TWINS) {
            throw new ParameterException(spec.commandLine(), "only --job TWINS has a --trait");
        }
        Trace.silence();
        PrintWriter out = spec.commandLine().getOut();
        if (fleet != null) {
            return runFleet(fleet, out) ? 0 : 1;
        }
        boolean passed = seed == null ? runMany(out) : runOne(seed, out);
        out.flush();
        return passed ? 0 : 1;
    }

    private boolean runFleet(int peak, PrintWriter out) {
        out.println(FleetStage.HEADER);
        try {
            Optional<Rekeyed> other =
                    Optional.ofNullable(rekeyed).map(shape -> new Rekeyed(shape, rate != null ? rate : peak / 2));
            new FleetSimulation(
                            peak,
                            seed != null ? seed : from,
                            charge,
                            Settings.DEFAULTS,
                            other,
                            stage -> out.println(stage.row()))
                    .withFiles(files)
                    .run(steps != null ? steps : FleetStep.DEFAULT);
        } catch (Violation e) {
            out.println("FAILED: " + e.getMessage());
            return false;
        }
        out.println("Every promise was kept, and no healthy worker was fenced.");
        return true;
    }

    private Simulation simulationOf(long number) {
        return trait == null ? job.withSeed(number) : new TwinsSimulation(number, trait);
    }

    private boolean runOne(long only, PrintWriter out) {
        Simulation simulation = simulationOf(only);
        if (trace) {
            Trace.follow(simulation.timeline(), out);
        }
        Outcome outcome = simulation.run();
        Throwable failure = outcome.failure();
        if (failure != null) {
            failure.printStackTrace(out);
        }
        out.printf(
                "seed %d %s after %.3f simulated seconds; fingerprint %016x%n",
                only, failure == null ? "passed" : "FAILED", outcome.nanos() / 1e9, outcome.fingerprint());
        return failure == null;
    }

    private boolean runMany(PrintWriter out) {
        Campaign campaign = Campaign.run(this::simulationOf, from, seeds, threads, failed -> {
            String reason = String.valueOf(failed.failure()).lines().findFirst().orElse("");
            out.printf("seed %d FAILED: %s%n", failed.seed(), reason);
        });
        if (coverage) {
            Stream<Enum<?>> saving = Stream.<Enum<?>[]>of(
                            SaveSituation.values(),
                            ScanSituation.values(),
                            MendSituation.values(),
                            EndSituation.values(),
                            InputSituation.values(),
                            TableSituation.values(),
                            Trait.values(),
                            Step.values(),
                            Disturbance.values(),
                            TwinSituation.values())
                    .flatMap(Stream::of)
                    .filter(mark -> campaign.coverage().count(mark) > 0);
            for (Enum<?> mark : Stream.concat(Campaign.MARKS.stream(), saving).toList()) {
                String kind = mark.getDeclaringClass().getSimpleName();
                out.printf("%8d  %-9s %s%n", campaign.coverage().count(mark), kind, mark);
            }
        }
        int failed = campaign.failures().size();
        out.printf(
                "%d of %d seeds passed in %.1f simulated hours, reaching %d of %d faults and rare paths; fingerprint %016x%n",
                seeds - failed,
                seeds,
                campaign.simulatedNanos() / 3.6e12,
                Campaign.MARKS.size() - campaign.missedMarks().size(),
                Campaign.MARKS.size(),
                campaign.fingerprint());
        if (failed > 0) {
            long first = campaign.failures().getFirst().seed();
            String focus = trait == null ? "" : " --trait " + trait;
            out.printf("To see why: ./tidewater simulate --job %s%s --seed %d --trace%n", job, focus, first);
        }
        return failed == 0;
    }
}
