package dev.tidewater.node.metrics;

import dev.tidewater.engine.protocol.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** One scrape's metrics, as they are written down. Every name gets the prefix {@code tidewater_}. */
final class Sheet {
    private static final String PREFIX = "tidewater_";

    /** Each is one of {@link Histogram}'s own bounds. There are few, since a job may have a thousand workers. */
    private static final long[] BOUNDS_MILLIS = {5, 10, 25, 50, 100, 160, 250, 500, 1_000, 2_500, 5_000, 10_000, 63_000
    };

    private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

    /** The name is without {@code _total}. */
    void counter(String name, String help, long value) {
        counters(name, help, List.of(value), _ -> Labels.EMPTY, Long::doubleValue);
    }

    <T> void counters(
            String name, String help, Collection<T> items, Function<T, Labels> labels, ToDoubleFunction<T> value) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        items.forEach(item -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labels.apply(item))
                .value(value.applyAsDouble(item))
                .build()));
        metrics.metricSnapshot(counter.build());
    }

    void gauge(String name, String help, long value) {
        single(name, help, (double) value);
    }

    /** What is not known is NaN, which no alert or graph takes for 0. */
    static double unlessUnknown(double figure) {
        return figure < 0 ? Double.NaN : figure;
    }

    void gaugeUnlessUnknown(String name, String help, double value) {
        single(name, help, unlessUnknown(value));
    }

    void flag(String name, String help, boolean value) {
        gauge(name, help, value ? 1 : 0);
    }

    void seconds(String name, String help, long millis) {
        single(name + "_seconds", help, millis / 1000.0);
    }

    <T> void gauges(
            String name, String help, Collection<T> items, Function<T, Labels> labels, ToDoubleFunction<T> value) {
        GaugeSnapshot.Builder gauge = gaugeNamed(name, help);
        items.forEach(item -> gauge.dataPoint(point(labels.apply(item), value.applyAsDouble(item))));
        metrics.metricSnapshot(gauge.build());
    }

    void histogram(String name, String help, Histogram.Counts counts) {
        histograms(name, help, List.of(counts), _ -> Labels.EMPTY, Function.identity());
    }

    <T> void histograms(
            String name,
            String help,
            Collection<T> items,
            Function<T, Labels> labels,
            Function<T, Histogram.Counts> counts) {
        HistogramSnapshot.Builder histogram =
                HistogramSnapshot.builder().name(PREFIX + name + "_seconds").help(help);
        items.forEach(item -> histogram.dataPoint(point(labels.apply(item), counts.apply(item))));
        metrics.metricSnapshot(histogram.build());
    }

    void addAll(MetricSnapshots others) {
        others.forEach(metrics::metricSnapshot);
    }

    MetricSnapshots finish() {
        return metrics.build();
    }

    void single(String name, String help, double value) {
        metrics.metricSnapshot(
                gaugeNamed(name, help).dataPoint(point(Labels.EMPTY, value)).build());
    }

    private static GaugeSnapshot.Builder gaugeNamed(String name, String help) {
        return GaugeSnapshot.builder().name(PREFIX + name).help(help);
    }

    private static GaugeDataPointSnapshot point(Labels labels, double value) {
        return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
    }

    private static HistogramDataPointSnapshot point(Labels labels, Histogram.Counts counts) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        long below = 0;
        for (long bound : BOUNDS_MILLIS) {
            buckets.bucket(bound / 1000.0, counts.atMost(bound) - below);
            below = counts.atMost(bound);
        }
        buckets.bucket(Double.POSITIVE_INFINITY, counts.total() - below);
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(buckets.build())
                .sum(counts.sumMillis() / 1000.0)
                .build();
    }
}
