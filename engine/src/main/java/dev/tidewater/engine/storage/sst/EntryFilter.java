package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.wire.ByteWriter;

/**
 * A segment's Bloom filter over its map entries that have long sub-keys, deletions included. Those are mostly ids, which follow no order, so
 * a run's {@link NameBounds} cannot rule them out. See journal/decisions/entry-filters.md.
 */
record EntryFilter(BloomFilter marks) {
    /** Sub-keys up to the size of a number mostly follow time, and they are most of all cells. This is part of the format. */
    private static final int LONGEST_UNFILTERED_BYTES = Long.BYTES;

    /** A filter takes a byte and a half for each entry, so this keeps it to a sixteenth of its segment. */
    private static final int MIN_BYTES_PER_ENTRY = 24;

    /** Whether filters say anything of a name. */
    static boolean covers(byte[] name) {
        return covers(name.length, CellNames.stateLength(name, name.length));
    }

    boolean mayHold(long keyMark, byte[] name) {
        return marks.mayHold(BloomFilter.markOf(keyMark, name, name.length));
    }

    static boolean covers(int nameLength, int stateLength) {
        return nameLength - stateLength > LONGEST_UNFILTERED_BYTES;
    }

    /** Must be shown every cell of a segment. */
    static final class Builder {
        private final BloomFilter.Builder marks = new BloomFilter.Builder();

        void add(long keyMark, CellReader cell, int stateLength) {
            if (covers(cell.nameLength(), stateLength)) {
                marks.add(BloomFilter.markOf(keyMark, cell.name(), cell.nameLength()));
            }
        }

        /** Writes the filter, unless it is empty or too large for its segment, and starts an empty one. */
        void drainTo(ByteWriter out, long segmentBytes) {
            if (marks.count() > 0 && marks.count() <= segmentBytes / MIN_BYTES_PER_ENTRY) {
                marks.drainTo(out);
            }
            marks.clear();
        }
    }
}
