package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.lsm.StoredFiles;
import dev.tidewater.engine.worker.migration.MigrationSource;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.Collection;
import java.util.List;

/**
 * Tells when a worker that has been asked to stop has handed over all that only it has: its ranges, their recent changes and their working
 * sets. What is left are files, which take minutes to send, and which the new owners can read from the store as well. But it stays while it
 * has time and their events still fetch from it. See journal/decisions/a-drain-that-stays.md.
 */
final class EarlyExit {
    private final TermContext context;
    private final Collection<RangeTask> ranges;
    private final Committer committer;
    private final MigrationSource source;
    private final StoreGuard guard;
    private long nextCheckNanos = Long.MIN_VALUE;

    EarlyExit(
            TermContext context,
            Collection<RangeTask> ranges,
            Committer committer,
            MigrationSource source,
            StoreGuard guard) {
        this.context = context;
        this.ranges = ranges;
        this.committer = committer;
        this.source = source;
        this.guard = guard;
    }

    /** Runs the action only if the store answers now, and has every file. */
    void ifPossible(boolean hasTimeLeft, Runnable exit) {
        Loop loop = context.ports().loop();
        if (loop.nanos() < nextCheckNanos || (hasTimeLeft && source.isEndingMisses()) || !hasOnlyFilesLeft()) {
            return;
        }
        nextCheckNanos = Long.MAX_VALUE;
        List<SstFile> files = ranges.stream()
                .flatMap(range -> range.frozenCopy().orElseThrow().lineage().layers().stream())
                .map(SstView::run)
                .distinct()
                .toList();
        StoredFiles.among(files, context.ports(), stored -> {
            nextCheckNanos = loop.nanos() + context.settings().failureTimeout().toNanos();
            if (stored.equals(files) && hasOnlyFilesLeft()) {
                exit.run();
            }
        });
    }

    private boolean hasOnlyFilesLeft() {
        return !ranges.isEmpty()
                && ranges.stream()
                        .allMatch(range -> range.frozenCopy().isPresent()
                                && range.unloggedClosing().isEmpty())
                && !committer.outputs().owesSuccessors()
                && !source.isSendingFromMemory()
                && !guard.check().wrong();
    }
}
