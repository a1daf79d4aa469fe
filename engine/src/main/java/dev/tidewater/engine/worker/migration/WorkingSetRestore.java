package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.Shard;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.List;

/**
 * Fills the cache from the saved working set, when no earlier owner sends its own in good time. It starts once the few small runs
 * that this takes are on the disk. It is only a help, so it ends at the first failure.
 */
final class WorkingSetRestore {
    /** A scan is worth its time only if the runs that it reads are at most this many times the working set. */
    private static final int MAX_READ_FACTOR = 4;

    private enum Phase {
        WAITING,
        SCANNING,
        ENDED
    }

    private final MigrationContext context;
    private final RangeManifest lineage;
    private final StateBackend backend;
    private final WorkingSetCopy copy;
    private final TakeoverLog log;
    private final Runnable onEnded;
    private Phase phase = Phase.WAITING;

    WorkingSetRestore(
            MigrationContext context,
            RangeManifest lineage,
            StateBackend backend,
            WorkingSetCopy copy,
            TakeoverLog log,
            Runnable onEnded) {
        this.onEnded = onEnded;
        this.log = log;
        this.context = context;
        this.lineage = lineage;
        this.backend = backend;
        this.copy = copy;
    }

    boolean isScanning() {
        return phase == Phase.SCANNING;
    }

    /** Whether it has yet to bring keys, as things stand. */
    boolean isPending() {
        return isScanning() || !awaitedLayers().isEmpty();
    }

    /** Whether it is waiting for a part of this layer's run. */
    boolean awaits(SstView layer) {
        return awaitedLayers().stream().anyMatch(awaited -> awaited.run().equals(layer.run()));
    }

    private List<SstView> awaitedLayers() {
        if (phase != Phase.WAITING || !copy.needsSavedCopy()) {
            return List.of();
        }
        List<SstView> layers = WorkingSetScan.layersOf(lineage.readableLayers());
        long savedBytes = lineage.layers(ColumnFamily.WORKING_SET).stream()
                .mapToLong(SstView::bytes)
                .sum();
        long maxBytes = MAX_READ_FACTOR * savedBytes + context.term().settings().snapshotJournalBytes();
        return layers.stream().mapToLong(SstView::bytes).sum() <= maxBytes ? layers : List.of();
    }

    void startIfReady() {
        List<SstView> layers = awaitedLayers();
        if (!layers.isEmpty()
                && lineage.isReadable()
                && layers.stream().allMatch(context.term().localFiles()::isInPlace)) {
            phase = Phase.SCANNING;
            log.onDownloaded(layers);
            layers.forEach(layer -> context.term().localFiles().hold(layer.run().name()));
            readNext(context.term().localFiles().files().scanWorkingSet(layers), layers);
        }
    }

    void stop() {
        phase = Phase.ENDED;
    }

    private void readNext(WorkingSetScan scan, List<SstView> layers) {
        int bytes = context.term().settings().transferChunkBytes();
        // The uploads of what the ranges have inherited begin just now, and would take all the threads for recovery.
        Tasks.Kind kind = layers.stream().allMatch(context.term().localFiles().files()::isLocal)
                ? Tasks.Kind.LOCAL_WORK
                : Tasks.Kind.RECOVERY;
        context.term().ports().tasks().submit(kind, () -> scan.next(bytes), result -> {
            if (result instanceof Result.Ok<Shard>(Shard shard)
                    && !shard.isEmpty()
                    && isScanning()
                    && context.term().memory().canEvictForMore()) {
                context.term().ports().witness().saw(CoverageMark.WORKING_SET_RESTORED);
                readNext(scan, layers);
                backend.install(shard);
            } else {
                boolean wasScanning = isScanning();
                stop();
                layers.forEach(
                        layer -> context.term().localFiles().release(layer.run().name()));
                if (wasScanning) {
                    log.reached(TakeoverLog.Step.SET_INSTALLED);
                    onEnded.run();
                }
            }
        });
    }
}
