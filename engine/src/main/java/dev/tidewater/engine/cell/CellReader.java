package dev.tidewater.engine.cell;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;
import java.util.Arrays;

/** A reusable cursor over encoded cells. It starts before the first. */
@SuppressWarnings("MissingImplementsComparable") // A cursor moves, so it has no lasting order.
public final class CellReader {
    private final ByteReader in = new ByteReader(CellNames.FIRST);
    private byte[] name = new byte[32];
    private int nameLength;
    private int shared;
    private int passedUntil;
    private int passedMatch;
    private int valueStart;
    private int valueLength;

    public CellReader reset(byte[] cells) {
        return reset(cells, 0, cells.length);
    }

    /** For the cells of the group that a cursor stands on. */
    public CellReader reset(Groups group) {
        return reset(group.array(), group.cellsStart(), group.cellsLength());
    }

    public CellReader reset(byte[] bytes, int offset, int length) {
        in.reset(bytes, offset, length);
        nameLength = 0;
        return this;
    }

    public boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        shared = in.readVarInt();
        int suffix = in.readVarInt();
        int suffixStart = in.skip(suffix);
        if (shared > nameLength) {
            throw new MalformedException("a cell shares more of its name than the one before it has");
        }
        nameLength = shared + suffix;
        if (name.length < nameLength) {
            name = Arrays.copyOf(name, nameLength * 2);
        }
        System.arraycopy(in.array(), suffixStart, name, shared, suffix);
        valueLength = in.readVarInt() - 1;
        valueStart = in.skip(Math.max(valueLength, 0));
        return true;
    }

    /** Moves on to the next cell whose name is not before this one, if there is any. */
    public boolean seek(byte[] target) {
        // What a name shares with the one before need not be compared again, which leaves a byte or two for each cell.
        int matched = 0;
        passedUntil = in.position();
        passedMatch = 0;
        while (next()) {
            int most = Math.min(nameLength, target.length);
            matched = Math.min(matched, shared);
            while (matched < most && name[matched] == target[matched]) {
                matched++;
            }
            if (matched == target.length || (matched < most && (name[matched] & 0xFF) > (target[matched] & 0xFF))) {
                return true;
            }
            passedUntil = in.position();
            passedMatch = matched;
        }
        return false;
    }

    /** Where the cells that the last {@link #seek} passed over end in {@link #array}. */
    public int passedUntil() {
        return passedUntil;
    }

    /** How much of its target's name the last of those cells has. */
    int passedMatch() {
        return passedMatch;
    }

    public int compareTo(byte[] other) {
        return compare(other, other.length);
    }

    public int compareTo(CellReader other) {
        return compare(other.name, other.nameLength);
    }

    /** Names are short and have just been written, and for such bytes a plain loop beats the JDK's vector code. */
    private int compare(byte[] other, int otherLength) {
        int most = Math.min(nameLength, otherLength);
        for (int i = 0; i < most; i++) {
            if (name[i] != other[i]) {
                return (name[i] & 0xFF) - (other[i] & 0xFF);
            }
        }
        return nameLength - otherLength;
    }

    /** A buffer that starts with the name, valid until the cursor moves. */
    public byte[] name() {
        return name;
    }

    public int nameLength() {
        return nameLength;
    }

    /** How many of the name's first bytes are surely those of the name before it. */
    public int sharedLength() {
        return shared;
    }

    public byte[] copyName() {
        return Arrays.copyOf(name, nameLength);
    }

    /** Whether the cell has no sub-key, as that of a value. */
    public boolean isWholeState() {
        return CellNames.stateLength(name, nameLength) == nameLength;
    }

    public boolean isDeletion() {
        return valueLength < 0;
    }

    /** The array that holds the value. */
    public byte[] array() {
        return in.array();
    }

    public int valueStart() {
        return valueStart;
    }

    /** Where the next cell starts in {@link #array}. */
    public int end() {
        return in.position();
    }

    /** -1 for a deletion. */
    public int valueLength() {
        return valueLength;
    }
}
