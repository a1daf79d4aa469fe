package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Term;

/** What a worker can say of itself with no controller. The histograms and the job's own metrics cover its whole term. */
public record TermFigures(
        Term term,
        Report report,
        long behindMillis,
        Histogram.Counts latency,
        Histogram.Counts commitLatency,
        MetricChanges jobMetrics) {}
