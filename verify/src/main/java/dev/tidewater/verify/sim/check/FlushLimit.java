package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Recognises a worker that cannot catch up any faster without breaking its limit on memory. Some seeds allow so few unflushed
 * bytes that a flood takes over a thousand flushes, one after another.
 */
record FlushLimit(Settings settings) {
    /** Writing a run and uploading it are two tasks, and each takes a simulated worker 30 ms at most. */
    private static final long SLOWEST_FLUSH_NANOS = 60 * Timeline.MILLIS;

    /** With this many ranges behind, a worker has as many flushes running. */
    private static final int FLUSHES_AT_ONCE = 2;

    /** For the last results to be published, and for a status to show it. */
    private static final long SETTLING_NANOS = 5 * Timeline.SECONDS;

    /**
     * A worker that still has input waiting, and has spent all its time on full flushes.
     *
     * @param nanosNeeded for the rest of that input, at half the pace that it has kept so far
     */
    record HeldBack(List<RangeStatus> ranges, long nanosNeeded) {}

    List<HeldBack> workersHeldBack(JobStatus before, JobStatus after, long nanos) {
        return after.workers().stream()
                .flatMap(worker -> before.workers().stream()
                        .filter(earlier -> earlier.term().equals(worker.term()))
                        .flatMap(earlier -> heldBack(earlier.counters(), worker, nanos).stream()))
                .toList();
    }

    private Optional<HeldBack> heldBack(Counters before, JobStatus.Worker worker, long nanos) {
        long[] lags = worker.ranges().stream()
                .mapToLong(RangeStatus::lag)
                .filter(lag -> lag > 0)
                .toArray();
        long flushingNanos = nanos * Math.min(lags.length, FLUSHES_AT_ONCE);
        if (lags.length == 0 || !flushedFlatOut(before, worker.counters(), flushingNanos)) {
            return Optional.empty();
        }
        long nanosPerEvent = nanos / (worker.counters().events() - before.events());
        long nanosNeeded = 2 * nanosPerEvent * LongStream.of(lags).sum() + SETTLING_NANOS;
        return Optional.of(new HeldBack(worker.ranges(), nanosNeeded));
    }

    private boolean flushedFlatOut(Counters before, Counters after, long nanos) {
        long flushes = after.snapshots() - before.snapshots();
        long allowedBytes = Math.min(settings.cacheBytes(), settings.snapshotJournalBytes());
        return flushes * (settings.commitInterval().toNanos() + SLOWEST_FLUSH_NANOS) >= nanos
                && after.events() - before.events() >= flushes
                && after.journalBytes() - before.journalBytes() >= flushes * allowedBytes;
    }
}
