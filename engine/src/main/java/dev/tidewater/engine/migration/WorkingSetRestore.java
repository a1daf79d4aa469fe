package dev.tidewater.engine.migration;

import dev.tidewater.engine.cell.PackedKey;
import dev.tidewater.engine.lineage.Lineage;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.run.Family;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.WorkingSetScan;
import dev.tidewater.engine.state.RangeCache;
import java.util.List;

/**
 * Fills the cache from the saved working set, when no earlier owner is there to send its own. It starts once the few small runs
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

    private final Facilities facilities;
    private final Lineage lineage;
    private final RangeCache cache;
    private final WorkingSetCopy copy;
    private Phase phase = Phase.WAITING;

    WorkingSetRestore(Facilities facilities, Lineage lineage, RangeCache cache, WorkingSetCopy copy) {
        this.facilities = facilities;
        this.lineage = lineage;
        this.cache = cache;
        this.copy = copy;
    }

    boolean isScanning() {
        return phase == Phase.SCANNING;
    }

    /** Whether it is waiting for a part of this layer's run. */
    boolean awaits(Layer layer) {
        return awaitedLayers().stream().anyMatch(awaited -> awaited.run().equals(layer.run()));
    }

    private List<Layer> awaitedLayers() {
        if (phase != Phase.WAITING || !copy.hasFailed()) {
            return List.of();
        }
        List<Layer> layers = WorkingSetScan.layersOf(lineage.readableLayers());
        long savedBytes = lineage.layers(Family.WORKING_SET).stream()
                .mapToLong(Layer::bytes)
                .sum();
        long maxBytes = MAX_READ_FACTOR * savedBytes + facilities.settings().snapshotJournalBytes();
        return layers.stream().mapToLong(Layer::bytes).sum() <= maxBytes ? layers : List.of();
    }

    void startIfReady() {
        List<Layer> layers = awaitedLayers();
        if (!layers.isEmpty()
                && lineage.isReadable()
                && layers.stream().allMatch(facilities.shelf().files()::isLocal)) {
            phase = Phase.SCANNING;
            layers.forEach(layer -> facilities.shelf().hold(layer.run().name()));
            readNext(facilities.shelf().files().scanWorkingSet(layers), layers);
        }
    }

    void stop() {
        phase = Phase.ENDED;
    }

    private void readNext(WorkingSetScan scan, List<Layer> layers) {
        int bytes = facilities.settings().transferChunkBytes();
        facilities.ports().tasks().submit(Tasks.Kind.RECOVERY, () -> scan.next(bytes), result -> {
            if (result instanceof Result.Ok<List<PackedKey>>(List<PackedKey> keys)
                    && !keys.isEmpty()
                    && isScanning()
                    && facilities.memory().canEvictForMore()) {
                facilities.ports().witness().saw(Rare.WORKING_SET_RESTORED);
                readNext(scan, layers);
                keys.forEach(cache::inherit);
            } else {
                stop();
                layers.forEach(layer -> facilities.shelf().release(layer.run().name()));
            }
        });
    }
}
