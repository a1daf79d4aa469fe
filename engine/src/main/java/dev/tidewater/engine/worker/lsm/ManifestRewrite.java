package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Rewrites a checkpoint's runs and spans as one new run of each family, under another owner's names. It reads the runs
 * from this worker's disk where they are there and from the store otherwise, so any worker can copy any checkpoint.
 */
public final class ManifestRewrite {
    private final LocalSstFiles shelf;
    private final String instance;
    private final Checkpoint source;
    private final Backoff backoff;

    /** Is read by the copy's own thread. */
    private volatile boolean cancelled;

    private boolean holding = true;

    /** @param instance starts the names of the new runs */
    public ManifestRewrite(Loop loop, LocalSstFiles shelf, String instance, Checkpoint source) {
        this.shelf = shelf;
        this.instance = instance;
        this.source = source;
        this.backoff = new Backoff(loop);
        // The range goes on merging, and would otherwise delete the local files that make this copy cheap.
        source.layers().forEach(layer -> shelf.hold(layer.run().name()));
    }

    /** Tries until it has uploaded the runs or is cancelled. */
    public void start(List<LsmMaintenance.Inherited> spans, Consumer<Checkpoint> then) {
        if (cancelled) {
            return;
        }
        shelf.draft(instance, ColumnFamily.ofState(), Tasks.Kind.LONG_MERGE, backoff, () -> !cancelled)
                .onSaved(layers -> {
                    letGo();
                    then.accept(source.withLineage(layers, List.of()));
                })
                .onFailed(() -> start(spans, then))
                .write((name, family) -> write(name, family, spans));
    }

    public Optional<String> problem() {
        return backoff.problem();
    }

    public void cancel() {
        cancelled = true;
        letGo();
    }

    private Optional<SstFile> write(String name, ColumnFamily family, List<LsmMaintenance.Inherited> spans)
            throws IOException {
        String scratch = "spans-of-" + name;
        try {
            List<byte[]> sections =
                    spans.stream().flatMap(LsmMaintenance::withinSlice).toList();
            Optional<SstFile> folded =
                    shelf.files().fold(scratch, family, source.range().slice(), sections);
            List<SstView> layers = Stream.concat(
                            folded.stream().map(run -> new SstView(run, run.slice())),
                            source.layers().stream().filter(layer -> layer.run().family() == family))
                    .toList();
            return layers.isEmpty() ? Optional.empty() : shelf.files().merge(name, layers, true, () -> cancelled);
        } finally {
            shelf.discard(scratch);
        }
    }

    private void letGo() {
        if (holding) {
            holding = false;
            source.layers().forEach(layer -> shelf.release(layer.run().name()));
        }
    }
}
