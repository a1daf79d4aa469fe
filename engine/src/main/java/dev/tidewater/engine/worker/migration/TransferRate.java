package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;

/**
 * How fast one node may transfer. After each {@link LoadWindow} the first of these rules that fits sets the rate.
 *
 * <ol>
 *   <li>If events are late because the core or the link is full, or their fetches stand in a queue, the copy <em>yields</em>: the
 *       rate halves, whatever the move's deadline needs. While a {@link YieldTrial} finds that this is in vain, it keeps as much as
 *       misses take. One that would end late keeps its pace while events are hardly late.
 *       Past the deadline, misses also earn it its even pace, until events are far behind.
 *   <li>If events wait for the copy, or it is behind its {@link MovePace}, it <em>hurries</em>: it takes all but a fifth of the
 *       loop's time. It also hurries, up to a limit, if a full loop has misses and another core is idle.
 *   <li>Otherwise it <em>strolls</em>, and leaves the loop idle for a third to a half of the time. Queues show only once the
 *       processor is full, and then the next burst or collection puts events far behind.
 * </ol>
 */
final class TransferRate {
    private static final double MIN_BYTES_PER_SECOND = 4 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 12 << 20;
    private static final double MIN_BRIEF_BYTES_PER_SECOND = 14 << 20;

    /**
     * A miss at the store takes as much processor time as the download of this much, and only the copy ends such misses. So the copy
     * gets at least the time that they do. See journal/decisions/reading-the-store.md.
     */
    static final double BYTES_PER_STORE_READ = 512 << 10;

    /** The same for a miss at an earlier owner, apart from the bytes that it brings. */
    static final int BYTES_PER_MISS = 4 << 10;

    /** Sending or receiving this much takes under a tenth of the loop's time. */
    private static final double BYTES_PER_SECOND_BESIDE_A_FULL_LOOP = 48 << 20;

    /** Events that are older are falling behind for good, and an overdue copy yields to them like any other. */
    private static final long FAR_BEHIND_NANOS = Duration.ofSeconds(2).toNanos();

    /** On a busy worker, any collection or run of dear calls makes events this old. A copy that would end late does not yield to those. */
    private static final long HARDLY_LATE_NANOS = Duration.ofMillis(150).toNanos();

    private static final double YIELD = 0.5;
    private static final double HURRY = 1.6;
    private static final double RISE = 1.12;
    private static final double FALL = 0.8;
    private static final double IDLE_SHARE_TO_HURRY = 0.2;
    private static final double IDLE_SHARE_TO_RISE = 0.5;
    private static final double IDLE_SHARE_TO_HOLD = 0.35;
    private static final int MAX_PREFETCHES_PER_SECOND = 8_000;

    /** Where answers take long, it is the bytes in flight that hold the copy back, and they follow the rate. */
    private static final double USED_SHARE_TO_RISE_WITH_QUEUE = 0.25;

    private static final double USED_SHARE_TO_RISE = 0.6;

    private final Settings settings;
    private final MovePace pace;
    private final CommitDelay commits;
    private final YieldTrial trial = new YieldTrial();
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private double idleShare = 1;
    private boolean isCrowded;
    private boolean hasLostTime;

    TransferRate(Settings settings, MovePace pace, CommitDelay commits) {
        this.settings = settings;
        this.pace = pace;
        this.commits = commits;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }

    /** Slowing the keys' briefs saves nothing: each would come by a miss instead, at several times the price. */
    double bytesPerSecondOf(CopyRank rank) {
        boolean isExempt = rank.kind() == CopyRank.Kind.WORKING_SET && settings.transferBytesPerSecond() == 0;
        return isExempt ? Math.max(bytesPerSecond, MIN_BRIEF_BYTES_PER_SECOND) : bytesPerSecond;
    }

    boolean hasTimeToSpare() {
        return idleShare >= IDLE_SHARE_TO_RISE;
    }

    /** Prefetches yield to events as the copy does, in a move or not. Each takes some 40 µs of a core. */
    int prefetchesPerSecond() {
        double spareShare = hasLostTime ? Math.max(0, idleShare - IDLE_SHARE_TO_HURRY) : 1;
        return (int) (spareShare * MAX_PREFETCHES_PER_SECOND);
    }

    /** @param hasQueue whether pieces are waiting for their turns */
    void endWindow(LoadWindow window, boolean hasQueue) {
        idleShare = (idleShare + window.idleShare()) / 2;
        isCrowded = window.isCrowded();
        hasLostTime = window.hasLostTime();
        trial.endWindow(window);
        boolean isAtRest = !pace.isMoving() && !hasQueue && window.bytesPerSecond() == 0;
        CommitDelay.Level delay = commits.endWindow(isAtRest || bytesPerSecond <= MIN_BYTES_PER_SECOND);
        if (settings.transferBytesPerSecond() > 0) {
            bytesPerSecond = (double) settings.transferBytesPerSecond();
        } else if (isAtRest) {
            bytesPerSecond = FIRST_BYTES_PER_SECOND;
        } else {
            double least = Math.max(MIN_BYTES_PER_SECOND, pace.required());
            if (delay != CommitDelay.Level.FELT) {
                least = Math.max(least, window.storeReadsPerSecond() * BYTES_PER_STORE_READ);
                least = Math.max(least, trial.shares() ? window.missBytesPerSecond() : 0);
                // Events that are late on and off would otherwise keep the copy at its floor, and so keep missing.
                if (pace.overdue() > 0
                        && window.missBytesPerSecond() > 0
                        && window.oldestEventNanos() < FAR_BEHIND_NANOS) {
                    least = Math.max(least, pace.overdue());
                }
                if (pace.wouldEndLate() && window.oldestEventNanos() < HARDLY_LATE_NANOS) {
                    least = Math.max(least, pace.wanted());
                }
            }
            bytesPerSecond = Math.max(least, next(window, delay, hasQueue));
        }
    }

    private double next(LoadWindow window, CommitDelay.Level delay, boolean hasQueue) {
        boolean delaysFetches = window.areFetchesQueued() && !trial.shares();
        if (delay == CommitDelay.Level.FELT || delaysFetches || (window.areEventsShortOfTime() && isCrowded)) {
            return YIELD * bytesPerSecond;
        }
        boolean isLimiting = window.bytesPerSecond()
                > (hasQueue ? USED_SHARE_TO_RISE_WITH_QUEUE : USED_SHARE_TO_RISE) * bytesPerSecond;
        boolean hasRoom = idleShare >= IDLE_SHARE_TO_HURRY || !isCrowded;
        double hurried = hasRoom ? HURRY * bytesPerSecond : bytesPerSecond / RISE;
        double goal = !window.isCopyAwaited() ? 0 : isLimiting ? hurried : bytesPerSecond;
        if (delay == CommitDelay.Level.NONE && window.couldIdleCoreEndMisses()) {
            goal = Math.max(goal, BYTES_PER_SECOND_BESIDE_A_FULL_LOOP);
        }
        return Math.max(strolled(window, delay, isLimiting), Math.min(hurried, Math.max(goal, pace.wanted())));
    }

    private double strolled(LoadWindow window, CommitDelay.Level delay, boolean isLimiting) {
        if (delay != CommitDelay.Level.NONE || idleShare < IDLE_SHARE_TO_HOLD) {
            // What has been asked for may be well above what the link has been carrying.
            return FALL * Math.clamp(window.bytesPerSecond(), bytesPerSecond / 2, bytesPerSecond);
        }
        return hasTimeToSpare() && isLimiting ? RISE * bytesPerSecond : bytesPerSecond;
    }
}
