package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Writes runs to a worker's disk, and reads them from there or from the store. A local copy that fails a read is
 * forgotten, and the store serves that read and all later ones.
 *
 * <p>Thread-safe. The instance methods that throw {@link IOException} block and belong in tasks; the rest do not block.
 */
public final class SstFiles {
    /** A stretch of a file. */
    public record Extent(long position, int length) {}

    /** A copy that has the root, and a layer's pieces up to this position, serves these keys. */
    public record Milestone(long position, Slice served) {}

    /** A layer's pieces in order, and the milestones before their end. */
    public record CopyPlan(List<Extent> pieces, List<Milestone> milestones) {
        public static final CopyPlan NONE = new CopyPlan(List.of(), List.of());
    }

    /** Is shown one group after another, and returns whether to go on. It must not keep a group's array. */
    public interface GroupVisitor {
        boolean visit(Groups group) throws IOException;
    }

    private interface Content {
        void writeTo(SstWriter out) throws IOException;
    }

    /** A long answer is cut here, so that the loop can take most of its pages as they are. */
    private static final int SCAN_PAGE_BYTES = 4096;

    private static final int MILESTONES = 32;

    private final Disk disk;
    private final int blockBytes;
    private final Copies copies;
    private final BlockCache cache;
    private final BlockCache entryFilters;
    private final BlockCache prefixFilters;
    private volatile boolean filtersEntries = true;
    private volatile boolean writesDenseBlocks;

    /** The cache holds roots, indexes, and data blocks that came from the store. Filters of entries may take as much again, and lend it what they leave. Filters of prefixes may take a quarter. */
    public SstFiles(Disk disk, ObjectStore store, int blockBytes, long cacheBytes) {
        this.disk = disk;
        this.blockBytes = blockBytes;
        this.copies = new Copies(disk, store);
        this.entryFilters = new BlockCache(cacheBytes);
        this.prefixFilters = new BlockCache(cacheBytes / 4);
        this.cache = new BlockCache(cacheBytes, entryFilters::freeBytes);
    }

    /** Says whether the runs that it begins from now on have {@linkplain EntryFilter filters of entries}. Those of older builds do not. */
    void filterEntries(boolean filters) {
        filtersEntries = filters;
    }

    /** Lets the runs that it begins from now on have {@linkplain DenseBlock dense blocks}, which builds below feature level 4 cannot read. */
    public void allowDenseBlocks() {
        writesDenseBlocks = true;
    }

    /** Whether memory alone shows that no layer has a map entry. */
    public boolean isSurelyAbsent(List<SstView> layers, byte[] key, byte[] name) {
        return new AbsenceCheck(cache, entryFilters).isAbsent(layers, key, name);
    }

    /**
     * Writes the newest cell or deletion of each of a family's names as a local run.
     *
     * @param slice other keys are dropped
     * @param sections groups in any order of keys, where a key may recur; later sections and groups are newer
     * @return empty, with no file written, if no cell is left
     */
    public Optional<SstFile> fold(String name, ColumnFamily family, Slice slice, List<byte[]> sections)
            throws IOException {
        return write(
                name, family, slice, SstWriter.Filter.of(false), out -> new SstFlush(sections, slice).writeTo(out));
    }

    /** As {@link #fold}, for both families of the state in one pass. It returns the runs that have cells. */
    public List<SstFile> foldState(String valuesName, String entriesName, Slice slice, List<byte[]> sections)
            throws IOException {
        List<SstFile> runs = new ArrayList<>(2);
        SstWriter.Filter filter = SstWriter.Filter.of(false);
        Content both = entries -> write(
                        valuesName,
                        ColumnFamily.VALUES,
                        slice,
                        filter,
                        values -> new SstFlush(sections, slice).writeTo(values, entries))
                .ifPresent(runs::add);
        write(entriesName, ColumnFamily.ENTRIES, slice, filter, both).ifPresent(runs::add);
        return runs;
    }

