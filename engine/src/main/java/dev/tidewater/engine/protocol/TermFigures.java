package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Term;
import java.util.List;

/** What a worker can say of itself with no controller. The histograms and the job's own metrics cover its whole term. */
public record TermFigures(
        Term term,
        Report report,
        long behindMillis,
        Histogram.Counts latency,
        Histogram.Counts commitLatency,
        List<OfStage> stages,
        MetricChanges jobMetrics) {
    /** @param busyNanos the time that the engine's thread has spent in the stage's calls */
    public record OfStage(String name, long busyNanos, Histogram.Counts latency) {}
}
