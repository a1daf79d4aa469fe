package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.MergedScan;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.StateScan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads all that a savepoint holds, straight from the store and in bounded memory. */
public final class SavedCells {
    /** Is shown one cell after another. The cursor is valid only during the call. */
    public interface Visitor {
        void visit(byte[] key, CellReader cell) throws IOException;
    }

    private static final int UNUSED_BLOCK_BYTES = 4096;
    private static final int CACHE_BYTES = 4 << 20;

    private final SstFiles files;

    public SavedCells(ObjectStore store) {
        this.files = new SstFiles(OneFile.EMPTY, store, UNUSED_BLOCK_BYTES, CACHE_BYTES);
    }

    /** Goes through the part's values and then its entries, each by key and name. */
    public void forEach(Checkpoint part, Visitor visitor) throws IOException {
        forEachIn(part.layers(), visitor);
    }

    /** Only the cells from one name up to but not including another. It does not read the runs that have none of them. */
    public void forEach(Checkpoint part, byte[] from, byte[] until, Visitor visitor) throws IOException {
        forEachIn(StateScan.layersFor(files, part.layers(), from, until), (key, cell) -> {
            if (cell.compareTo(from) >= 0 && cell.compareTo(until) < 0) {
                visitor.visit(key, cell);
            }
        });
    }

    private void forEachIn(List<SstView> layers, Visitor visitor) throws IOException {
        CellReader cell = new CellReader();
        MergedScan.run(files, layers, (_, group) -> {
            byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
            for (cell.reset(group); cell.next(); ) {
                visitor.visit(key, cell);
            }
        });
    }
}
