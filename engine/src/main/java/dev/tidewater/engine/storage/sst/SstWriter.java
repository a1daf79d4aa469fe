package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import java.io.IOException;
import java.util.List;

/** Merges what several sources have for each key, and cuts the result into groups that fit a block. */
final class SstWriter {
    /** Enough for the three lengths of all but huge cells. */
    private static final int CELL_OVERHEAD_BYTES = 6;

    private final BlockWriter out;
    private final ColumnFamily family;
    private final int blockBytes;
    private final boolean dropDeletions;
    private final CellMerge merge = new CellMerge();
    private final CellWriter pending = new CellWriter();

    SstWriter(BlockWriter out, ColumnFamily family, int blockBytes, boolean dropDeletions) {
        this.out = out;
        this.family = family;
        this.blockBytes = blockBytes;
        this.dropDeletions = dropDeletions;
    }

    /** Writes a key that follows all before it. Each source stands on its first group of the key, and is used up. */
    void write(Key key, List<? extends CellSource> sources) throws IOException {
        out.startKey(key);
        if (sources.size() == 1) {
            copy(sources.getFirst());
        } else {
            merge.begin();
            for (CellSource source : sources) {
                source.enterGroup();
                if (source.nextCell()) {
                    merge.add(source);
                }
            }
            addDeletions(merge.deletions());
            for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
                add(cell);
            }
        }
        flush();
    }

    private void copy(CellSource source) throws IOException {
        do {
            if (source.group.cellsLength() > blockBytes || holdsUnwanted(source)) {
                for (source.enterGroup(); source.cell.next(); ) {
                    add(source.cell);
                }
            } else {
                flush();
                out.addGroup(source.group.array(), source.group.cellsStart(), source.group.cellsLength());
            }
        } while (source.nextGroup());
    }

    private boolean holdsUnwanted(CellSource source) {
        if (!dropDeletions && source.isOfOneFamily()) {
            return false;
        }
        for (source.enterGroup(); source.cell.next(); ) {
            if (isUnwanted(source.cell)) {
                return true;
            }
        }
        return false;
    }

    private void add(CellReader cell) throws IOException {
        if (isUnwanted(cell)) {
            return;
        }
        if (pending.size() + cell.nameLength() + cell.valueLength() + CELL_OVERHEAD_BYTES > blockBytes) {
            flush();
        }
        pending.add(cell);
    }

    private void addDeletions(RangeDeletions deletions) throws IOException {
        if (deletions.isEmpty() || dropDeletions || family != ColumnFamily.ENTRIES) {
            return;
        }
        for (byte[] name : deletions.names()) {
            if (pending.size() + name.length + CELL_OVERHEAD_BYTES > blockBytes) {
                flush();
            }
            pending.add(name, name.length, name, 0, 0);
        }
    }

    private boolean isUnwanted(CellReader cell) {
        return (dropDeletions && (cell.isDeletion() || RangeDeletions.isOne(cell))) || !family.holds(cell);
    }

    private void flush() throws IOException {
        out.addGroup(pending.array(), 0, pending.size());
        pending.clear();
    }
}
