package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.sst.BlockCache.Place;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import java.util.List;
import java.util.Optional;

/** Rules a map entry out by what is cached of the runs' roots and filters. It reads nothing and never blocks, so the loop may ask it. */
record AbsenceCheck(BlockCache blocks, BlockCache entryFilters) {
    /** False if some layer may have the entry, or if memory does not say. */
    boolean isAbsent(List<SstView> layers, byte[] keyBytes, byte[] name) {
        if (!EntryFilter.covers(name)) {
            return false;
        }
        Key key = Key.of(keyBytes);
        long keyMark = BloomFilter.markOf(key);
        byte[] after = CellNames.after(name);
        for (SstView layer : layers) {
            boolean matters = layer.run().family() == ColumnFamily.ENTRIES
                    && layer.slice().contains(key.hash());
            if (matters && !isAbsentFrom(layer.run(), key, keyMark, name, after)) {
                return false;
            }
        }
        return true;
    }

    private boolean isAbsentFrom(SstFile run, Key key, long keyMark, byte[] name, byte[] after) {
        Root root = blocks.peek(new Place<>(run.name(), SstFiles.rootOf(run).position(), Root.class))
                .orElse(null);
        if (root == null) {
            return false;
        }
        if (!root.names().mayHold(name, after)) {
            return true;
        }
        Parts segments = root.segments().find(key, name, after).parts();
        for (int segment = segments.from(); segment < segments.until(); segment++) {
            if (!isAbsentFromSegment(run, root.indexOf(segment).position(), keyMark, name)) {
                return false;
            }
        }
        return true;
    }

    private boolean isAbsentFromSegment(SstFile run, long indexPosition, long keyMark, byte[] name) {
        Optional<EntryFilter> filter = entryFilters.peek(new Place<>(run.name(), indexPosition, EntryFilter.class));
        if (filter.isPresent()) {
            return !filter.get().mayHold(keyMark, name);
        }
        long stateMark = BloomFilter.markOf(keyMark, name, CellNames.stateLength(name, name.length));
        Optional<Index> index = blocks.peek(new Place<>(run.name(), indexPosition, Index.class));
        return index.isPresent() && !index.get().filter().mayHold(stateMark);
    }
}
