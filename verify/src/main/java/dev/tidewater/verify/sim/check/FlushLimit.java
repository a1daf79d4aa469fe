package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;

/**
 * Recognises a worker that cannot catch up any faster without breaking its limit on memory. Some seeds allow so few unflushed
 * bytes that a flood takes over a thousand flushes, one after another.
 */
record FlushLimit(Settings settings) {
    /** Writing a run and uploading it are two tasks, and each takes a simulated worker 30 ms at most. */
    private static final long SLOWEST_FLUSH_NANOS = 60 * Timeline.MILLIS;

    /** The ranges of each worker that still has input waiting, and has spent all this time on full flushes. */
    List<RangeStatus> rangesHeldBack(JobStatus before, JobStatus after, long nanos) {
        return after.workers().stream()
                .filter(worker -> worker.ranges().stream().anyMatch(range -> range.lag() > 0))
                .filter(worker -> before.workers().stream()
                        .filter(earlier -> earlier.term().equals(worker.term()))
                        .anyMatch(earlier -> flushedFlatOut(earlier.counters(), worker.counters(), nanos)))
                .flatMap(worker -> worker.ranges().stream())
                .toList();
    }

    private boolean flushedFlatOut(Counters before, Counters after, long nanos) {
        long flushes = after.snapshots() - before.snapshots();
        long allowedBytes = Math.min(settings.cacheBytes(), settings.snapshotJournalBytes());
        return flushes * (settings.commitInterval().toNanos() + SLOWEST_FLUSH_NANOS) >= nanos
                && after.events() - before.events() >= flushes
                && after.journalBytes() - before.journalBytes() >= flushes * allowedBytes;
    }
}
