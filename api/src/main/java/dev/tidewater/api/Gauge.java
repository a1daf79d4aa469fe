package dev.tidewater.api;

import java.util.Map;

/**
 * The value that a worker's latest committed call has {@linkplain Context#set set}, whichever key that call was for. Each worker keeps its
 * own in memory, and has none until a call sets it.
 */
public record Gauge(String name, String help, Map<String, String> labels) implements Metric {
    public Gauge {
        labels = Map.copyOf(labels);
        MetricNames.require(name, labels);
    }

    public static Gauge of(String name, String help) {
        return new Gauge(name, help, Map.of());
    }

    /** The same with one more label. Its values should be few, so never a key. */
    public Gauge labelled(String label, String value) {
        return new Gauge(name, help, MetricNames.plus(labels, label, value));
    }
}