    /**
     * Streams layers of one family into one local run, whose slice is the narrowest that covers theirs.
     *
     * @param dropDeletions right only if no older layer holds any of these keys
     * @param cancelled asked for each block; once it is true, the merge deletes its file and fails
     * @return empty, with no file written, if no cell is left
     */
    public Optional<SstFile> merge(
            String name, List<SstView> newestFirst, boolean dropDeletions, BooleanSupplier cancelled)
            throws IOException {
        return merge(name, newestFirst, SstWriter.Filter.of(dropDeletions), cancelled);
    }

    Optional<SstFile> merge(String name, List<SstView> newestFirst, SstWriter.Filter filter, BooleanSupplier cancelled)
            throws IOException {
        ColumnFamily family = newestFirst.getFirst().run().family();
        if (newestFirst.stream().anyMatch(layer -> layer.run().family() != family)) {
            throw new IllegalArgumentException("runs of two families cannot be merged: " + newestFirst);
        }
        Slice slice =
                newestFirst.stream().map(SstView::slice).reduce(Slice::hull).orElse(Slice.ALL);
        return write(name, family, slice, filter, out -> SstScan.merge(readersOf(newestFirst, false), out, cancelled));
    }

    /**
     * Answers a query from the layers whose slice holds the key. A query for one name stops at the newest layer that has
     * that cell or its deletion. The page always ends after the query's start.
     */
    public Page read(List<SstView> newestFirst, PageQuery query) throws IOException {
        return readFrom(readersOf(layersOf(query, newestFirst), false), query, Integer.MAX_VALUE)
                .getFirst();
    }

    /**
     * Answers a query for a range's cache: with a row of pages from its start, and perhaps other pages of the key. While some
     * layers are only in the store, the saved working set is tried first.
     *
     * @param nearby whether to give no pages rather than read a block that is neither on the disk nor in the cache
     */
    public List<Page> load(List<SstView> newestFirst, PageQuery query, boolean nearby) throws IOException {
        return loadFrom(readersOf(layersOf(query, newestFirst), nearby), query, Optional.empty());
    }

    /** As {@link #load}, from anywhere. It asks the store for all layers at once, so the wait does not grow with their number. */
    public List<Page> loadSideBySide(List<SstView> newestFirst, PageQuery query, Tasks tasks) throws IOException {
        return loadFrom(readersOf(layersOf(query, newestFirst), false), query, Optional.of(tasks));
    }

    /** As {@link #load}, but it gives no pages unless the answer is short and the page cache has its blocks. The loop may call it. */
    public List<Page> loadAtOnce(List<SstView> newestFirst, PageQuery query) {
        SstReader.Allowance allowance = new SstReader.Allowance();
        List<SstReader> readers = new ArrayList<>();
        for (SstView layer : layersOf(query, newestFirst)) {
            readers.add(new SstReader(layer, copies, cache, entryFilters, prefixFilters, true, allowance));
        }
        try {
            return readFrom(readers, query, SCAN_PAGE_BYTES);
        } catch (SstReader.NotCached | IOException e) {
            return List.of();
        }
    }

    /** Loads that one thread makes in a row. Those of neighbouring keys share their reads. */
    public final class LoadBatch {
        private final IdentityHashMap<SstView, SstReader> readers = new IdentityHashMap<>();

        /** Has the disk start on a load that is to come, so that one thread can keep many reads in flight. */
        public void announce(List<SstView> newestFirst, PageQuery query) {
            try {
                if (!query.backward()) {
                    Lookup.of(query).announce(readersFor(newestFirst, query));
                }
            } catch (IOException | MalformedException | SstReader.NotCached _) {
                // The load meets the failure again, and reports it.
            }
        }

        /** As {@link SstFiles#load}, from what is nearby. */
        public List<Page> load(List<SstView> newestFirst, PageQuery query) throws IOException {
            return loadFrom(readersFor(newestFirst, query), query, Optional.empty());
        }

        private List<SstReader> readersFor(List<SstView> newestFirst, PageQuery query) {
            List<SstReader> used = new ArrayList<>();
            for (SstView layer : layersOf(query, newestFirst)) {
                SstReader reader = readers.get(layer);
                if (reader == null) {
                    reader = readerOf(layer, true);
                    readers.put(layer, reader);
                }
                used.add(reader);
            }
            return used;
        }
    }

