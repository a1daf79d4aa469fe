package dev.tidewater.engine.controller.planning;

/**
 * Spaces out plans of one kind while their causes keep coming, as when a hundred workers fail or return within seconds. The first two are
 * made at once. Each further one waits for as long as the series has lasted, up to a limit, and takes all that has come meanwhile.
 */
final class PlanSpacing {
    private final long longestGapNanos;
    private long firstNanos;
    private long dueNanos = Long.MIN_VALUE;

    PlanSpacing(long longestGapNanos) {
        this.longestGapNanos = longestGapNanos;
    }

    boolean isDue(long nowNanos) {
        return nowNanos >= dueNanos;
    }

    void onPlan(long nowNanos) {
        if (nowNanos - longestGapNanos > dueNanos) {
            firstNanos = nowNanos;
        }
        dueNanos = nowNanos + Math.min(nowNanos - firstNanos, longestGapNanos);
    }
}
