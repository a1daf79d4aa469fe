package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Demand;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;

/**
 * Turns what a range demands into its load. Measured time also shows a cold JVM or a noisy machine, which no plan should follow. So a
 * call counts as more than one only where it is plainly dearer than the job's usual call, on a worker that is busy.
 */
final class CallCosts {
    private static final double PLAINLY_DEARER = 2;

    /** A worker that is behind needs relief whatever the cause is. */
    private static final double PLAINLY_DEARER_WHEN_BEHIND = 1.25;

    /** With less of its thread in use, a worker's time goes mostly to beginning turns. */
    private static final double BUSY_SHARE = 0.25;

    private final long usualNanos;

    CallCosts(Collection<List<Demand>> ofEachWorker) {
        long[] costs = ofEachWorker.stream()
                .flatMap(List::stream)
                .mapToLong(Demand::nanosPerCall)
                .filter(nanos -> nanos > 0)
                .sorted()
                .toArray();
        this.usualNanos = costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
    }

    /** The median range's, or 0 if there are no calls. */
    long usualNanos() {
        return usualNanos;
    }

    /** How many times the usual a worker's call must cost for that to be believed. */
    static double doubtOf(List<Demand> ofWorker, boolean isBehind) {
        if (ofWorker.stream().mapToDouble(Demand::shareOfTime).sum() < BUSY_SHARE) {
            return Double.POSITIVE_INFINITY;
        }
        return isBehind ? PLAINLY_DEARER_WHEN_BEHIND : PLAINLY_DEARER;
    }

    /** Its arrivals, and its backlog as if that were to be cleared in a minute. */
    RangeLoad loadOf(Slice slice, Demand demand, double doubt) {
        return loadOf(slice, demand, demand.arrivalsPerMinute() + demand.backlog(), doubt);
    }

    /** Without what being behind adds to it: the backlog, and the somewhat dearer calls of a cold cache. */
    RangeLoad arrivingLoadOf(Slice slice, Demand demand, double doubt) {
        return loadOf(slice, demand, demand.arrivalsPerMinute(), Math.max(doubt, PLAINLY_DEARER));
    }

    private RangeLoad loadOf(Slice slice, Demand demand, long callsPerMinute, double doubt) {
        double perCallMade = callsPerMinute / 60.0 / Math.max(1, demand.allCallsPerMinute());
        LongToDoubleFunction weight =
                nanos -> usualNanos > 0 && nanos > doubt * usualNanos ? perCallMade * nanos / usualNanos : perCallMade;
        SortedMap<Integer, Double> hotKeys = new TreeMap<>();
        demand.hotKeys()
                .forEach(key ->
                        hotKeys.put(key.hash(), key.callsPerMinute() * weight.applyAsDouble(key.nanosPerCall())));
        double ofOthers = weight.applyAsDouble(demand.nanosPerCall());
        return new RangeLoad(
                slice,
                demand.callsPerMinute().stream()
                        .mapToDouble(calls -> calls * ofOthers)
                        .toArray(),
                hotKeys);
    }
}
