package dev.tidewater.engine.worker;

import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.WriteSet;
import dev.tidewater.engine.wire.ByteWriter;

/** One epoch's writes since the last commit was sealed, as the groups that the next will hold. */
final class ChangedCells {
    private final ByteWriter groups = new ByteWriter(256);
    private final CellWriter cells = new CellWriter();

    int size() {
        return groups.size();
    }

    /**
     * Adds one call's writes, and returns where they are. A key that only sets the same value again overwrites its
     * previous group, so a hot key costs the journal no more than a cold one.
     */
    int add(CachedKey key, WriteSet writes, int previous) {
        int position = groups.size();
        cells.clear();
        writes.writeTo(cells);
        Groups.write(groups, key.hash(), key.bytes(), cells);
        int valueLength = writes.soleValueLength();
        return previous >= 0 && valueLength >= 0 && groups.overwrite(previous, position, valueLength)
                ? previous
                : position;
    }

    byte[] drain() {
        byte[] bytes = groups.toArray();
        groups.clear();
        return bytes;
    }
}
