package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Settings;
import java.util.Optional;

/**
 * What it would cost to take the ranges from a worker that is still alive. Nobody knows how long its trouble will last, so the harm
 * that it has done so far is weighed against this.
 *
 * @param landingNanos how long its state would be on its way
 * @param stallNanos a full stall that is about as bad for its events as the failover, but short enough to keep the latency objective
 */
record FailoverCost(long landingNanos, long stallNanos) {
    /** On separate machines, 9 GB landed in about a minute, and their failover cost a longest wait of about 3 s. */
    private static final long USUAL_BYTES_PER_SECOND = 150_000_000;

    private static final int LANDING_PER_STALL = 20;

    static FailoverCost of(Optional<Report> report, Settings settings) {
        long bytes = report.stream()
                .flatMap(it -> it.ranges().stream())
                .mapToLong(RangeStatus::bytes)
                .sum();
        long rate = settings.transferBytesPerSecond() > 0 ? settings.transferBytesPerSecond() : USUAL_BYTES_PER_SECOND;
        long landingNanos = Math.round(1e9 * bytes / rate);
        long slackNanos =
                settings.latencyObjective().minus(settings.failureTimeout()).toNanos();
        return new FailoverCost(landingNanos, Math.clamp(slackNanos, 0, landingNanos / LANDING_PER_STALL));
    }

    /**
     * The harm of a stretch of lateness, where 1 is that of the failover. StateWaitTracker counts by its square, so a little is borne for long.
     * A backlog counts for no more than the stall does, since it may be older than the trouble.
     */
    double harmOf(long lateNanos, long forNanos) {
        double stall = Math.max(1, stallNanos);
        double share = Math.clamp(lateNanos / stall, 0, 1);
        return 3 * share * share * forNanos / stall;
    }
}
