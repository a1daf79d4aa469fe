package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Order;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Weather;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Many seeds, run side by side, and what they add up to. */
final class Campaign {
    /** Only a job with a join reaches these. */
    static final List<CoverageMark> JOIN_MARKS = List.of(
            CoverageMark.JOIN_HELD_AN_EVENT,
            CoverageMark.JOIN_USED_AN_EARLIER_ROW,
            CoverageMark.WINDOW_READ_FROM_TICKS,
            CoverageMark.RECORD_IN_A_GAP);

    /** Every mark that the ledger can reach. A few thousand seeds should reach all but the one that ServiceOutageTest scripts. */
    static final List<Enum<?>> MARKS = Stream.<Enum<?>[]>of(
                    CoverageMark.values(), Situation.values(), Fault.values(), Weather.Mishap.values(), Order.values())
            .flatMap(Arrays::stream)
            .filter(mark -> !JOIN_MARKS.contains(mark))
            .toList();

    private final Coverage coverage = new Coverage();
    private final List<Outcome> failures = new ArrayList<>();
    private long simulatedNanos;
    private long fingerprint;

    private Campaign() {}

    /** @param onFailure told of each failure as it is found, on one thread at a time */
    static Campaign run(SimulatedJob job, long firstSeed, long seeds, int threads, Consumer<Outcome> onFailure) {
        return run(job::withSeed, firstSeed, seeds, threads, onFailure);
    }

    static Campaign run(
            LongFunction<Simulation> ofSeed, long firstSeed, long seeds, int threads, Consumer<Outcome> onFailure) {
        Campaign campaign = new Campaign();
        AtomicLong next = new AtomicLong(firstSeed);
        Runnable runSeeds = () -> {
            for (long seed = next.getAndIncrement(); seed < firstSeed + seeds; seed = next.getAndIncrement()) {
                campaign.add(ofSeed.apply(seed).run(), onFailure);
            }
        };
        List<? extends Future<?>> runners;
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            runners =
                    Stream.generate(() -> pool.submit(runSeeds)).limit(threads).toList();
        }
        for (Future<?> runner : runners) {
            if (runner.state() == Future.State.FAILED) {
                throw new IllegalStateException("a seed could not be run to its end", runner.exceptionNow());
            }
        }
        return campaign;
    }

    private synchronized void add(Outcome outcome, Consumer<Outcome> onFailure) {
        coverage.addRun(outcome.coverage());
        simulatedNanos += outcome.nanos();
        fingerprint += outcome.fingerprint();
        if (outcome.failure() != null) {
            failures.add(outcome);
            onFailure.accept(outcome);
        }
    }

    /** How many seeds reached each mark. */
    Coverage coverage() {
        return coverage;
    }

    List<Enum<?>> missedMarks() {
        return MARKS.stream().filter(mark -> coverage.count(mark) == 0).toList();
    }

    List<Outcome> failures() {
        return failures.stream().sorted(Comparator.comparingLong(Outcome::seed)).toList();
    }

    long simulatedNanos() {
        return simulatedNanos;
    }

    /** The same for the same seeds and the same code, on any machine and any number of threads. */
    long fingerprint() {
        return fingerprint;
    }
}
