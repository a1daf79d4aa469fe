package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.Page;

/** A page in memory. Its cells belong to it alone, and a value may be overwritten in place. */
final class CachedPage {
    /** The object, and the headers and usual contents of its three arrays. */
    private static final int OVERHEAD_BYTES = 96;

    final byte[] from;
    final byte[] until;
    byte[] cells;

    /** The commit that holds its latest write, or 0 if it is as it was loaded. */
    long writtenIn;

    boolean usedLately = true;

    CachedPage(byte[] from, byte[] until, byte[] cells, long writtenIn) {
        this.from = from;
        this.until = until;
        this.cells = cells;
        this.writtenIn = writtenIn;
    }

    int footprint() {
        return OVERHEAD_BYTES + cells.length;
    }

    Page toPage() {
        return new Page(from, until, cells);
    }
}
