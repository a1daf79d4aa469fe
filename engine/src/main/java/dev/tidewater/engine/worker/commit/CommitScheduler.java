package dev.tidewater.engine.worker.commit;

import java.time.Duration;

/**
 * When a draft should be sealed. Most of what a commit costs does not depend on its size, so commits should be as few as
 * latency allows.
 *
 * <ul>
 *   <li>At the end of the log, input is read once an interval and committed as soon as it has been processed. An event
 *       then waits for one interval at most, and not for one to be read and another to be committed.
 *   <li>What an earlier stage has sent does not wait for the next interval. It is read and committed after a short pause, which grows
 *       with what a commit's batches take of the {@link BatchBudget}. A wide job so keeps to the interval.
 *   <li>Behind the end, a commit may go on growing while it is small beside the backlog. That adds little to what its events
 *       have already waited, and lets a key's later results replace its earlier ones.
 * </ul>
 */
public final class CommitScheduler {
    /** How far the term is with its input. */
    public record Intake(boolean roundUnfinished, long runnableBacklog) {}

    private static final int BACKLOG_PER_COMMITTED_EVENT = 8;
    private static final int MAX_INTERVALS_PER_COMMIT = 4;
    private static final long LONGEST_SLOW_ROUND_NANOS = Duration.ofMillis(25).toNanos();

    private static final long SHORTEST_HOP_NANOS = Duration.ofMillis(2).toNanos();

    private final long intervalNanos;
    private final boolean hasHops;
    private long usualHopNanos;
    private long usualLatencyNanos;
    private long sealedNanos;
    private long eventsAtSeal;
    private boolean advanced;
    private long advancedNanos;

    /** @param hasHops whether a stage of the job reads what another sends */
    CommitScheduler(Duration interval, boolean hasHops, long nowNanos) {
        this.hasHops = hasHops;
        this.intervalNanos = interval.toNanos();
        this.sealedNanos = nowNanos;
    }

    /** The time between rounds of reading. When Kafka is slow commits get fewer by themselves, and so should reads. */
    long roundNanos() {
        return Math.max(intervalNanos, Math.min(usualLatencyNanos / 2, LONGEST_SLOW_ROUND_NANOS));
    }

    /** The same for the topics between stages. */
    long hopNanos() {
        long pauseNanos = Math.max(SHORTEST_HOP_NANOS, Math.max(usualHopNanos, usualLatencyNanos / 2));
        return hasHops && pauseNanos < intervalNanos / 2 ? pauseNanos : roundNanos();
    }

    void onAdvanced(long nowNanos) {
        if (!advanced) {
            advanced = true;
            advancedNanos = nowNanos;
        }
    }

    /** @param events how many the term has processed in all */
    long dueNanos(Intake intake, long events) {
        if (!advanced) {
            return sealedNanos + intervalNanos;
        }
        if (intake.runnableBacklog() > BACKLOG_PER_COMMITTED_EVENT * (events - eventsAtSeal)) {
            return sealedNanos + MAX_INTERVALS_PER_COMMIT * intervalNanos;
        }
        // A straggler, such as a miss or a slow broker, is waited for a little, and otherwise gets a commit of its own.
        return Math.max(
                sealedNanos + Math.min(intervalNanos / 2, hopNanos()),
                advancedNanos + (intake.roundUnfinished() ? intervalNanos / 4 : 0));
    }

    /** @param batchNanos what the commit's batches take of the budget */
    void onSealed(long nowNanos, long events, long batchNanos) {
        if (batchNanos > 0) {
            // It rises at once and falls slowly, so that the small commits between wide ones do not hide those.
            usualHopNanos = Math.max(batchNanos, usualHopNanos + (batchNanos - usualHopNanos) / 16);
        }
        sealedNanos = nowNanos;
        eventsAtSeal = events;
        advanced = false;
    }

    void onCounted(long latencyNanos) {
        usualLatencyNanos += (latencyNanos - usualLatencyNanos) / 16;
    }
}
