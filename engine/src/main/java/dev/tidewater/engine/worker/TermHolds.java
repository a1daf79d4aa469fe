package dev.tidewater.engine.worker;

import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.task.RangeTask;
import org.jspecify.annotations.Nullable;

/** What keeps a range from its turn although it is ready itself. Each range's sequencer asks before every turn. */
final class TermHolds {
    private final JobClock clock;
    private final Committer committer;
    private final FlushScheduler snapshots;
    private final SavepointHandler cuts;

    TermHolds(JobClock clock, Committer committer, FlushScheduler snapshots, SavepointHandler cuts) {
        this.clock = clock;
        this.committer = committer;
        this.snapshots = snapshots;
        this.cuts = cuts;
    }

    /** Null if nothing does. */
    @Nullable
    Wait waitOf(RangeTask range) {
        Wait reason = committer.waitOf(range.epoch());
        reason = reason == null ? snapshots.waitOf(range).orElse(null) : reason;
        reason = reason == null ? cuts.waitOf(range).orElse(null) : reason;
        // The brokers of the journal are asked for the time.
        return reason == null && clock.awaitsPoll() ? Wait.COMMIT : reason;
    }
}
