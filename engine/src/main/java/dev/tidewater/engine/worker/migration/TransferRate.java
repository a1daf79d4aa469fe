package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;

/**
 * How fast one node may transfer. The rate rises while events are served as quickly as usual, and falls when commits slow
 * or input queues up, since a queue on the link, the disk or the processor shows there first. After a move's first
 * seconds, in which nearly every event misses and both sides are busiest, it never falls below the rate that would end the move
 * by its deadline.
 *
 * <p>Queues show only once the processor is full, and then the next burst or collection puts events far behind. So the rate also
 * keeps a reserve: it rises only while the engine's thread is idle for half of the time, and falls when less than a third is left.
 *
 * <p>"Usual" changes with the load, and a new worker has never seen any. So when backing off has not helped for a while,
 * transfer pauses, and what is seen then is not of its making.
 */
final class TransferRate {
    private static final double LEAST_BYTES_PER_SECOND = 4 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 12 << 20;
    private static final double LEAST_WORKING_SET_BYTES_PER_SECOND = 20 << 20;
    private static final double RISE = 1.12;
    private static final double FALL = 0.8;
    private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(8).toNanos();
    private static final int DELAYED_WINDOWS_BEFORE_PAUSE = 6;
    private static final int WINDOWS_PER_PAUSE = 3;
    private static final int DEADLINES_PER_GRACE = 12;
    private static final double IDLE_SHARE_TO_RISE = 0.5;
    private static final double IDLE_SHARE_TO_HOLD = 0.35;
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** What the node had to transfer as a window ended. */
    enum Demand {
        NONE,
        /** It has a part in a move, but is not waiting to ask for anything. */
        SOME,
        WAITING_TO_ASK
    }

    private final Settings settings;
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private double floor;
    private long quickestCommitNanos = UNKNOWN;
    private long longestQueueingNanos;
    private double idleShare = 1;
    private boolean sparesMisses;
    private long usualCommitNanos = UNKNOWN;
    private int delayedWindows;
    private int pausedWindowsLeft;

    TransferRate(Settings settings) {
        this.settings = settings;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }

    boolean isPaused() {
        return pausedWindowsLeft > 0;
    }

    /** Only a window's quickest commit counts: chance slows some, a standing queue slows all. */
    void onCommit(long latencyNanos) {
        quickestCommitNanos = Math.min(quickestCommitNanos, latencyNanos);
    }

    void onQueueing(long nanos) {
        longestQueueingNanos = Math.max(longestQueueingNanos, nanos);
    }

    void onIdle(double share) {
        idleShare = (idleShare + share) / 2;
    }

    /** Says whether a working set is on its way. Slowing that saves nothing: its keys would come one by one, at a higher price. */
    void setSparesMisses(boolean spares) {
        sparesMisses = spares;
    }

    boolean hasTimeToSpare() {
        return idleShare >= IDLE_SHARE_TO_RISE;
    }

    static long graceNanos(Settings settings) {
        return settings.moveDeadline().toNanos() / DEADLINES_PER_GRACE;
    }

    /** @param bytesLeft of this node's part in the move */
    void endWindow(double usedBytesPerSecond, Demand demand, long bytesLeft, long moveAgeNanos) {
        if (settings.transferBytesPerSecond() > 0) {
            bytesPerSecond = (double) settings.transferBytesPerSecond();
        } else if (demand == Demand.NONE) {
            bytesPerSecond = FIRST_BYTES_PER_SECOND;
            floor = 0;
            pausedWindowsLeft = 0;
            learnUsual(8);
        } else if (isPaused()) {
            // The first window of a pause lets the queue drain.
            if (pausedWindowsLeft-- < WINDOWS_PER_PAUSE) {
                learnUsual(2);
            }
        } else {
            steer(usedBytesPerSecond, demand);
            floor = bytesLeft == 0 ? 0 : Math.max(floor, neededRate(bytesLeft, moveAgeNanos));
            double least = sparesMisses ? LEAST_WORKING_SET_BYTES_PER_SECOND : LEAST_BYTES_PER_SECOND;
            bytesPerSecond = Math.max(bytesPerSecond, Math.max(floor, least));
        }
        quickestCommitNanos = UNKNOWN;
        longestQueueingNanos = 0;
    }

    private double neededRate(long bytesLeft, long moveAgeNanos) {
        long deadlineNanos = settings.moveDeadline().toNanos();
        long graceNanos = graceNanos(settings);
        // It aims a little early, and a third is added for the pauses.
        long nanosLeft = Math.max(deadlineNanos - graceNanos - moveAgeNanos, graceNanos);
        return moveAgeNanos < graceNanos ? 0 : bytesLeft * 1.33e9 / nanosLeft;
    }

    private void learnUsual(int inertia) {
        if (quickestCommitNanos != UNKNOWN) {
            usualCommitNanos = usualCommitNanos == UNKNOWN
                    ? quickestCommitNanos
                    : usualCommitNanos + (quickestCommitNanos - usualCommitNanos) / inertia;
        }
    }

    private void steer(double usedBytesPerSecond, Demand demand) {
        if (usualCommitNanos == UNKNOWN || quickestCommitNanos < usualCommitNanos) {
            learnUsual(16);
        }
        boolean commitsAreSlow = quickestCommitNanos != UNKNOWN
                && quickestCommitNanos > usualCommitNanos + usualCommitNanos / 3 + TOLERATED_DELAY_NANOS;
        delayedWindows = commitsAreSlow && !sparesMisses ? delayedWindows + 1 : Math.max(0, delayedWindows - 1);
        boolean loopIsFull = idleShare < IDLE_SHARE_TO_HOLD || longestQueueingNanos > 3 * TOLERATED_DELAY_NANOS;
        boolean mayRise = sparesMisses ? idleShare >= IDLE_SHARE_TO_HOLD : hasTimeToSpare();
        if (commitsAreSlow || (loopIsFull && !sparesMisses)) {
            // What has been asked for may be well above what the link has been carrying.
            bytesPerSecond = FALL * Math.min(bytesPerSecond, Math.max(usedBytesPerSecond, bytesPerSecond / 2));
        } else if (mayRise && usedBytesPerSecond > (demand == Demand.WAITING_TO_ASK ? 0.25 : 0.6) * bytesPerSecond) {
            // Where answers take long, it is the bytes in flight that hold asks back, and they follow the rate.
            bytesPerSecond *= RISE;
        }
        if (delayedWindows == DELAYED_WINDOWS_BEFORE_PAUSE) {
            delayedWindows = 0;
            pausedWindowsLeft = WINDOWS_PER_PAUSE;
        }
    }
}
