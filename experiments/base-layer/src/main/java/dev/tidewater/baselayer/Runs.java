package dev.tidewater.baselayer;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.MergePolicy;
import dev.tidewater.engine.run.Run;
import dev.tidewater.engine.run.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The engine's runs with its default settings, kept as its upkeep keeps them. */
final class Runs implements BaseLayer {
    static final long CACHE_BYTES = Settings.DEFAULTS.cacheBytes() / 4;

    private final Path directory;
    private final SlowStore store;
    private final LocalDisk disk;
    private final RunFiles files;
    private final List<Layer> layers = new ArrayList<>();
    private Slice slice = Slice.ALL;
    private int written;

    Runs(Path directory, SlowStore store) throws IOException {
        this.directory = directory;
        this.store = store;
        this.disk = new LocalDisk(directory);
        this.files = new RunFiles(disk, store, Settings.DEFAULTS.blockBytes(), CACHE_BYTES);
    }

    @Override
    public void snapshot(List<byte[]> sections) throws IOException {
        save(0, files.fold(nextName(), slice, sections).orElseThrow());
        for (var due = dueMerge(); due.isPresent(); due = dueMerge()) {
            merge(due.get().from(), due.get().until());
        }
    }

    private Optional<MergePolicy.Choice> dueMerge() {
        return MergePolicy.choose(layers, files::isLocal);
    }

    private void merge(int from, int until) throws IOException {
        List<Layer> inputs = layers.subList(from, until);
        Run merged = files.merge(nextName(), inputs, until == layers.size(), () -> false)
                .orElseThrow();
        for (Layer input : inputs) {
            files.forget(input.run().name());
            disk.delete(input.run().name());
            store.delete(input.run().name());
        }
        inputs.clear();
        save(from, merged);
    }

    private void save(int place, Run run) throws IOException {
        store.upload(run.name(), directory.resolve(run.name()));
        layers.add(place, new Layer(run, run.slice()));
    }

    private String nextName() {
        return "metering.t1.r" + written++ + ".run";
    }

    @Override
    public byte[] read(PageQuery query) throws IOException {
        return files.read(layers, query).cells();
    }

    @Override
    public void restrict(Slice kept) {
        slice = kept;
        layers.replaceAll(layer -> new Layer(layer.run(), kept));
    }

    @Override
    public void compactFully() throws IOException {
        merge(0, layers.size());
    }

    @Override
    public BaseLayer elsewhere(Path otherDirectory) throws IOException {
        Runs other = new Runs(otherDirectory, store);
        other.layers.addAll(layers);
        return other;
    }

    @Override
    public void openHeads() {}

    @Override
    public void openAll() {}

    @Override
    public void land() throws Exception {
        List<SlowStore.Piece> pieces = new ArrayList<>();
        for (Layer layer : layers) {
            String name = layer.run().name();
            RunFiles.Extent place = RunFiles.rootOf(layer.run());
            byte[] root = store.read(name, place.position(), place.length());
            disk.write(name, place.position(), root, root.length);
            for (RunFiles.Extent extent : RunFiles.extentsOf(layer, root, SlowStore.CHUNK_BYTES)) {
                pieces.add(new SlowStore.Piece(name, name, extent.position(), extent.length()));
            }
        }
        store.download(pieces, disk);
        layers.forEach(files::markLocal);
    }

    @Override
    public void close() {
        disk.close();
    }
}
