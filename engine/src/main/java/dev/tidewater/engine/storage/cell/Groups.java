package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.keyspace.Slice;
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
        write(out, hash, key, cells.array(), 0, cells.size());
    }

    public static void write(ByteWriter out, int hash, byte[] key, byte[] cells, int offset, int length) {
        out.writeInt(hash).writeSized(key).writeVarLong(length).write(cells, offset, length);
    }

    /** Copies the groups whose keys are in a slice. */
    public static byte[] within(Slice slice, byte[] groups) {
        ByteWriter kept = new ByteWriter(groups.length);
        Groups cursor = new Groups().reset(groups, 0, groups.length);
        for (int start = 0; cursor.next(); start = cursor.in.position()) {
            if (slice.contains(cursor.hash)) {
                kept.write(groups, start, cursor.in.position() - start);
            }
        }
        return kept.size() == groups.length ? groups : kept.toArray();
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

    /**
     * Whether its cells begin with all the names of another group, so that they overwrite all of that. Names are compared as they are
     * encoded, and a group that spells them otherwise only seems to differ.
     */
    public boolean beginsWithNamesOf(Groups other) {
        return CellReader.beginsWithNames(
                array(), cellsStart, cellsLength, other.array(), other.cellsStart, other.cellsLength);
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
