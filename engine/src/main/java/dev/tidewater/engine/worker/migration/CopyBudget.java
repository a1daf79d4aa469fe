package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;

/**
 * The time that one node's copies may take. They earn a nanosecond for each in which the loop has nothing to do, so they get at most half of
 * what events leave, and only a small share while events wait. They can save up only a millisecond, so that is the most by which they hold an event up,
 * apart from the piece in hand. See journal/decisions/copies-in-idle-time.md.
 */
final class CopyBudget {
    static final long MAX_BALANCE_NANOS = Duration.ofMillis(1).toNanos();

    /** The loop does not sleep for much less, and so would earn nothing. */
    private static final long MIN_WAIT_NANOS = Duration.ofMillis(1).toNanos() / 4;

    /** What copies that are pressing or behind get of a loop that is never idle. */
    private static final double OWED_SHARE = 0.15;

    private final Loop loop;
    private long balanceNanos = MAX_BALANCE_NANOS;
    private long seenNanos;
    private long seenIdleNanos;

    CopyBudget(Loop loop) {
        this.loop = loop;
        this.seenNanos = loop.nanos();
        this.seenIdleNanos = loop.idleNanos();
    }

    /** Zero if a piece may go now, and otherwise how long it takes at least until one may. */
    long nanosToWait(boolean isOwedAShare) {
        long nowNanos = loop.nanos();
        long idleNanos = loop.idleNanos();
        long owedNanos = isOwedAShare ? (long) (OWED_SHARE * (double) (nowNanos - seenNanos)) : 0;
        balanceNanos = Math.min(MAX_BALANCE_NANOS, balanceNanos + Math.max(idleNanos - seenIdleNanos, owedNanos));
        seenNanos = nowNanos;
        seenIdleNanos = idleNanos;
        return balanceNanos >= 0 ? 0 : Math.max(MIN_WAIT_NANOS, -balanceNanos);
    }

    void spend(long nanos) {
        balanceNanos -= nanos;
    }
}
