package dev.tidewater.engine.cell;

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
