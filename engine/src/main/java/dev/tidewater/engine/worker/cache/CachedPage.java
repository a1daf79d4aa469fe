package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.HeapBytes;
import dev.tidewater.engine.storage.cell.Page;

/** A page in memory. Its cells belong to it alone, and a value may be overwritten in place. */
final class CachedPage {
    /** Where each of these lies is known only once the one before has been read. */
    enum Depth {
        PAGE,
        FIRST_CELLS,
        LIKELY_CELLS
    }

    /** The object, the header of its cells, and a share of its bounds if they are short. */
    private static final int OVERHEAD_BYTES = 80;

    private static final int CACHE_LINE_BYTES = 64;

    final byte[] from;
    final byte[] until;
    byte[] cells;

    /** The commit that holds its latest write, or 0 if it is as it was loaded. */
    long writtenIn;

    /** How many {@link PinnedPages} hold it. */
    int pins;

    /** Cleared by the clock that evicts. */
    boolean usedLately = true;

    /** The number of the last call that looked up a name here, or 0. Numbers wrap. */
    int lastCall;

    /** About where in {@link #cells} that call looked, or the last write went. A key that walks on needs what follows. */
    int cursor;

    /** Whether its key last moved forwards here, so that the cells before the cursor are unlikely to be read again. */
    boolean walked;

    /** Whether its key has walked on into the next page, and not been back. */
    boolean passed;

    /** Whether it lies on its key's way through a map, so that the key will be back however long it stays away. */
    boolean isOnTheWay;

    /** Whether the clock last found it idle, and {@linkplain WalkingKeys spared} it. */
    boolean wasSpared;

    CachedPage(byte[] from, byte[] until, byte[] cells, long writtenIn) {
        this.from = from;
        this.until = until;
        this.cells = cells;
        this.writtenIn = writtenIn;
    }

    boolean covers(byte[] name) {
        return CellNames.compare(name, until) < 0 && CellNames.compare(from, name) <= 0;
    }

    boolean endsInAMap() {
        return CellNames.stateLength(until, until.length) < until.length;
    }

    /** Whether it is read-ahead that its key has yet to walk through. */
    boolean liesAhead() {
        return isOnTheWay && !passed && endsInAMap();
    }

    /** All of it, less the entries that its key has walked past. */
    int bytesNotWalked() {
        boolean startsInAMap = CellNames.stateLength(from, from.length) < from.length;
        return walked && startsInAMap ? Math.max(1, cells.length - cursor) : cells.length;
    }

    /** About what a page takes in a flat key, with its header and bounds. */
    static int flatBytes(int cellBytes) {
        return cellBytes + 48;
    }

    /** What takes its place when only the part from its cursor on is kept. */
    CachedPage shortenedTo(Page part, SharedNames names) {
        CachedPage page = new CachedPage(names.share(part.from()), names.share(part.until()), part.cells(), writtenIn);
        page.usedLately = false;
        page.wasSpared = true;
        page.lastCall = lastCall;
        page.walked = walked;
        page.isOnTheWay = isOnTheWay;
        return page;
    }

    /** Brings a part of it into the processor's cache. The result means nothing. */
    int touch(Depth depth) {
        if (depth != Depth.LIKELY_CELLS) {
            return depth == Depth.PAGE ? cursor : cells.length;
        }
        int sum = 0;
        for (int at = 0; at < cells.length && at <= cursor + CACHE_LINE_BYTES; at += CACHE_LINE_BYTES) {
            sum += cells[at];
        }
        return sum;
    }

    int footprint() {
        return OVERHEAD_BYTES
                + HeapBytes.ofArray(cells.length)
                + SharedNames.unsharedBytes(from)
                + SharedNames.unsharedBytes(until);
    }

    /** The same page for a later epoch, which has written nothing to it. */
    CachedPage asLoaded(byte[] ownCells) {
        CachedPage page = new CachedPage(from, until, ownCells, 0);
        page.lastCall = lastCall;
        page.cursor = cursor;
        page.walked = walked;
        page.passed = passed;
        page.isOnTheWay = isOnTheWay;
        return page;
    }

    Page toPage() {
        return new Page(from, until, cells);
    }
}
