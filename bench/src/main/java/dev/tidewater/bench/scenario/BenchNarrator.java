package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Recording;
import java.nio.file.Path;

/** Terse, for those who measure. It ends with every figure, which scripts pick out. */
record BenchNarrator(Options options, String job) implements Narrator {
    @Override
    public void introduce(String title) {
        System.out.println(title);
    }

    @Override
    public void whileStarting(int workers, int spares, Run.Step start) throws InterruptedException {
        if (options.url == null) {
            System.out.println(
                    "Starting " + workers + " workers and " + spares + (spares == 1 ? " spare ..." : " spares ..."));
        }
        start.take();
    }

    @Override
    public void showAround(Engine engine) {
        engine.console().ifPresent(page -> System.out.println("Watch it in the console: " + page));
        if (job.equals(JobChoice.METERING)) {
            engine.keys().ifPresent(keys -> System.out.println("Try: curl " + keys + "m00000000"));
        }
    }

    @Override
    public String history(long profiles) {
        return format("Loading the history, as %,d events", profiles);
    }

    @Override
    public String coldSpares() {
        return "Waiting for the spares to warm up";
    }

    @Override
    public String warmUp() {
        return format("Warming up at %,d events/s", options.rate);
    }

    @Override
    public String steady() {
        return "Measuring steady latency (a full bar is 500 ms)";
    }

    @Override
    public String rescale(String name, int from, int to) {
        return name;
    }

    @Override
    public String landed(double secondsToCarry, double secondsToFinish) {
        return format(
                "All shares were carried after %.2f s, and all state had landed after %.1f s",
                secondsToCarry, secondsToFinish);
    }

    @Override
    public String billing(int meters) {
        return format("Billing %,d meters, to see that their whole history is still there", meters);
    }

    @Override
    public void conclude(Recording recording, Path out) {
        System.out.println("Report and logs: " + out);
        if (options.shard.count() > 1) {
            System.out.println("What follows is of this shard's events alone; 'bench merge' gives the whole.");
        }
        printFigures(recording);
    }

    static void printFigures(Recording recording) {
        recording.answers().examples().stream()
                .limit(recording.answers().wrong() - recording.answers().unfinished())
                .forEach(example -> System.out.println("WRONG: " + example));
        System.out.println();
        new Figures(recording).lines().forEach(System.out::println);
    }
}
