package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.worker.lsm.LocalSstFiles;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.term.TermContext;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings the runs that nearly all events need, when a range begins with no earlier owner to ask: the values, the saved working set,
 * and the entries above that. It asks the store for all of them at once and is not paced, so it takes about one round trip, where a
 * single miss takes two for each run.
 *
 * <p>It is only a help. The {@link SstCopy} starts when it has ended, and brings whatever is still missing.
 */
final class FirstDownload {
    /** What all the ranges of one term are downloading. Events wait for all of it, so more would be slower than their misses. */
    static final class Budget {
        private static final int LEAST_SNAPSHOTS = 8;

        private final long limitBytes;
        private long takenBytes;

        Budget(Settings settings) {
            limitBytes = Math.max(settings.cacheBytes(), LEAST_SNAPSHOTS * settings.snapshotJournalBytes());
        }
    }

    /** By default 4 MiB, which one connection brings in about the time that the store takes to answer. */
    private static final int CHUNKS_PER_PIECE = 16;

    private final TermContext term;
    private final Budget budget;
    private final RangeManifest lineage;
    private final LocalSstFiles localFiles;
    private final Runnable onEnded;
    private final int pieceBytes;
    private int layersLeft;
    private volatile boolean stopped;

    FirstDownload(MigrationContext context, RangeManifest lineage, Runnable onEnded) {
        this.term = context.term();
        this.budget = context.firstDownloads();
        this.lineage = lineage;
        this.localFiles = term.localFiles();
        this.onEnded = onEnded;
        this.pieceBytes = Math.clamp((long) CHUNKS_PER_PIECE * term.settings().transferChunkBytes(), 1, 1 << 30);
    }

    /** A fixed rate is meant to be kept to. */
    void start() {
        List<SstView> layers = choose().stream()
                .filter(layer -> isWanted(layer) && isNewToTheDisk(layer))
                .toList();
        if (term.settings().transferBytesPerSecond() == 0
                && budget.takenBytes + SstViews.bytes(layers) <= budget.limitBytes) {
            layersLeft = layers.size();
            layers.forEach(layer -> new LayerDownload(layer).start());
        }
    }

    boolean isRunning() {
        return layersLeft > 0 && !stopped;
    }

    void stop() {
        stopped = true;
    }

    /** With no saved set nobody knows which entries are in use, so it takes all if they are few, and leaves room for other ranges' sets. */
    private List<SstView> choose() {
        List<SstView> withSet = WorkingSetScan.layersOf(lineage.layers());
        if (!withSet.isEmpty()) {
            return withSet;
        }
        long mostBytes = Math.min(term.settings().sstFileBytes(), budget.limitBytes / 2 - budget.takenBytes);
        return SstViews.bytes(lineage.layers()) <= mostBytes ? lineage.layers() : lineage.layers(ColumnFamily.VALUES);
    }

    private boolean isWanted(SstView layer) {
        return lineage.layers().contains(layer) && !localFiles.cache().isLeftOut(layer);
    }

    /** What the disk has of a run may be its last good copy, and must not be written over unseen. */
    private boolean isNewToTheDisk(SstView layer) {
        String name = layer.run().name();
        return !localFiles.mayHave(name) && !localFiles.isBeingDeleted(name);
    }

    private final class LayerDownload {
        private final SstView layer;
        private final String name;
        private int inFlight;
        private boolean failed;

        LayerDownload(SstView layer) {
            this.layer = layer;
            this.name = layer.run().name();
        }

        /** Only the root says where a part of a run lies, which is worth a round trip if it saves much. */
        void start() {
            term.ports().witness().saw(CoverageMark.RUN_COPIED_FROM_STORE);
            budget.takenBytes += layer.bytes();
            localFiles.hold(name);
            if (layer.run().size() - layer.bytes() <= pieceBytes / 2) {
                download(SstFiles.cut(0, layer.run().size(), pieceBytes));
            } else {
                submit(SstFiles.rootOf(layer.run()), this::readRoot, this::download);
            }
        }

        private List<Extent> readRoot() throws IOException {
            Extent root = SstFiles.rootOf(layer.run());
            byte[] bytes = term.ports().store().read(name, root.position(), root.length());
            List<Extent> pieces = SstFiles.extentsOf(layer, bytes, pieceBytes);
            localFiles.write(name, root.position(), bytes);
            return pieces;
        }

        private void download(List<Extent> pieces) {
            for (Extent piece : pieces) {
                Tasks.Task<Result.Done> task = () -> {
                    localFiles.download(name, piece);
                    return Result.Done.DONE;
                };
                submit(piece, task, _ -> {});
            }
        }

        private <T> void submit(Extent piece, Tasks.Task<T> task, Consumer<T> then) {
            inFlight++;
            term.counters().twinReads++;
            Tasks.Task<T> unlessStopped = () -> {
                if (stopped) {
                    throw new IOException("the download of " + name + " was given up");
                }
                return task.run();
            };
            term.ports().tasks().submit(Tasks.Kind.REMOTE_READ, unlessStopped, result -> {
                if (result instanceof Result.Ok<T>(T value)) {
                    term.counters().movedBytes += piece.length();
                    then.accept(value);
                } else {
                    failed = true;
                }
                if (--inFlight == 0) {
                    end();
                }
            });
        }

        private void end() {
            if (!failed && isWanted(layer)) {
                localFiles.files().markLocal(layer);
                localFiles.downloads().onDownloaded(layer);
            }
            localFiles.release(name);
            budget.takenBytes -= layer.bytes();
            if (!stopped && (--layersLeft == 0 || failed)) {
                // A store that fails is left to the copy, which backs off and reports it.
                stopped = true;
                onEnded.run();
            }
        }
    }
}
