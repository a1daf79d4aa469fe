package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Settings;

/** The rate that would end one node's part in a move on time. */
final class MovePace {
    private static final int DEADLINES_PER_GRACE = 12;

    /** A move that has fallen behind catches up at no more than this many times its even pace. Beyond that it ends late. */
    private static final int MAX_CATCH_UP = 2;

    /** No worker feels this much, so a small move may always have it. */
    private static final double HARMLESS_BYTES_PER_SECOND = 12 << 20;

    private final long deadlineNanos;
    private long startNanos;
    private long moveBytes;
    private double wanted;
    private boolean isBehind;
    private boolean sourceLeaves;
    private long sourceLeavesAtNanos;

    MovePace(Settings settings) {
        this.deadlineNanos = settings.moveDeadline().toNanos();
    }

    boolean isMoving() {
        return moveBytes > 0;
    }

    /** A move's first seconds, in which nearly every event misses and both sides are busiest, have no pace to keep. */
    boolean isInGrace(long nowNanos) {
        return isMoving() && nowNanos - startNanos < graceNanos();
    }

    /** In bytes a second. Events outrank it. */
    double wanted() {
        return wanted;
    }

    /** Whether more is left than an even pace would have left. A source is told of no progress until a range has landed, so it always thinks so. */
    boolean isBehind() {
        return isBehind;
    }

    void onSourceLeaving(long atNanos) {
        sourceLeavesAtNanos = sourceLeaves ? Math.min(sourceLeavesAtNanos, atNanos) : atNanos;
        sourceLeaves = true;
    }

    void update(long bytesLeft, long nowNanos) {
        startNanos = isMoving() ? startNanos : nowNanos;
        sourceLeaves &= bytesLeft > 0 && nowNanos < sourceLeavesAtNanos;
        isBehind = false;
        if (bytesLeft == 0) {
            moveBytes = 0;
            wanted = 0;
            return;
        }
        moveBytes = Math.max(moveBytes, bytesLeft);
        double even = Math.max(HARMLESS_BYTES_PER_SECOND, 1e9 * moveBytes / (deadlineNanos - 2 * graceNanos()));
        double most = Math.max(HARMLESS_BYTES_PER_SECOND, MAX_CATCH_UP * 1e9 * moveBytes / deadlineNanos);
        if (!isInGrace(nowNanos)) {
            // It aims a little early, and never slows down again, or the last bytes would crawl.
            long nanosLeft = Math.max(1, startNanos + deadlineNanos - graceNanos() - nowNanos);
            wanted = Math.max(wanted, Math.min(most, bytesLeft * 1e9 / nanosLeft));
            isBehind = moveBytes - bytesLeft < even * (nowNanos - startNanos - graceNanos()) / 1e9;
        }
        if (sourceLeaves) {
            double needed = bytesLeft * 1e9 / (sourceLeavesAtNanos - nowNanos);
            wanted = Math.max(wanted, needed);
            // Events are not held up for a deadline that would be missed anyway. The store has the rest.
            isBehind |= needed > even && needed <= most;
        } else {
            wanted = Math.min(wanted, most);
        }
    }

    private long graceNanos() {
        return deadlineNanos / DEADLINES_PER_GRACE;
    }
}
