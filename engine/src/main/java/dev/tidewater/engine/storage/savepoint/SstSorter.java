package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.DraftDisk;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An external sort that turns cells in any order into runs in the store. It blocks, and is for one thread.
 *
 * <p>Cells are gathered in memory by their bucket, which is usually a partition, spilled to the disk as small runs, and merged.
 * Of two cells with one key and name in a bucket, the later is kept.
 */
public final class SstSorter implements AutoCloseable {
    private static final int FAN_IN = 32;
    private static final int CACHE_BYTES = 4 << 20;
    private static final int MAX_RUNS_PER_FAMILY = 8;

    /** What sorting a group takes besides its bytes. */
    private static final int GROUP_OVERHEAD_BYTES = 128;

    /** Sends one finished file to the store, and deletes it from the disk. Any thread may run it. */
    public interface Upload {
        void run() throws IOException;
    }

    /** Runs an upload, at once or in the background. */
    public interface Uploader {
        void begin(Upload upload) throws IOException;
    }

    /** One family of one bucket. */
    private static final class Pile {
        final ColumnFamily family;

        /** Its spilled runs, by how often they have been merged, each level newest first. */
        final List<List<SstView>> levels = new ArrayList<>();

        ByteWriter buffer = new ByteWriter(256);
        long bufferedBytes;

        Pile(ColumnFamily family) {
            this.family = family;
        }
    }

    private final DraftDisk disk;
    private final ObjectStore store;
    private final SstFiles files;
    private final int bufferBytes;
    private final Slice bounds;
    private final Supplier<String> runNames;
    private final Map<Integer, Map<ColumnFamily, Pile>> buckets = new TreeMap<>();
    private final Map<String, DraftDisk.Checked> localFiles = new LinkedHashMap<>();
    private long bufferedBytes;

    /** @param runNames gives names that nobody else uses */
    public SstSorter(Disk disk, ObjectStore store, int blockBytes, int bufferBytes, Supplier<String> runNames) {
        this(disk, store, blockBytes, bufferBytes, Slice.ALL, runNames);
    }

    /** The same for keys whose hashes are all within bounds, which its runs then say. */
    public SstSorter(
            Disk disk, ObjectStore store, int blockBytes, int bufferBytes, Slice bounds, Supplier<String> runNames) {
        this.bounds = bounds;
        this.disk = new DraftDisk(disk, _ -> {});
        this.store = store;
        this.files = new SstFiles(this.disk, store, blockBytes, CACHE_BYTES);
        this.bufferBytes = bufferBytes;
        this.runNames = runNames;
    }

    /** See {@link SstFiles#allowDenseBlocks}. */
    public void allowDenseBlocks() {
        files.allowDenseBlocks();
    }

    /** Adds some cells of one key, which are in order and all of one family. */
    public void add(int bucket, ColumnFamily family, byte[] key, byte[] cells, int offset, int length)
            throws IOException {
        Pile pile = buckets.computeIfAbsent(bucket, _ -> new EnumMap<>(ColumnFamily.class))
                .computeIfAbsent(family, Pile::new);
        Groups.write(pile.buffer, Keys.hash(key), key, cells, offset, length);
        int bytes = key.length + length + GROUP_OVERHEAD_BYTES;
        pile.bufferedBytes += bytes;
        bufferedBytes += bytes;
        if (bufferedBytes >= bufferBytes) {
            for (Map<ColumnFamily, Pile> piles : buckets.values()) {
                for (Pile each : piles.values()) {
                    spill(each);
                }
            }
        }
    }

    /** Empties a bucket into a visitor, one family after the other and each in order. The visitor may add to other buckets. */
    public void drain(int bucket, SstFiles.GroupVisitor visitor) throws IOException {
        for (List<SstView> spilled : take(bucket)) {
            SstView whole = merge(spilled);
            files.scan(whole, visitor);
            delete(whole.run().name());
        }
    }

    /** Empties a bucket into the store, as one run for each family. */
    public List<SstView> upload(int bucket) throws IOException {
        return upload(bucket, Long.MAX_VALUE, Upload::run);
    }

