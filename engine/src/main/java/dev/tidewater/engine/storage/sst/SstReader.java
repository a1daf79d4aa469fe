package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.HeapBytes;
import dev.tidewater.engine.storage.sst.BlockCache.Place;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a layer's root, indexes and data blocks, from the cache or from whichever copy is good.
 * It remembers the last of each, since neighbouring keys lie in the same blocks. It is for one thread at a time.
 */
final class SstReader {
    /** How much a lookup on the loop may still read, in all its layers together. */
    static final class Allowance {
        /** A tenth of a millisecond's work, or two. */
        private int bytesLeft = 128 << 10;

        private boolean take(int bytes) {
            bytesLeft -= Math.min(bytes, bytesLeft + 1);
            return bytesLeft >= 0;
        }
    }

    /** Ends a lookup that would have to wait for the store, or on the loop for the disk. */
    static final class NotCached extends RuntimeException {
        NotCached() {
            super(null, null, false, false);
        }
    }

    /** Adjacent data blocks; at least one. */
    private record Batch(List<Block> blocks) {}

    private final SstView layer;
    private final Copies copies;
    private final BlockCache cache;
    private final BlockCache entryFilters;
    private final BlockCache prefixFilters;
    private final boolean cachedOnly;
    private final @Nullable Allowance onLoop;
    private @Nullable Root knownRoot;
    private @Nullable Index lastIndex;
    private int lastSegment;
    private @Nullable BlockIndex lastDirectory;
    private int lastPart;
    private @Nullable Extent lastExtent;
    private List<Block> lastBlocks = List.of();

    /**
     * @param cachedOnly whether to throw {@link NotCached} rather than read the store
     * @param onLoop unless it is null, the same goes for any read that could wait, or that this does not allow
     */
    SstReader(
            SstView layer,
            Copies copies,
            BlockCache cache,
            BlockCache entryFilters,
            BlockCache prefixFilters,
            boolean cachedOnly,
            @Nullable Allowance onLoop) {
        this.entryFilters = entryFilters;
        this.prefixFilters = prefixFilters;
        this.layer = layer;
        this.copies = copies;
        this.cache = cache;
        this.cachedOnly = cachedOnly || onLoop != null;
        this.onLoop = onLoop;
    }

    SstView layer() {
        return layer;
    }

    Root root() throws IOException {
        if (knownRoot == null) {
            knownRoot = findRoot();
        }
        return knownRoot;
    }

    Index index(Root root, int segment) throws IOException {
        if (lastIndex == null || segment != lastSegment) {
            lastIndex = findIndex(root, segment);
            lastSegment = segment;
        }
        return lastIndex;
    }

    private Root findRoot() throws IOException {
        SstFile run = layer.run();
        Extent extent = SstFiles.rootOf(run);
        Place<Root> place = placeOf(extent.position(), Root.class);
        Optional<Root> known = cache.peek(place);
        return known.isPresent()
                ? known.get()
                : load(place, () -> {
                    Root root = read(extent, this::decodeRoot);
                    cache.put(place, root, root.memoryBytes());
                    return root;
                });
    }

    /** A root that comes from the store brings the indexes along, if it can. */
    private Root decodeRoot(byte[] bytes) {
        Root root = Root.decode(layer.run(), bytes);
        List<Index> indexes = isLocal() ? List.of() : root.copiedIndexes(layer.run(), bytes);
        Parts needed = root.segments().partsOf(layer.slice());
        for (int segment = needed.from(); segment < Math.min(needed.until(), indexes.size()); segment++) {
            keep(indexes.get(segment), root.indexOf(segment).position());
        }
        return root;
    }

    boolean isLocal() {
        return copies.isLocal(layer);
    }

    private Index findIndex(Root root, int segment) throws IOException {
        long position = root.indexOf(segment).position();
        Place<Index> place = placeOf(position, Index.class);
        Optional<Index> known = cache.peek(place);
        return known.isPresent() ? known.get() : load(place, () -> keep(uncachedIndex(root, segment), position));
    }

    /** A filter of entries is several times the size of the rest. It is never read for its own sake, and never pushes an index out. */
    private Index keep(Index index, long position) {
        index.entries()
                .ifPresent(filter -> entryFilters.put(
                        placeOf(position, EntryFilter.class),
                        filter,
                        filter.marks().bits().length));
        Index rest = index.withoutEntries();
        cache.put(placeOf(position, Index.class), rest, rest.memoryBytes());
        return rest;
    }

    Index uncachedIndex(Root root, int segment) throws IOException {
        Extent extent = root.indexOf(segment);
        return read(extent, bytes -> {
            Block block = BlockFormat.read(bytes, layer.run().id(), extent.position());
            return Index.decode(block, root.segments().position(segment), extent.position());
        });
    }

    /**
     * One or more data blocks from the first of these on, in at most one I/O of about the wanted size. Only blocks from
     * the store are cached: the operating system caches the disk.
     */
    List<Block> blocks(BlockIndex directory, Parts parts, int wantedBytes) throws IOException {
        Parts batch = limit(directory, parts, wantedBytes);
        Extent extent = extentOf(directory, batch);
        if (!extent.equals(lastExtent)) {
            lastBlocks = findBlocks(directory, batch, extent);
            lastExtent = extent;
        }
        lastDirectory = directory;
        lastPart = batch.from();
        return lastBlocks;
    }

    boolean isOnLoop() {
        return onLoop != null;
    }

