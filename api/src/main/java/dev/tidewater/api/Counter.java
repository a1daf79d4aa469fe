package dev.tidewater.api;

import java.util.Map;

/**
 * A total that only rises. A function adds to it with {@link Context#count}.
 *
 * <pre>{@code
 * static final Counter ESTIMATED = Counter.of("estimated_readings", "Readings that had to be estimated.");
 * }</pre>
 *
 * <p>What a call adds shows once that call is committed. So no event is counted twice, however often its call is run. Each worker keeps its
 * own total in memory, and starts again from zero when it restarts or is fenced. A figure that must be exact belongs in state or in an output.
 */
public record Counter(String name, String help, Map<String, String> labels) implements Metric {
    public Counter {
        labels = Map.copyOf(labels);
        MetricNames.require(name, labels);
    }

    public static Counter of(String name, String help) {
        return new Counter(name, help, Map.of());
    }

    /** The same with one more label. Its values should be few, so never a key. */
    public Counter labelled(String label, String value) {
        return new Counter(name, help, MetricNames.plus(labels, label, value));
    }
}
