package dev.tidewater.engine.protocol;

import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.Metric;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What some calls have done to the job's own metrics. One call's changes pass into those of its commit when it takes effect, and those into
 * the term's when the commit counts.
 */
public final class MetricChanges {
    /** Further ones are dropped. A failure would make an event's outcome depend on the other events that its worker has had. */
    public static final int MAX_SERIES = 1_000;

    private final Map<Metric, Number> values = new LinkedHashMap<>();
    private boolean hasDropped;

    public void count(Counter counter, long amount) {
        if (hasRoomFor(counter)) {
            values.merge(counter, amount, (sum, more) -> saturatedSum(sum.longValue(), more.longValue()));
        }
    }

    public void set(Gauge gauge, double value) {
        if (hasRoomFor(gauge)) {
            values.put(gauge, value);
        }
    }

    /** @param later was made after all that this holds */
    public void add(MetricChanges later) {
        if (!later.values.isEmpty()) {
            hasDropped |= later.hasDropped;
            later.values.forEach(this::apply);
        }
    }

    public MetricChanges copy() {
        MetricChanges copy = new MetricChanges();
        copy.add(this);
        return copy;
    }

    /** Returns all that it holds, and is empty afterwards. */
    public MetricChanges take() {
        MetricChanges taken = copy();
        clear();
        return taken;
    }

    public void clear() {
        if (!values.isEmpty()) {
            values.clear();
            hasDropped = false;
        }
    }

    /** Counters as {@code Long} and gauges as {@code Double}, in the order in which they first appeared. */
    public Map<Metric, Number> values() {
        return Collections.unmodifiableMap(values);
    }

    public boolean hasDropped() {
        return hasDropped;
    }

    private void apply(Metric metric, Number value) {
        switch (metric) {
            case Counter counter -> count(counter, value.longValue());
            case Gauge gauge -> set(gauge, value.doubleValue());
        }
    }

    private boolean hasRoomFor(Metric metric) {
        boolean hasRoom = values.size() < MAX_SERIES || values.containsKey(metric);
        hasDropped |= !hasRoom;
        return hasRoom;
    }

    private static Long saturatedSum(long sum, long more) {
        return sum + more < 0 ? Long.MAX_VALUE : sum + more;
    }
}