    /** A name, not before the first of some, before which the key has no entry from there on. It goes by what memory has. */
    byte[] ceilingOf(Key key, NumberedNames names) throws IOException {
        Root root = root();
        Parts segments =
                root.segments().find(key, names.startOf(0), names.end()).parts();
        int absent = segments.isEmpty() ? 0 : NumberedNames.PREFIXES;
        for (int segment = segments.from(); segment < segments.until(); segment++) {
            Optional<PrefixFilter> filter =
                    prefixFilters.peek(placeOfFilter(root.segments().position(segment)));
            absent = Math.min(absent, filter.isPresent() ? filter.get().countAbsent(key, names) : 0);
        }
        return names.startOf(absent);
    }

    /** Hears that it has been read in vain. */
    void learnLastBlocks() {
        if (lastDirectory == null || !PrefixFilter.isWorthLearning(lastBlocks.getFirst())) {
            return;
        }
        Place<PrefixFilter> place = placeOfFilter(lastDirectory.position(0));
        PrefixFilter filter = prefixFilters.peek(place).orElse(null);
        if (filter == null) {
            long bytes = PrefixFilter.memoryBytes(lastDirectory);
            if (!prefixFilters.admits(bytes)) {
                return;
            }
            filter = new PrefixFilter(lastDirectory);
            prefixFilters.put(place, filter, bytes);
        }
        for (int i = 0; i < lastBlocks.size(); i++) {
            filter.learn(lastPart + i, lastBlocks.get(i));
        }
    }

    private Place<PrefixFilter> placeOfFilter(long segmentPosition) {
        return placeOf(segmentPosition, PrefixFilter.class);
    }

    /** For what {@link #blocks} will soon be asked. That can wait for the disk, so the loop leaves it out. */
    void announce(BlockIndex directory, Parts parts, int wantedBytes) {
        if (onLoop == null) {
            copies.announce(layer.run(), extentOf(directory, limit(directory, parts, wantedBytes)));
        }
    }

    private List<Block> findBlocks(BlockIndex directory, Parts batch, Extent extent) throws IOException {
        Optional<List<Block>> local = readLocal(extent, bytes -> split(bytes, directory, batch));
        if (local.isPresent()) {
            return local.get();
        }
        Place<Batch> place = placeOf(extent.position(), Batch.class);
        Optional<Batch> known = cache.peek(place);
        return (known.isPresent() ? known.get() : load(place, () -> fetch(directory, batch))).blocks();
    }

    List<Block> uncachedBlocks(BlockIndex directory, Parts parts, int wantedBytes) throws IOException {
        Parts batch = limit(directory, parts, wantedBytes);
        return copies.read(layer, extentOf(directory, batch), bytes -> split(bytes, directory, batch));
    }

    /** For what the cache lacks. Callers look there first, since to make a loader costs more than the look does. */
    private <T> T load(Place<T> place, BlockCache.Loader<T> loader) throws IOException {
        return cachedOnly ? loader.load() : cache.get(place, loader);
    }

    private <T> T read(Extent extent, Function<byte[], T> decoder) throws IOException {
        return cachedOnly
                ? readLocal(extent, decoder).orElseThrow(NotCached::new)
                : copies.read(layer, extent, decoder);
    }

    private <T> Optional<T> readLocal(Extent extent, Function<byte[], T> decoder) {
        if (onLoop == null) {
            return copies.readLocal(layer, extent, decoder);
        }
        if (!onLoop.take(extent.length())) {
            throw new NotCached();
        }
        return copies.readIfCached(layer, extent, decoder);
    }

    private Batch fetch(BlockIndex directory, Parts batch) throws IOException {
        if (cachedOnly) {
            throw new NotCached();
        }
        List<Block> blocks =
                copies.readStored(layer.run(), extentOf(directory, batch), bytes -> split(bytes, directory, batch));
        for (int i = 0; i < blocks.size(); i++) {
            Block block = blocks.get(i).detached();
            cache.put(
                    placeOf(directory.position(batch.from() + i), Batch.class),
                    new Batch(List.of(block)),
                    HeapBytes.ofArray(block.heldBytes()));
        }
        return new Batch(blocks);
    }

    private List<Block> split(byte[] bytes, BlockIndex directory, Parts batch) {
        List<Block> blocks = new ArrayList<>(batch.until() - batch.from());
        int offset = 0;
        for (int part = batch.from(); part < batch.until(); part++) {
            long position = directory.position(part);
            int length = (int) (directory.position(part + 1) - position);
            Block block = BlockFormat.read(bytes, offset, length, layer.run().id(), position);
            // A lookup's one block serves its neighbours too. A scan's blocks could fill the heap.
            blocks.add(length == bytes.length ? block.expanded() : block);
            offset += length;
        }
        return blocks;
    }

    /** What is wanted may start anywhere in the first block, so half of that block is taken to be of use. */
    private static Parts limit(BlockIndex directory, Parts parts, int wantedBytes) {
        int until = parts.from() + 1;
        long end = (directory.position(parts.from()) + directory.position(until)) / 2 + wantedBytes;
        while (until < parts.until() && directory.position(until) < end) {
            until++;
        }
        return new Parts(parts.from(), until);
    }

    private static Extent extentOf(BlockIndex directory, Parts parts) {
        long start = directory.position(parts.from());
        return new Extent(start, (int) (directory.position(parts.until()) - start));
    }

    private <T> Place<T> placeOf(long position, Class<T> type) {
        return new Place<>(layer.run().name(), position, type);
    }
}
