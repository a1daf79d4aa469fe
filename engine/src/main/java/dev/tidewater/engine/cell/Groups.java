package dev.tidewater.engine.cell;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;

/** A reusable cursor over groups, each {@code hash, key length, key, cells length, cells}. It starts before the first. */
public final class Groups {
    private final ByteReader in = new ByteReader(CellNames.FIRST);
    private int hash;
    private int keyStart;
    private int keyLength;
    private int cellsStart;
    private int cellsLength;

    /** Appends a group, whose cells are then the last bytes written. */
    public static void write(ByteWriter out, int hash, byte[] key, CellWriter cells) {
        out.writeInt(hash).writeSized(key).writeVarLong(cells.size()).write(cells.array(), 0, cells.size());
    }

    public Groups reset(byte[] bytes, int offset, int length) {
        in.reset(bytes, offset, length);
        return this;
    }

    public boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        hash = in.readInt();
        keyLength = in.readVarInt();
        keyStart = in.skip(keyLength);
        cellsLength = in.readVarInt();
        cellsStart = in.skip(cellsLength);
        return true;
    }

    public byte[] array() {
        return in.array();
    }

    public int hash() {
        return hash;
    }

    public int keyStart() {
        return keyStart;
    }

    public int keyLength() {
        return keyLength;
    }

    public int cellsStart() {
        return cellsStart;
    }

    public int cellsLength() {
        return cellsLength;
    }
}
