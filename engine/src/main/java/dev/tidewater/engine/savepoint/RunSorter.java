package dev.tidewater.engine.savepoint;

import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Store;
import dev.tidewater.engine.run.Family;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.Run;
import dev.tidewater.engine.run.RunFiles;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An external sort that turns cells in any order into runs in the store. It blocks, and is for one thread.
 *
 * <p>Cells are gathered in memory by their bucket, which is usually a partition, spilled to the disk as small runs, and merged.
 * Of two cells with one key and name in a bucket, the later is kept.
 */
public final class RunSorter implements AutoCloseable {
    private static final int FAN_IN = 32;
    private static final int CACHE_BYTES = 4 << 20;
    private static final int MAX_RUNS_PER_FAMILY = 8;

    /** What sorting a group takes besides its bytes. */
    private static final int GROUP_OVERHEAD_BYTES = 128;

    /** One family of one bucket. */
    private static final class Pile {
        final Family family;

        /** Its spilled runs, by how often they have been merged, each level newest first. */
        final List<List<Layer>> levels = new ArrayList<>();

        ByteWriter buffer = new ByteWriter(256);
        long bufferedBytes;

        Pile(Family family) {
            this.family = family;
        }
    }

    private final Disk disk;
    private final Store store;
    private final RunFiles files;
    private final int bufferBytes;
    private final Supplier<String> runNames;
    private final Map<Integer, Map<Family, Pile>> buckets = new TreeMap<>();
    private final Set<String> localFiles = new LinkedHashSet<>();
    private long bufferedBytes;

    /** @param runNames gives names that nobody else uses */
    public RunSorter(Disk disk, Store store, int blockBytes, int bufferBytes, Supplier<String> runNames) {
        this.disk = disk;
        this.store = store;
        this.files = new RunFiles(disk, store, blockBytes, CACHE_BYTES);
        this.bufferBytes = bufferBytes;
        this.runNames = runNames;
    }

    /** Adds some cells of one key, which are in order and all of one family. */
    public void add(int bucket, Family family, byte[] key, byte[] cells, int offset, int length) throws IOException {
        Pile pile = buckets.computeIfAbsent(bucket, _ -> new EnumMap<>(Family.class))
                .computeIfAbsent(family, Pile::new);
        Groups.write(pile.buffer, Keys.hash(key), key, cells, offset, length);
        int bytes = key.length + length + GROUP_OVERHEAD_BYTES;
        pile.bufferedBytes += bytes;
        bufferedBytes += bytes;
        if (bufferedBytes >= bufferBytes) {
            for (Map<Family, Pile> piles : buckets.values()) {
                for (Pile each : piles.values()) {
                    spill(each);
                }
            }
        }
    }

    /** Empties a bucket into a visitor, one family after the other and each in order. The visitor may add to other buckets. */
    public void drain(int bucket, RunFiles.GroupVisitor visitor) throws IOException {
        for (List<Layer> spilled : take(bucket)) {
            Layer whole = merge(spilled);
            files.scan(whole, visitor);
            delete(whole.run().name());
        }
    }

    /**
     * Empties a bucket into the store. No two runs of a family overlap.
     *
     * @param runBytes a family that is larger is cut into up to eight equal slices
     */
    public List<Layer> upload(int bucket, long runBytes) throws IOException {
        List<Layer> uploaded = new ArrayList<>();
        for (List<Layer> spilled : take(bucket)) {
            long bytes = spilled.stream().mapToLong(Layer::bytes).sum();
            int pieces = 1;
            while (pieces < MAX_RUNS_PER_FAMILY && bytes / pieces > runBytes) {
                pieces *= 2;
            }
            int width = Keys.HASH_LIMIT / pieces;
            for (int from = 0; from < Keys.HASH_LIMIT; from += width) {
                Slice slice = new Slice(from, from + width);
                Optional<Run> run = pieces == 1 ? Optional.of(merge(spilled).run()) : mergeWithin(slice, spilled);
                if (run.isPresent()) {
                    uploaded.add(upload(run.get()));
                }
            }
            deleteAll(spilled);
        }
        return uploaded;
    }

    /** Deletes what it has on the disk. */
    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(localFiles)) {
            delete(name);
        }
    }

    private Layer upload(Run run) throws IOException {
        store.upload(run.name(), disk, run.size());
        delete(run.name());
        Layer layer = new Layer(run, run.slice());
        // The checksums of its blocks show whether the disk gave back what was written.
        files.scan(layer, _ -> true);
        return layer;
    }

    /** For each family that has cells, its runs, newest first. */
    private List<List<Layer>> take(int bucket) throws IOException {
        List<List<Layer>> families = new ArrayList<>();
        for (Pile pile : buckets.getOrDefault(bucket, Map.of()).values()) {
            spill(pile);
            if (!pile.levels.isEmpty()) {
                families.add(pile.levels.stream().flatMap(List::stream).toList());
            }
        }
        buckets.remove(bucket);
        return families;
    }

    private void spill(Pile pile) throws IOException {
        if (pile.bufferedBytes == 0) {
            return;
        }
        List<byte[]> groups = List.of(pile.buffer.toArray());
        pile.buffer = new ByteWriter(256);
        bufferedBytes -= pile.bufferedBytes;
        pile.bufferedBytes = 0;
        Optional<Run> run = files.fold(newFile(), pile.family, Slice.ALL, groups);
        if (run.isPresent()) {
            stack(pile, 0, new Layer(run.get(), Slice.ALL));
        }
    }

    private void stack(Pile pile, int level, Layer layer) throws IOException {
        if (pile.levels.size() == level) {
            pile.levels.add(new ArrayList<>());
        }
        List<Layer> peers = pile.levels.get(level);
        peers.addFirst(layer);
        if (peers.size() == FAN_IN) {
            Layer merged = merge(peers);
            peers.clear();
            stack(pile, level + 1, merged);
        }
    }

    /** Replaces runs by one. */
    private Layer merge(List<Layer> newestFirst) throws IOException {
        if (newestFirst.size() == 1) {
            return newestFirst.getFirst();
        }
        Run run = mergeWithin(Slice.ALL, newestFirst).orElseThrow();
        deleteAll(newestFirst);
        return new Layer(run, Slice.ALL);
    }

    private Optional<Run> mergeWithin(Slice slice, List<Layer> newestFirst) throws IOException {
        List<Layer> within =
                newestFirst.stream().map(layer -> new Layer(layer.run(), slice)).toList();
        return files.merge(newFile(), within, false, () -> false);
    }

    private String newFile() {
        String name = runNames.get();
        localFiles.add(name);
        return name;
    }

    private void deleteAll(List<Layer> layers) throws IOException {
        for (Layer layer : layers) {
            delete(layer.run().name());
        }
    }

    private void delete(String name) throws IOException {
        if (localFiles.remove(name)) {
            files.forget(name);
            disk.delete(name);
        }
    }
}
