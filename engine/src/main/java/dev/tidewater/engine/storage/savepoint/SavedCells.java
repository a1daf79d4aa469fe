package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.MergedScan;
import dev.tidewater.engine.storage.sst.SstFiles;
import java.io.IOException;
import java.util.Arrays;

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
        CellReader cell = new CellReader();
        MergedScan.run(files, part.layers(), (_, group) -> {
            byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
            for (cell.reset(group); cell.next(); ) {
                visitor.visit(key, cell);
            }
        });
    }
}
