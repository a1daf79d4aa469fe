package dev.tidewater.bench.query;

import java.util.Arrays;

/** How far event time has come in the slowest of some partitions. */
final class Watermark {
    private final long[] newest;
    private long slowest;

    Watermark(int partitions) {
        newest = new long[partitions];
    }

    void advance(int partition, long time) {
        long before = newest[partition];
        newest[partition] = Math.max(before, time);
        if (before == slowest && time > before) {
            slowest = Arrays.stream(newest).min().orElseThrow();
        }
    }

    /** Whether a window that ends just before this time is complete. */
    boolean closes(long end) {
        return end <= slowest - AuctionSite.LATENESS.toMillis();
    }
}
