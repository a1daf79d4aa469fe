package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** How weight is spread over the key hashes: what any range weighs, and where to cut it for a given weight. */
final class Profile {
    /**
     * A stretch of hashes with its weight spread evenly.
     *
     * @param spike whether the weight seems to be one key's, so that a cut inside would not divide it
     */
    record Segment(Range range, double weight, boolean spike) {}

    private final List<Segment> segments;
    private final int[] starts;
    private final int[] firstOfPartition;
    private final double[] weightBefore;
    private final double[] spikeWeightBefore;

    /** The segments must be sorted, and weigh more than nothing. */
    Profile(List<Segment> segments) {
        this.segments = segments;
        starts = new int[segments.size()];
        firstOfPartition = new int[segments.getLast().range().partition() + 2];
        weightBefore = new double[segments.size() + 1];
        spikeWeightBefore = new double[segments.size() + 1];
        for (int i = 0; i < starts.length; i++) {
            Segment segment = segments.get(i);
            starts[i] = segment.range().slice().from();
            firstOfPartition[segment.range().partition() + 1] = i + 1;
            weightBefore[i + 1] = weightBefore[i] + segment.weight();
            spikeWeightBefore[i + 1] = spikeWeightBefore[i] + (segment.spike() ? segment.weight() : 0);
        }
        // A stage that was dropped leaves a gap in the partitions' numbers.
        for (int partition = 1; partition < firstOfPartition.length; partition++) {
            firstOfPartition[partition] = Math.max(firstOfPartition[partition], firstOfPartition[partition - 1]);
        }
    }

    double total() {
        return weightBefore[starts.length];
    }

    double weight(Range range) {
        return sum(weightBefore, range);
    }

    double spikeWeight(Range range) {
        return sum(spikeWeightBefore, range);
    }

    /** The part of the range that holds its heaviest spike, if that weighs more than the limit. */
    Optional<Range> spikeOver(double limit, Range range) {
        Optional<Range> heaviest = Optional.empty();
        double most = limit;
        for (int i = first(range); i <= last(range); i++) {
            Segment segment = segments.get(i);
            if (segment.spike() && segment.weight() > most) {
                most = segment.weight();
                heaviest = Optional.of(new Range(
                        range.partition(),
                        range.slice().intersect(segment.range().slice())));
            }
        }
        return heaviest;
    }

    /** The last hash at which a cut leaves at most this weight before it. It may be one of the range's bounds. */
    int cutAtMost(Range range, double weight) {
        return cut(range, weight, false);
    }

    /** The first hash at which a cut leaves at least this weight before it. It may be one of the range's bounds. */
    int cutAtLeast(Range range, double weight) {
        return cut(range, weight, true);
    }

    int cutNearest(Range range, double weight) {
        int early = cutAtMost(range, weight);
        int late = cutAtLeast(range, weight);
        return weight - weightUntil(range, early) <= weightUntil(range, late) - weight ? early : late;
    }

    private double weightUntil(Range range, int hash) {
        return hash == range.slice().from() ? 0 : weight(Ranges.before(range, hash));
    }

    private int cut(Range range, double weight, boolean roundUp) {
        double aim = before(weightBefore, first(range), range.slice().from()) + weight;
        int found = Arrays.binarySearch(weightBefore, aim);
        int index = Math.clamp(found >= 0 ? found : -found - 2, first(range), last(range));
        Segment segment = segments.get(index);
        Slice slice = segment.range().slice();
        double fraction = Math.clamp((aim - weightBefore[index]) / segment.weight(), 0, 1);
        int step = segment.spike() ? slice.width() : 1;
        double steps = fraction * slice.width() / step;
        long hash = slice.from() + step * (long) (roundUp ? Math.ceil(steps) : Math.floor(steps));
        return Math.clamp(hash, range.slice().from(), range.slice().until());
    }

    private double sum(double[] running, Range range) {
        return before(running, last(range), range.slice().until())
                - before(running, first(range), range.slice().from());
    }

    private double before(double[] running, int index, int hash) {
        Slice slice = segments.get(index).range().slice();
        return running[index] + (running[index + 1] - running[index]) * (hash - slice.from()) / slice.width();
    }

    private int first(Range range) {
        return segmentAt(range.partition(), range.slice().from());
    }

    private int last(Range range) {
        return segmentAt(range.partition(), range.slice().until() - 1);
    }

    private int segmentAt(int partition, int hash) {
        int found = Arrays.binarySearch(starts, firstOfPartition[partition], firstOfPartition[partition + 1], hash);
        return found >= 0 ? found : -found - 2;
    }
}
