package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.Page;

/** A page in memory. Its cells belong to it alone, and a value may be overwritten in place. */
final class CachedPage {
    /** The object, the header of its cells, and a share of its bounds. */
    private static final int OVERHEAD_BYTES = 80;

    final byte[] from;
    final byte[] until;
    byte[] cells;

    /** The commit that holds its latest write, or 0 if it is as it was loaded. */
    long writtenIn;

    /** The input offset of the last event that is known to need it. It stays until that event has run. */
    long neededAt = RangeCache.NO_EVENT;

    boolean usedLately = true;

    /** Whether it is among its range's {@link KeptPages}. */
    boolean kept;

    CachedPage(byte[] from, byte[] until, byte[] cells, long writtenIn) {
        this.from = from;
        this.until = until;
        this.cells = cells;
        this.writtenIn = writtenIn;
    }

    void use(long eventOffset) {
        usedLately = true;
        neededAt = Math.max(neededAt, eventOffset);
    }

    int footprint() {
        return OVERHEAD_BYTES + cells.length;
    }

    Page toPage() {
        return new Page(from, until, cells);
    }
}
