package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellReader;

/** Packs where a cell lies in its page into an int: the cell's start, its value's start and its value's length. */
final class CellPlace {
    /** Says that the page has no such cell. No value starts at a page's first byte. */
    static final int ABSENT = 0;

    /** Only the last cell of a cached page can reach beyond what these hold. */
    private static final int START_BITS = 10;

    private static final int LENGTH_BITS = Integer.SIZE - 2 * START_BITS;
    private static final int START_MASK = (1 << START_BITS) - 1;

    private CellPlace() {}

    /** Whether the cell that a reader has just sought can be packed. A larger one costs far more to decode than to find. */
    static boolean fits(CellReader cell) {
        return cell.valueStart() <= START_MASK && cell.valueLength() < 1 << LENGTH_BITS;
    }

    static int of(CellReader cell) {
        return (cell.valueLength() << (2 * START_BITS)) | (cell.valueStart() << START_BITS) | cell.passedUntil();
    }

    static int start(int place) {
        return place & START_MASK;
    }

    static int valueStart(int place) {
        return (place >>> START_BITS) & START_MASK;
    }

    static int valueLength(int place) {
        return place >>> (2 * START_BITS);
    }

    static int end(int place) {
        return valueStart(place) + valueLength(place);
    }
}
