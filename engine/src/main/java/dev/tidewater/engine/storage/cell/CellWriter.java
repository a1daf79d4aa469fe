package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;

/** Encodes cells, which must come in order: {@code shared, suffix length, suffix, value length + 1, value}. */
public final class CellWriter {
    private final ByteWriter out = new ByteWriter(256);
    private byte[] previous = new byte[32];
    private int previousLength;

    public void clear() {
        out.truncate(0);
        previousLength = 0;
    }

    /** Adds a cell, or its deletion if the value's length is -1. */
    public void add(byte[] name, int nameLength, byte[] value, int valueStart, int valueLength) {
        int shared = 0;
        int most = Math.min(previousLength, nameLength);
        while (shared < most && previous[shared] == name[shared]) {
            shared++;
        }
        int suffix = nameLength - shared;
        out.writeVarLong(shared).writeVarLong(suffix).write(name, shared, suffix);
        out.writeVarLong(valueLength + 1L).write(value, valueStart, Math.max(valueLength, 0));
        if (previous.length < nameLength) {
            previous = Arrays.copyOf(previous, nameLength * 2);
        }
        System.arraycopy(name, shared, previous, shared, suffix);
        previousLength = nameLength;
    }

    /** Adds the cell that a reader stands on. */
    public void add(CellReader cell) {
        add(cell.name(), cell.nameLength(), cell.array(), cell.valueStart(), cell.valueLength());
    }

    /**
     * Copies the cells that follow the one that was last added, on which the reader must stand, and leaves the reader on the
     * last of them. It is several times quicker than adding each. It may stop early, and does stop at a deletion, at the end
     * of the state, at a name that is not before the bound, and once this holds so many bytes.
     */
    public void addFollowing(CellReader reader, byte[] bound, int maxSize) {
        int start = reader.end();
        reader.passLiveCells(bound, maxSize - size());
        // A page ends with one cell more, for which a long one should not have to double.
        out.reserve(reader.end() - start + (reader.end() - start) / 8);
        out.write(reader.array(), start, reader.end() - start);
        previousLength = reader.nameLength();
        if (previous.length < previousLength) {
            previous = new byte[previousLength * 2];
        }
        System.arraycopy(reader.name(), 0, previous, 0, previousLength);
    }

    /** Starts again with the cells before a name, copied as they lie. The reader must have just sought it from their start. */
    public void beginWithPassed(CellReader reader, byte[] target) {
        clear();
        out.write(reader.array(), 0, reader.passedUntil());
        previousLength = reader.passedMatch();
        if (previous.length < previousLength) {
            previous = new byte[previousLength * 2];
        }
        System.arraycopy(target, 0, previous, 0, previousLength);
    }

    /** Adds the cell that a reader stands on, and the rest of its array as it lies. Nothing can be added after that. */
    public void endWithRest(CellReader reader) {
        add(reader);
        out.write(reader.array(), reader.end(), reader.array().length - reader.end());
    }

    public int size() {
        return out.size();
    }

    /** The backing array, valid until the next change. */
    public byte[] array() {
        return out.array();
    }

    public byte[] toArray() {
        return out.toArray();
    }
}
