package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.util.Collection;
import java.util.List;

/** Now and then gives the controller checkpoints that need no journal, in case that is lost together with this worker. */
final class FallbackOffers {
    private final Committer committer;
    private final Collection<RangeTask> ranges;
    private final Loop loop;
    private final long intervalNanos;
    private long dueNanos;
    private List<Checkpoint> ready = List.of();

    FallbackOffers(TaskContext taskContext, Collection<RangeTask> ranges) {
        this.committer = taskContext.committer();
        this.ranges = ranges;
        this.loop = taskContext.termContext().ports().loop();
        this.intervalNanos =
                taskContext.termContext().settings().collectionInterval().toNanos();
        this.dueNanos = loop.nanos();
    }

    /** For a heartbeat. Most have none. */
    List<Checkpoint> take() {
        if (loop.nanos() >= dueNanos) {
            prepare();
        }
        List<Checkpoint> taken = ready;
        ready = List.of();
        return taken;
    }

    /** A job that went back to a checkpoint whose outputs were not all published would never publish them. */
    private void prepare() {
        dueNanos = Long.MAX_VALUE;
        List<Checkpoint> stored = ranges.stream()
                .flatMap(range -> range.storedCheckpoint().stream())
                .toList();
        committer.whenSealedIsPublished(() -> {
            ready = stored;
            dueNanos = loop.nanos() + intervalNanos;
        });
    }
}
