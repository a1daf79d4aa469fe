package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.handicap.SlowS3;
import dev.tidewater.bench.load.Load;
import dev.tidewater.bench.load.Workload;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.ReportFiles;
import dev.tidewater.bench.report.Words;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all scenarios do around their script: start, load the history; then bill, check, clean up and report. */
abstract class Scenario implements Callable<Integer> {
    @Mixin
    Options options;

    /** The server of --slow-s3, while the scenario is played. */
    Optional<SlowS3> s3 = Optional.empty();

    @Spec
    CommandSpec command;

    @Option(names = "--print-job", description = "Only print the options that the nodes of a job at --url need.")
    boolean printJob;

    @Option(names = "--print-import", description = "Only print the options that import its history, if it has one.")
    boolean printImport;

    /** Runs once the history is in. */
    abstract void play(Run run) throws InterruptedException;

    /** Where they differ from those in {@link Options}, by the option's name. */
    Map<String, String> defaults() {
        return Map.of();
    }

    Narrator narrator() {
        return new BenchNarrator(options, job().name());
    }

    /** The names of those in {@link Options} that this scenario does not take. */
    List<String> unusedOptions() {
        return List.of();
    }

    void validate() {
        options.validate();
        options.validateMetering();
    }

    JobChoice job() {
        var history = new JobChoice.Import(options.generator(), options.load().generatorArguments());
        return new JobChoice(
                options.accounts ? JobChoice.ACCOUNTS : JobChoice.METERING,
                options.jars,
                List.of(),
                List.of(),
                Optional.of(history).filter(_ -> options.importHistory));
    }

    /** For the title. */
    String sizes() {
        return Words.format(
                "%,d meters of %,d slots%s, %s traffic",
                options.meters, options.historySlots, options.sparse ? " (a sparse stand-in)" : "", options.traffic);
    }

    Workload connect(Engine engine) throws InterruptedException {
        return new Load(
                options.load(),
                engine.bootstrap(),
                engine.keys(),
                engine.credentials().with(options.clientSettings));
    }

    /** Whether {@link #play} calls {@link Run#pin} itself. */
    boolean pinsAfterWarmUp() {
        return false;
    }

    int startingWorkers() {
        return options.workers;
    }

    int neededSpares() {
        return Math.max(0, options.peak - options.workers);
    }

    @Override
    public Integer call() throws InterruptedException {
        validate();
        if (printJob || printImport) {
            (printJob ? job().options() : job().importOptions()).forEach(System.out::println);
            return 0;
        }
        String title = Words.format("%s on %s: %s, seed %d", command.name(), options.engine, sizes(), options.seed);
        Path out = options.out != null
                ? options.out
                : Options.home().resolve(".run/bench/" + command.name() + "-" + options.seed);
        int spares = options.spares != null ? options.spares : neededSpares();
        Narrator narrator = narrator();
        narrator.introduce(title);

        Recording recording;
        boolean completed;
        try (Site site = new Site(options, job(), out)) {
            Engine engine = site.engine();
            s3 = site.s3();
            narrator.whileStarting(
                    startingWorkers(),
                    spares,
                    options.shard.leads() ? () -> engine.start(startingWorkers(), spares) : engine::attach);
            narrator.showAround(engine);
            Run run = new Run(options, engine, connect(engine), narrator);
            completed = perform(run);
            recording = run.finish(title, completed);
        }
        ReportFiles.write(out, recording);
        narrator.conclude(recording, out);
        return completed ? exitCode(recording) : Commands.FAILED;
    }

    static int exitCode(Recording recording) {
        return recording.answers().wrong() == 0 ? 0 : Commands.WRONG_ANSWER;
    }

    /** A run that breaks off is still reported, since what it saw until then is the best clue. */
    private boolean perform(Run run) throws InterruptedException {
        try {
            run.loadHistory(job().history().isPresent());
            if (!pinsAfterWarmUp()) {
                run.pin();
            }
            if (options.shard.leads()) {
                run.lead();
                play(run);
            } else {
                run.follow();
            }
            run.billAndDrain();
            return true;
        } catch (BenchException e) {
            run.note("BROKE OFF: " + e.getMessage());
            return false;
        }
    }
}
