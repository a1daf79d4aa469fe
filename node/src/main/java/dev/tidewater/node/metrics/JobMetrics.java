package dev.tidewater.node.metrics;

import dev.tidewater.api.Counter;
import dev.tidewater.api.Metric;
import dev.tidewater.engine.protocol.MetricChanges;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The counters and gauges that a job declares for itself. */
final class JobMetrics {
    private static final String PREFIX = "user_";

    private JobMetrics() {}

    /** A name is of the kind that was seen first, since a scrape that had both would be refused. */
    static void write(MetricChanges metrics, Sheet sheet) {
        Map<String, List<Map.Entry<Metric, Number>>> byName = metrics.values().entrySet().stream()
                .collect(Collectors.groupingBy(each -> each.getKey().name(), LinkedHashMap::new, Collectors.toList()));
        boolean isIncomplete = metrics.hasDropped();
        for (List<Map.Entry<Metric, Number>> series : byName.values()) {
            Metric first = series.getFirst().getKey();
            boolean isCounter = first instanceof Counter;
            Map<Map<String, String>, Double> values = new LinkedHashMap<>();
            for (Map.Entry<Metric, Number> each : series) {
                if (each.getKey().getClass() == first.getClass()) {
                    // Two declarations may differ only in their help.
                    values.merge(
                            each.getKey().labels(),
                            each.getValue().doubleValue(),
                            (one, other) -> isCounter ? one + other : other);
                } else {
                    isIncomplete = true;
                }
            }
            if (isCounter) {
                sheet.counters(
                        PREFIX + first.name(),
                        first.help(),
                        values.entrySet(),
                        JobMetrics::labelsOf,
                        Map.Entry::getValue);
            } else {
                sheet.gauges(
                        PREFIX + first.name(),
                        first.help(),
                        values.entrySet(),
                        JobMetrics::labelsOf,
                        Map.Entry::getValue);
            }
        }
        sheet.flag(
                "worker_omits_user_metrics",
                "Whether the job has over " + MetricChanges.MAX_SERIES
                        + " series of its own, or a counter and a gauge of one name.",
                isIncomplete);
    }

    private static Labels labelsOf(Map.Entry<Map<String, String>, Double> series) {
        Labels.Builder labels = Labels.builder();
        series.getKey().forEach(labels::label);
        return labels.build();
    }
}
