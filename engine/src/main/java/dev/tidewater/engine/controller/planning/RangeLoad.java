package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** How load lies along a slice of one partition, in calls a second of the job's usual cost. */
final class RangeLoad {
    private final Slice slice;
    private final double[] buckets;
    private final SortedMap<Integer, Double> hotKeys;

    /**
     * @param buckets one for each of the {@link LoadBuckets}, without the hot keys
     * @param hotKeys by hash
     */
    RangeLoad(Slice slice, double[] buckets, SortedMap<Integer, Double> hotKeys) {
        this.slice = slice;
        this.buckets = buckets;
        this.hotKeys = hotKeys;
    }

    /** The load of any slice, from those of ranges that were cut elsewhere. They must not overlap each other. */
    static RangeLoad within(Slice slice, List<RangeLoad> parts) {
        RangeLoad load = new RangeLoad(slice, new double[LoadBuckets.COUNT], new TreeMap<>());
        for (RangeLoad part : parts) {
            if (part.slice.equals(slice)) {
                return part;
            } else if (part.slice.overlaps(slice)) {
                load.add(part);
            }
        }
        return load;
    }

    /** Bucket by bucket and key by key, so that a burst in under half of the samples leaves no trace. All must have one slice. */
    static RangeLoad medianOf(List<RangeLoad> samples) {
        double[] buckets = new double[LoadBuckets.COUNT];
        Arrays.setAll(buckets, bucket -> median(samples, sample -> sample.buckets[bucket]));
        SortedMap<Integer, Double> hotKeys = new TreeMap<>();
        for (RangeLoad sample : samples) {
            for (int hash : sample.hotKeys.keySet()) {
                hotKeys.computeIfAbsent(hash, _ -> median(samples, each -> each.hotKeys.getOrDefault(hash, 0.0)));
            }
        }
        hotKeys.values().removeIf(load -> load == 0);
        return new RangeLoad(samples.getFirst().slice, buckets, hotKeys);
    }

    Slice slice() {
        return slice;
    }

    double total() {
        return Arrays.stream(buckets).sum()
                + hotKeys.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    List<Long> buckets(double scale) {
        return Arrays.stream(buckets).mapToObj(load -> Math.round(load * scale)).toList();
    }

    SortedMap<Integer, Double> hotKeys() {
        return hotKeys;
    }

    private void add(RangeLoad part) {
        hotKeys.putAll(part.hotKeys.subMap(slice.from(), slice.until()));
        for (int theirs = 0, ours = 0; theirs < LoadBuckets.COUNT && ours < LoadBuckets.COUNT; ) {
            double shared =
                    Math.min(part.start(theirs + 1), start(ours + 1)) - Math.max(part.start(theirs), start(ours));
            buckets[ours] += part.buckets[theirs] * Math.max(0, shared) * LoadBuckets.COUNT / part.slice.width();
            if (part.start(theirs + 1) < start(ours + 1)) {
                theirs++;
            } else {
                ours++;
            }
        }
    }

    private double start(int bucket) {
        return slice.from() + (double) bucket * slice.width() / LoadBuckets.COUNT;
    }

    private static double median(List<RangeLoad> samples, ToDoubleFunction<RangeLoad> figure) {
        double[] figures = new double[samples.size()];
        Arrays.setAll(figures, index -> figure.applyAsDouble(samples.get(index)));
        Arrays.sort(figures);
        return figures[(figures.length - 1) / 2];
    }
}
