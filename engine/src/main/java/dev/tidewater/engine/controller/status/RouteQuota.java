package dev.tidewater.engine.controller.status;

import java.time.Duration;

/** Limits how many nodes are given a stage's whole table of routes, which would otherwise cost the square of the fleet's size after each plan. */
final class RouteQuota {
    private static final long NANOS_PER_TABLE = Duration.ofMillis(500).toNanos();
    private static final int MAX_AT_ONCE = 8;

    private long spentUntilNanos = Long.MIN_VALUE;

    boolean take(long nowNanos) {
        long next = Math.max(spentUntilNanos, nowNanos - MAX_AT_ONCE * NANOS_PER_TABLE) + NANOS_PER_TABLE;
        if (next > nowNanos) {
            return false;
        }
        spentUntilNanos = next;
        return true;
    }
}
