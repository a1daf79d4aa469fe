package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;

/** One input's cells for one key, in order. They may lie in several groups. */
abstract class CellSource {
    final Groups group = new Groups();
    final CellReader cell = new CellReader();
    private final ByteWriter scratch = new ByteWriter(0);

    /** Of two cells with one name, that of the source with the lower age wins. */
    int age;

    /** Moves {@link #group} to the key's next group, if there is one. */
    abstract boolean nextGroup() throws IOException;

    /** Whether the group that it stands on is known to have no cell of another family than is being written. */
    boolean isOfOneFamily() {
        return true;
    }

    /** Puts {@link #group} before the first group of a block. What it and the cell stood on is then no longer good. */
    final void enterBlock(Block block) {
        block.open(group, scratch);
    }

    /** Puts {@link #cell} before the first cell of the group that the source stands on. */
    final void enterGroup() {
        cell.reset(group);
    }

    final boolean nextCell() throws IOException {
        while (!cell.next()) {
            if (!nextGroup()) {
                cell.reset(CellNames.FIRST);
                return false;
            }
            enterGroup();
        }
        return true;
    }
}
