package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Slice;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** How many events a second each part of a range gets, averaged over the last several seconds. */
final class LoadMeter {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double KEPT_EACH_PERIOD = 0.85;

    private final Slice slice;
    private final long[] counts = new long[LoadBuckets.COUNT];
    private final double[] events = new double[LoadBuckets.COUNT];
    private double seconds;
    private long periodStartNanos;

    LoadMeter(Slice slice, long nowNanos) {
        this.slice = slice;
        this.periodStartNanos = nowNanos;
    }

    void count(int hash) {
        counts[LoadBuckets.of(slice, hash)]++;
    }

    void tick(long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            seconds = seconds * KEPT_EACH_PERIOD + (nowNanos - periodStartNanos) / 1e9;
            Arrays.setAll(events, bucket -> events[bucket] * KEPT_EACH_PERIOD + counts[bucket]);
            Arrays.fill(counts, 0);
            periodStartNanos = nowNanos;
        }
    }

    /** Empty until a whole period has been measured. */
    List<Long> rates() {
        return seconds == 0
                ? List.of()
                : Arrays.stream(events)
                        .mapToObj(count -> Math.round(count / seconds))
                        .toList();
    }
}
