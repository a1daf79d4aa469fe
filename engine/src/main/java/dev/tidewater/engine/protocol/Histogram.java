package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Counts durations in buckets that are the same on every node, so that a job's histogram is the sum of its workers'. The
 * bounds are round numbers about a quarter apart, which lets a coarser histogram with any of them be derived exactly.
 */
public final class Histogram {
    private static final long[] BOUNDS_MILLIS = LongStream.concat(
                    LongStream.of(1, 2, 3, 4, 5, 6, 8),
                    LongStream.of(10, 100, 1_000, 10_000, 100_000, 1_000_000)
                            .flatMap(decade -> LongStream.of(100, 125, 160, 200, 250, 320, 400, 500, 630, 800)
                                    .map(percent -> decade * percent / 100)))
            .toArray();

    /** The last bucket has no upper bound. */
    private final long[] counts = new long[BOUNDS_MILLIS.length + 1];

    private long sumMillis;

    /** A histogram as a value. Empty buckets at the end are left out. */
    public record Counts(
            @Field(1) List<Long> buckets, @Field(2) long sumMillis) {
        public long total() {
            return atMost(Long.MAX_VALUE);
        }

        /** Exact if this is one of the bounds, and too low otherwise. */
        public long atMost(long millis) {
            long count = 0;
            for (int bucket = 0; bucket < buckets.size() && upperBound(bucket) <= millis; bucket++) {
                count += buckets.get(bucket);
            }
            return count;
        }

        /** Interpolates within a bucket. With nothing counted, it is -1. */
        public long percentileMillis(double percent) {
            double rank = total() * percent / 100;
            for (int bucket = 0; bucket < buckets.size(); bucket++) {
                long count = buckets.get(bucket);
                if (count > 0 && rank <= count) {
                    long from = bucket == 0 ? 0 : upperBound(Math.min(bucket, BOUNDS_MILLIS.length) - 1);
                    long until = bucket < BOUNDS_MILLIS.length ? upperBound(bucket) : from;
                    return from + (long) Math.ceil((until - from) * rank / count);
                }
                rank -= count;
            }
            return -1;
        }
    }

    public void add(long millis, long times) {
        int found = Arrays.binarySearch(BOUNDS_MILLIS, millis);
        counts[found >= 0 ? found : -found - 1] += times;
        sumMillis += Math.max(0, millis) * times;
    }

    public void add(Counts other) {
        for (int bucket = 0; bucket < Math.min(counts.length, other.buckets().size()); bucket++) {
            counts[bucket] += other.buckets().get(bucket);
        }
        sumMillis += other.sumMillis();
    }

    public Counts counts() {
        int used = counts.length;
        while (used > 0 && counts[used - 1] == 0) {
            used--;
        }
        return new Counts(Arrays.stream(counts, 0, used).boxed().toList(), sumMillis);
    }

    /** Returns what it has counted, and starts again. */
    public Counts drain() {
        Counts drained = counts();
        Arrays.fill(counts, 0);
        sumMillis = 0;
        return drained;
    }

    private static long upperBound(int bucket) {
        return bucket < BOUNDS_MILLIS.length ? BOUNDS_MILLIS[bucket] : Long.MAX_VALUE;
    }
}
