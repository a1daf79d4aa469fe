package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;

/**
 * How large a commit may grow before processing waits. That is usually {@code commit-bytes}, and depends on why Kafka is slow.
 *
 * <ul>
 *   <li>Under a quota, Kafka pauses for as long as a write's excess takes at the quota's rate, and pauses all who share the
 *       quota. So commits get smaller.
 *   <li>Behind a slow follower, a write takes seconds whatever its size. One commit is in flight at a time, so its size alone
 *       decides how much gets done. Commits then get larger, for as long as that does not make them much slower.
 * </ul>
 */
final class CommitSizeLimit {
    static final Duration SLOW_COMMIT = Duration.ofMillis(500);

    private static final int MAX_SHRINKAGE = 32;
    private static final int MAX_GROWTH = 8;

    private final int usualBytes;

    /** What a quota leaves of that. */
    private int allowedBytes;

    private int growth = 1;

    /** How long the last commit took that had not grown. */
    private long plainLatencyNanos;

    CommitSizeLimit(int commitBytes) {
        this.usualBytes = commitBytes;
        this.allowedBytes = commitBytes;
    }

    int bytes() {
        return (int) Math.min((long) growth * allowedBytes, Math.max(usualBytes, Settings.MAX_COMMIT_BYTES));
    }

    void onCounted(long latencyNanos, boolean throttled) {
        if (growth == 1) {
            plainLatencyNanos = latencyNanos;
        }
        if (throttled || latencyNanos <= SLOW_COMMIT.toNanos()) {
            growth = 1;
        } else {
            growth = Math.clamp(latencyNanos > 2 * plainLatencyNanos ? growth / 2 : 2L * growth, 1, MAX_GROWTH);
        }
    }

    /** @param overQuota whether a quota has held the commit or its outputs back for too long */
    void onPublished(boolean overQuota) {
        allowedBytes = Math.clamp(
                overQuota ? 0 : allowedBytes + Math.ceilDiv(allowedBytes, 8),
                Math.ceilDiv(usualBytes, MAX_SHRINKAGE),
                usualBytes);
    }
}
