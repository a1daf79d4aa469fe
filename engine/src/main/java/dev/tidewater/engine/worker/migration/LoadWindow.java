package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;

/** How one node's events have fared for the last tenth of a second or less: how old they got, and for want of what. */
final class LoadWindow {
    private static final long LENGTH_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LATE_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LATE_FOR_STATE_NANOS = Duration.ofMillis(100).toNanos();
    private static final double IDLE_SHARE_WHEN_FULL = 0.1;
    private static final double LOST_SHARE_WHEN_CROWDED = 0.1;

    private final Loop loop;
    private final long startNanos;
    private final long idleAtStartNanos;
    private final long cpuAtStartNanos;
    private long oldestEventNanos;
    private boolean awaited;
    private long bytes;
    private long storeReads;
    private long missBytes;
    private int queuedLessPromptFetches;

    LoadWindow(Loop loop) {
        this.loop = loop;
        this.startNanos = loop.nanos();
        this.idleAtStartNanos = loop.idleNanos();
        this.cpuAtStartNanos = loop.cpuNanos();
    }

    void onEventWaiting(long ageNanos) {
        oldestEventNanos = Math.max(oldestEventNanos, ageNanos);
    }

    void onCopyAwaited() {
        awaited = true;
    }

    void onTransferred(int pieceBytes) {
        bytes += pieceBytes;
    }

    void onStoreReads(long count) {
        storeReads += count;
    }

    /** @param costBytes how much of the copy the same work would have moved */
    void onMisses(long costBytes) {
        missBytes += costBytes;
    }

    void onFetchEnded(boolean wasQueued) {
        queuedLessPromptFetches += wasQueued ? 1 : -1;
    }

    double missBytesPerSecond() {
        return missBytes * 1e9 / nanos();
    }

    /** Whether most fetches stood in a queue. They need the very cores, links and disks that the copy does, at both ends. */
    boolean areFetchesQueued() {
        return queuedLessPromptFetches > 0;
    }

    long oldestEventNanos() {
        return oldestEventNanos;
    }

    boolean areEventsLate() {
        return oldestEventNanos >= LATE_NANOS;
    }

    double storeReadsPerSecond() {
        return storeReads * 1e9 / nanos();
    }

    /** Trouble ends it early. */
    boolean isOver() {
        return nanos() >= LENGTH_NANOS || (nanos() >= LENGTH_NANOS / 3 && areEventsShortOfTime());
    }

    long nanos() {
        return Math.max(1, loop.nanos() - startNanos);
    }

    /** Whether events, here or at a new owner, are late for want of state that has yet to be copied. */
    boolean isCopyAwaited() {
        return awaited;
    }

    boolean areEventsShortOfTime() {
        return areEventsLate() && idleShare() < IDLE_SHARE_WHEN_FULL;
    }

    boolean isLateForState(long ageNanos) {
        return ageNanos >= LATE_FOR_STATE_NANOS && idleShare() >= 2 * IDLE_SHARE_WHEN_FULL;
    }

    /**
     * Whether the loop has had to share its core. If not, the copy runs on other cores, and slowing it gives events nothing. Beside an
     * idle core, the time that the loop lost went to the collector or to a hypervisor.
     */
    boolean isCrowded() {
        return !loop.hasIdleCore() && hasLostTime();
    }

    /** Whether the loop often had work and did not run. */
    boolean hasLostTime() {
        double runningShare = (double) (loop.cpuNanos() - cpuAtStartNanos) / nanos();
        return 1 - idleShare() - runningShare >= LOST_SHARE_WHEN_CROWDED;
    }

    /** Whether a backlog is paying for misses between workers, which a core that it cannot use itself could end. */
    boolean couldIdleCoreEndMisses() {
        return areEventsShortOfTime() && missBytes > 0 && loop.hasIdleCore();
    }

    double idleShare() {
        return (double) (loop.idleNanos() - idleAtStartNanos) / nanos();
    }

    double bytesPerSecond() {
        return bytes * 1e9 / nanos();
    }
}
