package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.ProposedWatermark;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.call.VersionLoads;
import dev.tidewater.engine.worker.order.RangePosition;
import dev.tidewater.engine.worker.order.StartedCalls;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** How far one range has come in event time, as later stages and readers may be told. */
public final class RangeMarks {
    private final Stage<?, ?> stage;
    private final int partition;
    private final VersionLoads versionLoads;
    private final RangePosition position;
    private final RangeCheckpoints checkpoints;
    private final RangeKeys keys;
    private final StartedCalls calls;
    private final @Nullable RangeTimers timers;

    /** No mark of this or an earlier epoch has been higher, except for keys that are ahead of the rest of a joined range. */
    private long markedThrough;

    RangeMarks(
            Stages stages,
            RangePosition position,
            RangeCheckpoints checkpoints,
            RangeKeys keys,
            StartedCalls calls,
            @Nullable RangeTimers timers) {
        this.partition = checkpoints.sealed().range().partition();
        this.stage = stages.of(partition).stage();
        this.versionLoads = stages.versionLoads();
        this.position = position;
        this.checkpoints = checkpoints;
        this.keys = keys;
        this.calls = calls;
        this.timers = timers;
        this.markedThrough = checkpoints.sealed().watermark();
    }

    /** Nothing that it emits from now on will have a timestamp at or before this, unless the job asks for it. */
    public long firedThrough() {
        long watermark = position.isStopped() ? position.watermark() : calls.watermark();
        return ProposedWatermark.orNone(timers == null ? watermark : timers.firedThrough(watermark));
    }

    /** As {@link #firedThrough}, for a mark that may be sent. */
    public long nextMark() {
        long mark = firedThrough();
        markedThrough = Math.max(markedThrough, mark);
        return mark;
    }

    /** Whether no timer that its watermark has passed is left, apart from those with which a join keeps its marks behind its events. */
    public boolean hasFiredAll() {
        return timers == null
                || timers.followsTable()
                || firedThrough() >= ProposedWatermark.orNone(position.watermark());
    }

    /** Marks of earlier stages that are lower than this would make no difference to its timers or its reads. */
    public long awaitedMark() {
        long awaited = timers == null || !stage.isInternal() ? Long.MAX_VALUE : timers.awaitedWatermark();
        // Whatever can expire has a timer, but that may be due long after a read must stop showing it.
        return awaited != Long.MAX_VALUE && StoredExpiry.isInEventTime(stage) ? WatermarkRule.NONE : awaited;
    }

    /** Whether it may still emit rows of any time, whatever {@link #firedThrough} says. */
    public boolean isLoadingVersions() {
        return position.offset() < versionLoads.endOf(partition);
    }

    /**
     * The watermark at the offset that {@link RangeCheckpoints#answer} names. A crash can take it back unless {@code countedOnly},
     * so whatever has gone by it must then wait for the next commit.
     */
    public long watermarkOf(int hash, boolean countedOnly) {
        return countedOnly
                ? watermarksAt(checkpoints.counted(), checkpoints.countedWatermark())
                        .applyAsLong(hash)
                : Math.max(position.watermark(), sealedWatermarks().applyAsLong(hash));
    }

    /** By hash, at the last commit sealed. The function is thread-safe, since what it is made of never changes. */
    public IntToLongFunction sealedWatermarks() {
        return watermarksAt(checkpoints.sealed(), checkpoints.sealedWatermark());
    }

    private IntToLongFunction watermarksAt(Checkpoint commit, long seen) {
        return commit.added().isEmpty() ? commit::watermarkOf : hash -> Math.max(seen, keys.leastWatermarkOf(hash));
    }

    public Holding holding() {
        return timers == null ? Holding.NONE : timers.holding();
    }

    /** The highest mark that a later stage may have had for a key. */
    long markedThrough(int hash) {
        return Math.max(markedThrough, keys.leastWatermarkOf(hash));
    }
}
