package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Map;
import java.util.TreeMap;

/**
 * Knows when a worker is right to say that over a third of its input is misplaced. Strays are rare, but a range with no key of its own
 * gets nothing else.
 */
public final class StrayShares {
    private static final int LEAST_STRAYS = 20;

    private final Map<Integer, Long> strays = new TreeMap<>();

    public void onStray(int partition) {
        strays.merge(partition, 1L, Long::sum);
    }

    /** Some partition must have been sent enough strays, and the worker that reports it must have rejected such a share. */
    public boolean explain(JobStatus job, Problem problem) {
        return problem.is(InputProblem.INPUT_MISPLACED)
                && problem.text().contains("over a third")
                && strays.values().stream().anyMatch(count -> count >= LEAST_STRAYS)
                && job.workers().stream()
                        .filter(worker ->
                                problem.text().startsWith(worker.info().id() + " "))
                        .anyMatch(worker -> isLargeShare(
                                worker.counters().deadLetters(),
                                worker.counters().events()));
    }

    private static boolean isLargeShare(long part, long whole) {
        return part >= LEAST_STRAYS && 3 * part > whole;
    }
}