    /**
     * Empties a bucket into runs, which are in the store once their uploads have ended. No two runs of a family overlap.
     *
     * @param runBytes a family that is larger is cut into up to eight equal slices
     */
    public List<SstView> upload(int bucket, long runBytes, Uploader uploader) throws IOException {
        List<SstView> uploaded = new ArrayList<>();
        for (List<SstView> spilled : take(bucket)) {
            long bytes = spilled.stream().mapToLong(SstView::bytes).sum();
            int pieces = 1;
            while (pieces < MAX_RUNS_PER_FAMILY && bytes / pieces > runBytes) {
                pieces *= 2;
            }
            int width = Keys.HASH_LIMIT / pieces;
            // If all buckets began with their first slice, they would all be at the same few servers of a spread store.
            int first = new SplittableRandom(bucket).nextInt(pieces);
            Map<Integer, SstView> byPiece = new TreeMap<>();
            for (int step = 0; step < pieces; step++) {
                int piece = (first + step) % pieces;
                Slice slice = new Slice(piece * width, (piece + 1) * width);
                Optional<SstFile> run = pieces == 1
                        ? Optional.of(merge(spilled).run())
                        : mergeWithin(slice, spilled, newFile(bucket * pieces + piece));
                if (run.isPresent()) {
                    uploader.begin(handOver(run.get()));
                    byPiece.put(piece, SstView.of(run.get()));
                }
            }
            uploaded.addAll(byPiece.values());
            deleteAll(spilled);
        }
        return uploaded;
    }

    /** Deletes what it has on the disk. */
    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(localFiles.keySet())) {
            delete(name);
        }
    }

    private Upload handOver(SstFile run) {
        Disk file = Objects.requireNonNull(localFiles.get(run.name()));
        forget(run.name());
        return () -> {
            try {
                store.upload(run.name(), file, run.size());
            } finally {
                disk.delete(run.name());
            }
        };
    }

    /** For each family that has cells, its runs, newest first. */
    private List<List<SstView>> take(int bucket) throws IOException {
        List<List<SstView>> families = new ArrayList<>();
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
        Optional<SstFile> run = files.fold(newFile(), pile.family, bounds, groups);
        if (run.isPresent()) {
            stack(pile, 0, SstView.of(run.get()));
        }
    }

    private void stack(Pile pile, int level, SstView layer) throws IOException {
        if (pile.levels.size() == level) {
            pile.levels.add(new ArrayList<>());
        }
        List<SstView> peers = pile.levels.get(level);
        peers.addFirst(layer);
        if (peers.size() == FAN_IN) {
            SstView merged = merge(peers);
            peers.clear();
            stack(pile, level + 1, merged);
        }
    }

    /** Replaces runs by one. */
    private SstView merge(List<SstView> newestFirst) throws IOException {
        if (newestFirst.size() == 1) {
            return newestFirst.getFirst();
        }
        SstFile run = mergeWithin(bounds, newestFirst, newFile()).orElseThrow();
        deleteAll(newestFirst);
        return SstView.of(run);
    }

    private Optional<SstFile> mergeWithin(Slice slice, List<SstView> newestFirst, String name) throws IOException {
        List<SstView> within = newestFirst.stream()
                .map(layer -> new SstView(layer.run(), slice))
                .toList();
        return files.merge(name, within, false, () -> false);
    }

    private String newFile() {
        String name = runNames.get();
        localFiles.put(name, disk.track(name));
        return name;
    }

    private String newFile(int turn) {
        String name = newFile();
        while (!store.placesInTurn(name, turn)) {
            forget(name);
            name = newFile();
        }
        return name;
    }

    private void deleteAll(List<SstView> layers) throws IOException {
        for (SstView layer : layers) {
            delete(layer.run().name());
        }
    }

    private void delete(String name) throws IOException {
        if (localFiles.containsKey(name)) {
            forget(name);
            disk.delete(name);
        }
    }

    private void forget(String name) {
        localFiles.remove(name);
        disk.untrack(name);
        files.forget(name);
    }
}
