package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.wire.Case;
import java.util.EnumSet;
import java.util.Set;

/**
 * Which cells a run holds. Nearly every event reads its key's values, while its collections are most of the bytes. Kept
 * apart, the values stay small enough for the page cache, and a failover finds them in a few large reads.
 *
 * <p>A name belongs to one family, so the order of two runs matters only if they are of the same.
 */
public enum ColumnFamily {
    /** Cells that are a whole state. */
    @Case(1)
    VALUES,

    /** Cells that have a sub-key. */
    @Case(2)
    ENTRIES,

    /** A copy of the entries that are in use, which only speeds up a failover. See {@link WorkingSetFile}. */
    @Case(3)
    WORKING_SET;

    /** The families that together are the state. */
    public static Set<ColumnFamily> ofState() {
        return EnumSet.of(VALUES, ENTRIES);
    }

    boolean holds(CellReader cell) {
        return this == WORKING_SET || cell.isWholeState() == (this == VALUES);
    }
}
