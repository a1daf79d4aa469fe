package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Merges what several sources have for each key, and cuts the result into groups that fit a block. */
final class SstWriter {
    /**
     * What to leave out.
     *
     * @param hidingSources so many of the newest sources only hide older cells, and nothing of theirs is written
     * @param onDropped is told the names that each dropped deletion covered: from one up to but not including another
     */
    record Filter(
            boolean dropsDeletions,
            int hidingSources,
            @Nullable BiConsumer<byte[], byte[]> onDropped) {
        static Filter of(boolean dropsDeletions) {
            return new Filter(dropsDeletions, 0, null);
        }

        static Filter droppingDeletions(BiConsumer<byte[], byte[]> onDropped) {
            return new Filter(true, 0, onDropped);
        }

        /** The other sources must have no deletions. */
        static Filter hiddenBy(int sources) {
            return new Filter(true, sources, null);
        }
    }

    /** Enough for the three lengths of all but huge cells. */
    private static final int CELL_OVERHEAD_BYTES = 6;

    private final BlockWriter out;
    private final ColumnFamily family;
    private final int blockBytes;
    private final Filter filter;
    private final CellMerge merge = new CellMerge();
    private final CellWriter pending = new CellWriter();

    SstWriter(BlockWriter out, ColumnFamily family, int blockBytes, Filter filter) {
        this.out = out;
        this.family = family;
        this.blockBytes = blockBytes;
        this.filter = filter;
    }

    /** Writes a key that follows all before it. Each source stands on its first group of the key, and is used up. */
    void write(Key key, List<? extends CellSource> sources) throws IOException {
        if (filter.hidingSources() > 0 && sources.stream().allMatch(source -> source.age < filter.hidingSources())) {
            return;
        }
        out.startKey(key);
        if (sources.size() == 1) {
            copy(sources.getFirst());
        } else {
            merge.begin(sources);
            addDeletions(merge.deletions());
            for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
                if (merge.age() >= filter.hidingSources() && add(cell) && hasRoomToFollow(cell)) {
                    merge.addFollowing(pending, sizeToFollowUpTo(cell));
                }
            }
        }
        flush();
    }

    private void copy(CellSource source) throws IOException {
        do {
            if (source.group.cellsLength() > blockBytes || mayHoldUnwanted(source)) {
                for (source.enterGroup(); source.cell.next(); ) {
                    if (add(source.cell) && hasRoomToFollow(source.cell)) {
                        pending.addFollowing(source.cell, CellNames.LAST, sizeToFollowUpTo(source.cell));
                    }
                }
            } else {
                flush();
                out.addGroup(source.group.array(), source.group.cellsStart(), source.group.cellsLength());
            }
        } while (source.nextGroup());
    }

    private boolean mayHoldUnwanted(CellSource source) {
        if (!filter.dropsDeletions()) {
            // Copying a flushed group's few cells costs no more than looking at them.
            return !source.isOfOneFamily();
        }
        for (source.enterGroup(); source.cell.next(); ) {
            if (isUnwanted(source.cell)) {
                return true;
            }
            source.cell.passNeighbours();
        }
        return false;
    }

    /** The live cells that follow a wanted entry in its state are wanted too, so they can be copied as they lie. */
    private boolean hasRoomToFollow(CellReader cell) {
        return family == ColumnFamily.ENTRIES && cell.hasFollower() && pending.size() < sizeToFollowUpTo(cell);
    }

    /** Any cell that is copied from below this size fits the block. */
    private int sizeToFollowUpTo(CellReader cell) {
        return blockBytes - CELL_OVERHEAD_BYTES - cell.mostBytesOfAFollower();
    }

    /** Returns whether it was wanted. */
    private boolean add(CellReader cell) throws IOException {
        if (isUnwanted(cell)) {
            reportDropped(cell);
            return false;
        }
        if (pending.size() + cell.nameLength() + cell.valueLength() + CELL_OVERHEAD_BYTES > blockBytes) {
            flush();
        }
        pending.add(cell);
        return true;
    }

    private void addDeletions(RangeDeletions deletions) throws IOException {
        if (deletions.isEmpty() || family != ColumnFamily.ENTRIES) {
            return;
        }
        if (filter.dropsDeletions()) {
            reportDropped(deletions);
            return;
        }
        for (byte[] name : deletions.names()) {
            if (pending.size() + name.length + CELL_OVERHEAD_BYTES > blockBytes) {
                flush();
            }
            pending.add(name, name.length, name, 0, 0);
        }
    }

    private void reportDropped(CellReader cell) {
        if (filter.onDropped() == null) {
            return;
        }
        if (RangeDeletions.isOne(cell)) {
            RangeDeletions one = new RangeDeletions();
            one.add(cell, 0);
            reportDropped(one);
        } else {
            byte[] name = cell.copyName();
            filter.onDropped().accept(name, CellNames.after(name));
        }
    }

    private void reportDropped(RangeDeletions deletions) {
        BiConsumer<byte[], byte[]> onDropped = filter.onDropped();
        if (onDropped != null) {
            deletions.union().forEach(stretch -> onDropped.accept(stretch.from(), stretch.until()));
        }
    }

    private boolean isUnwanted(CellReader cell) {
        return (filter.dropsDeletions() && (cell.isDeletion() || RangeDeletions.isOne(cell))) || !family.holds(cell);
    }

    private void flush() throws IOException {
        out.addGroup(pending.array(), 0, pending.size());
        pending.clear();
    }
}