    public LoadBatch newBatch() {
        return new LoadBatch();
    }

    private List<Page> loadFrom(List<SstReader> readers, PageQuery query, Optional<Tasks> sideBySide)
            throws IOException {
        try {
            List<Page> pages = new ArrayList<>();
            if (!areLocal(readers)) {
                pages.addAll(savedPages(readers, query.key()));
            }
            Optional<Page> saved = pages.stream()
                    .filter(page -> query.isAnsweredBy(page.from(), page.until()))
                    .findFirst();
            saved.ifPresent(pages::remove);
            if (saved.isEmpty() && sideBySide.isPresent()) {
                LayerPrefetch.run(readers, query, sideBySide.get());
            }
            pages.addAll(0, saved.isPresent() ? List.of(saved.get()) : readFrom(readers, query, SCAN_PAGE_BYTES));
            return pages;
        } catch (SstReader.NotCached e) {
            return List.of();
        }
    }

    private boolean areLocal(List<SstReader> readers) {
        for (SstReader reader : readers) {
            if (!copies.isLocal(reader.layer())) {
                return false;
            }
        }
        return true;
    }

    /** The other layers have all that a working set has, so one that cannot be read holds nothing up. */
    private static List<Page> savedPages(List<SstReader> readers, byte[] key) {
        try {
            return WorkingSetFile.read(readers, key);
        } catch (IOException | MalformedException e) {
            return List.of();
        }
    }

    /** Takes the working sets out of the list. */
    private static List<Page> readFrom(List<SstReader> readers, PageQuery query, int pageBytes) throws IOException {
        readers.removeIf(reader -> reader.layer().run().family() == ColumnFamily.WORKING_SET);
        try {
            return LayeredRead.read(readers, query, pageBytes);
        } catch (MalformedException e) {
            List<String> names =
                    readers.stream().map(it -> it.layer().run().name()).toList();
            throw new IOException("one of the runs " + names + " was written malformed: " + e.getMessage(), e);
        }
    }

    /** For layers of one family. */
    public DeadBytes deadBytesOf(List<SstView> newestFirst) throws IOException {
        return DeadBytes.sample(readersOf(newestFirst, false));
    }

    /** Reads nothing yet. */
    public WorkingSetScan scanWorkingSet(List<SstView> newestFirst) {
        return new WorkingSetScan(readersOf(WorkingSetScan.layersOf(newestFirst), false));
    }

    /** Goes through one layer in order. A big key has several groups. */
    public void scan(SstView layer, GroupVisitor visitor) throws IOException {
        try {
            SstScan.visit(readersOf(List.of(layer), false).getFirst(), visitor);
        } catch (MalformedException e) {
            throw Copies.noGoodCopy(layer.run(), e);
        }
    }

    public static Extent rootOf(SstFile run) {
        return new Extent(run.size() - run.rootSize(), run.rootSize());
    }

    /**
     * The pieces that a sparse local copy needs, besides the root, to serve a layer. They are cut at multiples of the
     * chunk size, so each piece of a narrower slice lies within one piece of a wider.
     *
     * @throws IOException if these bytes are not the run's root
     */
    public static List<Extent> extentsOf(SstView layer, byte[] root, int chunkBytes) throws IOException {
        return planCopy(layer, root, chunkBytes).pieces();
    }

    /** As {@link #extentsOf}, with the milestones. */
    public static CopyPlan planCopy(SstView layer, byte[] root, int chunkBytes) throws IOException {
        BlockIndex segments;
        try {
            segments = Root.decode(layer.run(), root).segments();
        } catch (MalformedException e) {
            throw new IOException("a copy of the root of run " + layer.run().name() + " is bad: " + e.getMessage(), e);
        }
        Slice slice = layer.slice();
        Parts needed = segments.partsOf(slice);
        List<Milestone> milestones = new ArrayList<>();
        for (int step = 1; step < MILESTONES && slice.width() >= MILESTONES; step++) {
            Slice served = new Slice(slice.from(), slice.from() + slice.width() / MILESTONES * step);
            milestones.add(
                    new Milestone(segments.position(segments.partsOf(served).until()), served));
        }
        return new CopyPlan(
                cut(segments.position(needed.from()), segments.position(needed.until()), chunkBytes), milestones);
    }

