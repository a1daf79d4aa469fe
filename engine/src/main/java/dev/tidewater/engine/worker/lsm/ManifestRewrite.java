package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Turns a checkpoint into one that needs only a savepoint's files. With a pool, its runs are copied as they are, and its spans become
 * new runs above them. Without one, or if the store has damaged a run, everything is merged into one new run of each family. That reads
 * from this worker's disk what is there and the rest from the store, so any worker can copy any checkpoint.
 */
public final class ManifestRewrite {
    private final LocalSstFiles localFiles;
    private final String instance;
    private final Checkpoint source;
    private final Backoff backoff;
    private final Optional<PoolCopies> pool;

    /** Is read by the copy's own thread. */
    private volatile boolean cancelled;

    private boolean holding = true;

    /** @param instance starts the names of the new runs */
    public ManifestRewrite(
            Loop loop, LocalSstFiles localFiles, String instance, Checkpoint source, Optional<PoolCopies> pool) {
        this.pool = pool;
        this.localFiles = localFiles;
        this.instance = instance;
        this.source = source;
        this.backoff = new Backoff(loop);
        // The range goes on merging, and would otherwise delete the local files that make this copy cheap.
        source.layers().forEach(layer -> localFiles.hold(layer.run().name()));
    }

    /** Tries until it has uploaded the runs or is cancelled. */
    public void start(List<LsmMaintenance.Inherited> spans, Consumer<Checkpoint> then) {
        Consumer<List<SstView>> finish = layers -> {
            letGo();
            then.accept(source.withLineage(layers, List.of()));
        };
        Runnable mergeAll = () -> write(Tasks.Kind.LONG_MERGE, (name, family) -> merge(name, family, spans), finish);
        if (pool.isEmpty()) {
            mergeAll.run();
            return;
        }
        write(
                Tasks.Kind.UPKEEP,
                (name, family) -> fold(name, family, spans),
                folded -> copyBeneath(folded, finish, mergeAll));
    }

    private void copyBeneath(List<SstView> folded, Consumer<List<SstView>> then, Runnable otherwise) {
        pool.orElseThrow()
                .copy(
                        source.layers(),
                        backoff,
                        () -> cancelled,
                        pooled -> pooled.map(copies -> PackedLayers.of(Stream.concat(folded.stream(), copies.stream())
                                        .toList()))
                                .ifPresentOrElse(then, otherwise));
    }

    private void write(Tasks.Kind kind, SstDraft.Recipe recipe, Consumer<List<SstView>> then) {
        if (!cancelled) {
            localFiles
                    .draft(instance, ColumnFamily.ofState(), kind, backoff, () -> !cancelled)
                    .onSaved(then)
                    .onFailed(() -> write(kind, recipe, then))
                    .write(recipe);
        }
    }

    public Optional<String> problem() {
        return backoff.problem();
    }

    public void cancel() {
        cancelled = true;
        letGo();
    }

    private Optional<SstFile> fold(String name, ColumnFamily family, List<LsmMaintenance.Inherited> spans)
            throws IOException {
        return localFiles
                .files()
                .fold(
                        name,
                        family,
                        source.range().slice(),
                        spans.stream().flatMap(LsmMaintenance::withinSlice).toList());
    }

    private Optional<SstFile> merge(String name, ColumnFamily family, List<LsmMaintenance.Inherited> spans)
            throws IOException {
        String scratch = "spans-of-" + name;
        try {
            Optional<SstFile> folded = fold(scratch, family, spans);
            List<SstView> layers = Stream.concat(
                            folded.stream().map(run -> new SstView(run, run.slice())),
                            source.layers().stream().filter(layer -> layer.run().family() == family))
                    .toList();
            return layers.isEmpty() ? Optional.empty() : localFiles.files().merge(name, layers, true, () -> cancelled);
        } finally {
            localFiles.discard(scratch);
        }
    }

    private void letGo() {
        if (holding) {
            holding = false;
            source.layers().forEach(layer -> localFiles.release(layer.run().name()));
        }
    }
}
