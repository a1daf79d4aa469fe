package dev.tidewater.engine.run;

import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.wire.Case;

/**
 * Which cells a run holds. Nearly every event reads its key's values, while its collections are most of the bytes. Kept
 * apart, the values stay small enough for the page cache, and a failover finds them in a few large reads.
 *
 * <p>A name belongs to one family, so the order of two runs matters only if they are of the same.
 */
public enum Family {
    /** Cells that are a whole state. */
    @Case(1)
    VALUES,

    /** Cells that have a sub-key. */
    @Case(2)
    ENTRIES;

    public static Family of(CellReader cell) {
        return cell.isWholeState() ? VALUES : ENTRIES;
    }
}
