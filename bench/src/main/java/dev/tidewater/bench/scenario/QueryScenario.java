package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.StateSize;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.QueryLoad;
import dev.tidewater.bench.load.Workload;
import dev.tidewater.bench.query.Query;
import dev.tidewater.bench.report.Stretch.Kind;
import dev.tidewater.bench.report.Words;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Grows and shrinks a job other than metering, and says how its state compares with the cache. */
abstract class QueryScenario extends Scenario {
    private @Nullable QueryLoad load;

    abstract Query query(int partitions);

    /** Lets time pass until the moment that is worst for a rescale, if there is one. */
    void awaitWorstMoment(Run run) throws InterruptedException {}

    @Override
    List<String> unusedOptions() {
        return Options.ONLY_FOR_METERING;
    }

    @Override
    void validate() {
        options.validate();
        Options.require(options.engine.equals("tidewater"), "the other engines run only the metering job");
        Options.require(options.shard.count() == 1, "this scenario's load comes from one process; leave out --shard");
    }

    @Override
    Workload connect(Engine engine) throws InterruptedException {
        load = new QueryLoad(job().name(), this::query, engine.bootstrap(), engine.credentials(), options.linger);
        return load;
    }

    @Override
    void play(Run run) throws InterruptedException {
        QueryLoad load = Objects.requireNonNull(this.load);
        run.announce(run.narrator().warmUp());
        load.give(new Cue.Live(run.nextMicros(), options.rate));
        run.watch("warm-up", Kind.WARM_UP, options.warmUp);
        run.steady(options.rate);
        rescale(run, options.workers, options.peak);
        rescale(run, options.peak, options.workers);
        run.control();
        run.note(format("events: %d; live entries of state: %d at most", load.eventsSent(), load.peakEntries()));
    }

    private void rescale(Run run, int from, int to) throws InterruptedException {
        awaitWorstMoment(run);
        List<StateSize> sizes = run.engine().stateSizes();
        run.note(format(
                "state a worker, before going to %d: %s stored; %s in the cache",
                to, span(sizes, StateSize::storedBytes), span(sizes, StateSize::cachedBytes)));
        run.rescale(from, to);
    }

    private static String span(List<StateSize> sizes, ToLongFunction<StateSize> bytes) {
        LongSummaryStatistics all = sizes.stream().mapToLong(bytes).summaryStatistics();
        return Words.bytes(all.getMin()) + " to " + Words.bytes(all.getMax());
    }
}