    /** At multiples of the chunk size. */
    public static List<Extent> cut(long start, long end, int chunkBytes) {
        List<Extent> pieces = new ArrayList<>();
        long position = start;
        while (position < end) {
            int length = (int) Math.min(chunkBytes - position % chunkBytes, end - position);
            pieces.add(new Extent(position, length));
            position += length;
        }
        return pieces;
    }

    /** Says that the disk holds the run's root and this layer's extents. */
    public void markLocal(SstView layer) {
        copies.markLocal(layer.run().name(), layer.slice());
    }

    /** Whether the slices that are marked for this run together cover the layer. */
    public boolean isLocal(SstView layer) {
        return copies.isLocal(layer);
    }

    /** Says that an earlier term left a file of this name. Reads try it before the store, though any part may be missing. */
    public void markUnchecked(String name) {
        copies.markUnchecked(name);
    }

    public boolean isUnchecked(String name) {
        return copies.isUnchecked(name);
    }

    /** Whether the disk has all that these layers hold of the keys with one hash, if its unchecked files are whole. */
    public boolean mayHaveLocally(List<SstView> newestFirst, int hash) {
        // The oldest are the last to be copied.
        for (SstView layer : newestFirst.reversed()) {
            if (layer.slice().contains(hash)
                    && copies.localPartOf(layer, hash).isEmpty()
                    && !isUnchecked(layer.run().name())) {
                return false;
            }
        }
        return true;
    }

    /** Stops reading a run from the disk. It does not delete the file. */
    public void forget(String name) {
        copies.forget(name);
        // A filter that these pushed out would not be read again.
        entryFilters.removeAllOf(name);
        prefixFilters.removeAllOf(name);
    }

    /** How many reads have gone to the store. */
    public long storeReads() {
        return copies.storeReads();
    }

    /** How many reads have found a copy damaged, on the disk or in the store. */
    long damagedReads() {
        return copies.damagedReads();
    }

    private Optional<SstFile> write(
            String name, ColumnFamily family, Slice slice, SstWriter.Filter filter, Content content)
            throws IOException {
        try {
            BlockWriter file = new BlockWriter(disk, name, blockBytes, filtersEntries, writesDenseBlocks);
            content.writeTo(new SstWriter(file, family, blockBytes, filter));
            Optional<SstFile> run = file.finish(slice, family);
            run.ifPresent(_ -> copies.markLocal(name, Slice.ALL));
            return run;
        } catch (IOException | MalformedException e) {
            IOException failure = new IOException("run " + name + " was not written: " + e.getMessage(), e);
            try {
                disk.delete(name);
            } catch (IOException notDeleted) {
                failure.addSuppressed(notDeleted);
            }
            throw failure;
        }
    }

    /** A range may have thousands of layers, of which a key has a few. One that is half copied may have the key here already. */
    private List<SstView> layersOf(PageQuery query, List<SstView> layers) {
        int hash = Keys.hash(query.key());
        List<SstView> own = new ArrayList<>();
        for (SstView layer : layers) {
            if (layer.slice().contains(hash)) {
                own.add(copies.localPartOf(layer, hash).orElse(layer));
            }
        }
        return own;
    }

    List<SstReader> readersOf(List<SstView> layers, boolean nearby) {
        List<SstReader> readers = new ArrayList<>(layers.size());
        for (SstView layer : layers) {
            readers.add(readerOf(layer, nearby));
        }
        return readers;
    }

    private SstReader readerOf(SstView layer, boolean nearby) {
        return new SstReader(layer, copies, cache, entryFilters, prefixFilters, nearby && !copies.isLocal(layer), null);
    }
}
