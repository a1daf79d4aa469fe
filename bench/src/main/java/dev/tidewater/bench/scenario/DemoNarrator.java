package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.Summary;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** For somebody who has read nothing yet. The benchmark's figures are left in the report. */
record DemoNarrator(Options options) implements Narrator {
    @Override
    public void introduce(String title) {
        System.out.println(format("""
                This demo runs a job that bills %,d electricity meters. While their readings stream in through Kafka, it
                grows the job from %d workers to %d, shrinks it again, and checks every answer. Ctrl-C stops it and cleans up.
                """, options.meters, options.workers, options.peak));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor ends the dots, and printing cannot fail.
    public void whileStarting(int workers, int spares, Run.Step start) throws InterruptedException {
        System.out.print(format(
                "Starting Kafka, a controller, %d workers and %d spare (half a minute on two cores) ",
                workers, spares));
        try (ScheduledExecutorService dots = Executors.newSingleThreadScheduledExecutor()) {
            dots.scheduleAtFixedRate(() -> System.out.print("."), 0, 1, TimeUnit.SECONDS);
            start.take();
        } finally {
            System.out.println();
        }
    }

    @Override
    public void showAround(Engine engine) {
        engine.console().ifPresent(page -> System.out.println("Watch it in a browser:  " + page));
        engine.keys().ifPresent(keys -> System.out.println("Ask about one meter:    curl " + keys + "m00000000"));
    }

    @Override
    public String history(long profiles) {
        return "Loading each meter's past readings, so that there is state to move. Each ● is a worker.";
    }

    @Override
    public String coldSpares() {
        return "Waiting for the spare to warm up its JVM.";
    }

    @Override
    public String warmUp() {
        return format("Readings stream in, %,d a second. The first are slow, while the JVMs warm up.", options.rate);
    }

    @Override
    public String steady() {
        return "A calm afternoon. Latency is from sending a reading to its committed result; a full bar is 500 ms.";
    }

    @Override
    public String rescale(String name, int from, int to) {
        return to > from
                ? format(
                        "Evening comes: %d → %d workers. Keys change owner at once, and their state follows.", from, to)
                : format("Night falls: %d → %d workers. Whoever leaves exits once its state has moved.", from, to);
    }

    @Override
    public String landed(double secondsToCarry, double secondsToFinish) {
        return format(
                "The new owners were at work after %.1f s, and had all the state after %.1f s.",
                secondsToCarry, secondsToFinish);
    }

    @Override
    public String billing(int meters) {
        return format("Billing %,d meters, to see that the moves lost none of their history.", meters);
    }

    @Override
    public void conclude(Recording recording, Path out) {
        if (!Summary.suffices(recording)) {
            new BenchNarrator(options, JobChoice.METERING).conclude(recording, out);
            return;
        }
        System.out.println();
        Summary.lines(recording).forEach(System.out::println);
        System.out.println(format("""

                Kafka, the job and the load shared %d cores and had only just started, so this was no benchmark.
                A chart, every figure and the logs are in %s

                Next:
                  ./tidewater new ../my-job     write a job of your own     docs/tutorial.md
                  ./tidewater up --help         run one, and rescale it     docs/commands.md
                  ./tidewater bench everyday    measure, on a big machine   docs/benchmarks.md\
                """, Runtime.getRuntime().availableProcessors(), out));
    }
}
