package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable cursor over encoded cells. It starts before the first. */
@SuppressWarnings("MissingImplementsComparable") // A cursor moves, so it has no lasting order.
public final class CellReader {
    /** What a {@linkplain #passNeighbours neighbour} has before its value: three lengths, and one byte of its name. */
    public static final int NEIGHBOUR_HEADER_BYTES = 4;

    private static final VarHandle HEADERS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** All of such a header but the byte of the name. */
    private static final int LENGTHS = 0xFF00FFFF;

    private static final int ANY_BYTE = 0x100;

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

    /** The usual cell of a map differs from the one before in its last byte alone. That case is small enough to be compiled into a caller's loop. */
    public boolean next() {
        byte[] bytes = in.array();
        int at = in.position();
        if (in.remaining() < 4
                || bytes[at] != nameLength - 1
                || bytes[at + 1] != 1
                || (bytes[at] | bytes[at + 3]) < 0) {
            return nextOfAnyShape();
        }
        takeNeighbour(bytes, at);
        return true;
    }

    /**
     * Moves over the following cells that differ from this one only in the last byte of their names, and have values of the same length.
     * Returns how many there are. They lie {@link #neighbourBytes} apart, so a caller can visit them with no cursor.
     */
    public int passNeighbours() {
        byte[] bytes = in.array();
        int first = in.position();
        if (valueLength < 0
                || in.remaining() < neighbourBytes()
                || bytes[first] != nameLength - 1
                || bytes[first + 1] != 1
                || bytes[first + 3] != valueLength + 1) {
            return 0;
        }
        int last = lastOfSameShape(bytes, first, first + in.remaining());
        in.skip(last - first);
        takeNeighbour(bytes, last);
        return (last - first) / neighbourBytes() + 1;
    }

    public int neighbourBytes() {
        return NEIGHBOUR_HEADER_BYTES + valueLength;
    }

    /** The last eight bytes of the name, which must have so many. */
    public long lastWordOfName() {
        return (long) WORDS.get(name, nameLength - Long.BYTES);
    }

    /** For a caller that has read some cells itself, whose names differ only in their last eight bytes. The reader then stands on none. */
    public void skipTo(int end, long lastWordOfName) {
        in.skip(end - in.position());
        WORDS.set(name, nameLength - Long.BYTES, lastWordOfName);
    }

    /** Where the cells end in {@link #array}. */
    public int limit() {
        return in.position() + in.remaining();
    }

    private void takeNeighbour(byte[] bytes, int at) {
        shared = bytes[at];
        name[shared] = bytes[at + 2];
        valueLength = bytes[at + 3] - 1;
        valueStart = at + 4;
        in.skip(4 + Math.max(valueLength, 0));
    }

    private boolean nextOfAnyShape() {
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
        if (suffix == 1) {
            name[shared] = in.array()[suffixStart];
        } else {
            System.arraycopy(in.array(), suffixStart, name, shared, suffix);
        }
        valueLength = in.readVarInt() - 1;
        valueStart = in.skip(Math.max(valueLength, 0));
        return true;
    }

    /** Moves on to the next cell whose name is not before this one, if there is any. */
    public boolean seek(byte[] target) {
        passedUntil = in.position();
        passedMatch = 0;
        if (nameLength > 0 && compareTo(target) >= 0) {
            return next();
        }
        int matched = matching(name, 0, nameLength, target, 0);
        while (in.remaining() > 0) {
            matched = passShortCells(target, matched);
            if (!next()) {
                break;
            }
            if (compareTo(target) >= 0) {
                return true;
            }
            matched = matching(name, 0, nameLength, target, 0);
            passedUntil = in.position();
            passedMatch = matched;
        }
        return false;
    }

    /**
     * Passes the cells before a name, as long as each of their lengths takes one byte. Most of a read's time goes here, so no
     * name is put together: a cell that shares more with the one before than that did with the target is before it too.
     *
     * @param lastMatch how much of the target the name before has
     * @return the same for the last cell passed. That much of {@link #name} is right, which is all that the next cell uses.
     */
    private int passShortCells(byte[] target, int lastMatch) {
        byte[] bytes = in.array();
        int start = in.position();
        int limit = start + in.remaining();
        int at = start;
        int matched = lastMatch;
        int length = nameLength;
        while (at + 2 < limit) {
            int common = bytes[at];
            int suffix = bytes[at + 1];
            int valueAt = at + 2 + suffix;
            if ((common | suffix) < 0 || common > length || valueAt >= limit) {
                break;
            }
            int size = bytes[valueAt];
            int end = valueAt + Math.max(size, 1);
            if (size < 0 || end > limit) {
                break;
            }
            if (common <= matched) {
                int next = matchIfBefore(bytes, at, target);
                if (next < 0) {
                    break;
                }
                matched = next;
            }
            length = common + suffix;
            at = suffix == 1
                    ? endOfNeighbours(bytes, at, end - at, limit, lastByteBound(common, matched, target))
                    : end;
        }
        if (at > start) {
            if (name.length < length) {
                name = new byte[2 * length];
            }
            System.arraycopy(target, 0, name, 0, matched);
            // The next cell may take more of this one's name, but then it is before the target as well, as this makes
            // it look.
            Arrays.fill(name, matched, length, (byte) 0);
            nameLength = length;
            passedUntil = at;
            passedMatch = matched;
            in.skip(at - start);
        }
        return matched;
    }

    /** A cell that shares so much with one before a target, and adds one byte, is before the target too if that byte is below this. */
    private static int lastByteBound(int common, int matched, byte[] target) {
        return common > matched ? ANY_BYTE : common == matched ? target[common] & 0xFF : 0;
    }

    /**
     * Where the row of cells ends that follow one with a suffix of one byte, have the same three lengths, and have last bytes below a bound.
     * Each such cell begins with four bytes, which are read as one number.
     */
    private static int endOfNeighbours(byte[] bytes, int first, int stride, int limit, int bound) {
        int lengths = (int) HEADERS.get(bytes, first) & LENGTHS;
        int next = first + stride;
        while (next + stride <= limit) {
            int header = (int) HEADERS.get(bytes, next);
            if ((header & LENGTHS) != lengths || (header >>> 16 & 0xFF) >= bound) {
                break;
            }
            next += stride;
        }
        return next;
    }

    /** Whether another cell follows in its array. */
    public boolean hasFollower() {
        return in.remaining() > 0;
    }

    /** The most that the name and the value take together, of any cell that {@link CellWriter#addFollowing} copies from here. */
    public int mostBytesOfAFollower() {
        return name.length + Byte.MAX_VALUE;
    }

    /**
     * Moves over the cells that follow in the same state, for a caller that copies them as they lie. It takes none that is a
     * deletion or is not before a bound, and no more once it has passed so many bytes. It may stop sooner.
     */
    void passLiveCells(byte[] bound, int maxBytes) {
        byte[] bytes = in.array();
        int start = in.position();
        int limit = start + in.remaining();
        int state = CellNames.stateLength(name, nameLength);
        int matched = matching(name, 0, nameLength, bound, 0);
        int at = start;
        while (at + 2 < limit && at - start < maxBytes) {
            int common = bytes[at];
            int suffix = bytes[at + 1];
            int sizeAt = at + 2 + suffix;
            if (common < state
                    || common > nameLength
                    || suffix < 0
                    || common + suffix > name.length
                    || sizeAt >= limit) {
                break;
            }
            int size = bytes[sizeAt];
            if (size <= 0 || sizeAt + size > limit) {
                break;
            }
            if (common <= matched && (matched = matchIfBefore(bytes, at, bound)) < 0) {
                break;
            }
            int end = Math.min(limit - start, maxBytes) + start;
            if (suffix == 1) {
                int stride = 3 + size;
                at = endOfNeighbours(bytes, at, stride, end, lastByteBound(common, matched, bound)) - stride;
            } else if (common > matched) {
                at = lastOfSameShape(bytes, at, end);
            }
            sizeAt = at + 2 + suffix;
            for (int i = 0; i < suffix; i++) {
                name[common + i] = bytes[at + 2 + i];
            }
            shared = common;
            nameLength = common + suffix;
            valueStart = sizeAt + 1;
            valueLength = size - 1;
            at = sizeAt + size;
        }
        in.skip(at - start);
    }

    /**
     * Where the last starts of a row of cells whose three short lengths are all the same, as they are for numbered entries of one size. Each
     * replaces the whole suffix of the one before. The processor need not wait for one cell's lengths to find the next, which makes this several times quicker.
     */
    private static int lastOfSameShape(byte[] bytes, int first, int limit) {
        byte common = bytes[first];
        byte suffix = bytes[first + 1];
        byte size = bytes[first + 2 + suffix];
        int stride = 2 + suffix + size;
        if (suffix == 1) {
            return endOfNeighbours(bytes, first, stride, limit, ANY_BYTE) - stride;
        }
        int next = first + stride;
        while (next + stride <= limit
                && bytes[next] == common
                && bytes[next + 1] == suffix
                && bytes[next + 2 + suffix] == size) {
            next += stride;
        }
        return next - stride;
    }

    /**
     * How much of a target's name a cell with short lengths has; or -1 if it is not before the target. The part that it shares
     * with the cell before must be the target's.
     */
    private static int matchIfBefore(byte[] bytes, int at, byte[] target) {
        int suffix = bytes[at + 1];
        int same = matching(bytes, at + 2, suffix, target, bytes[at]);
        int next = bytes[at] + same;
        boolean isBefore =
                next < target.length && (same == suffix || (bytes[at + 2 + same] & 0xFF) < (target[next] & 0xFF));
        return isBefore ? next : -1;
    }

    /** How many of some bytes equal those of a name from a position on. */
    private static int matching(byte[] bytes, int start, int length, byte[] target, int from) {
        int most = Math.min(length, target.length - from);
        int same = 0;
        while (same < most && bytes[start + same] == target[from + same]) {
            same++;
        }
        return same;
    }

    /** Whether some encoded cells begin with all the names of others, spelt in the same way. */
    public static boolean beginsWithNames(
            byte[] cells, int start, int length, byte[] others, int othersStart, int othersLength) {
        ByteReader mine = new ByteReader(cells, start, length);
        ByteReader theirs = new ByteReader(others, othersStart, othersLength);
        while (theirs.remaining() > 0) {
            if (mine.remaining() == 0 || mine.readVarInt() != theirs.readVarInt()) {
                return false;
            }
            int suffix = theirs.readVarInt();
            if (mine.readVarInt() != suffix) {
                return false;
            }
            int at = mine.skip(suffix);
            int otherAt = theirs.skip(suffix);
            if (!Arrays.equals(cells, at, at + suffix, others, otherAt, otherAt + suffix)) {
                return false;
            }
            mine.skip(Math.max(mine.readVarInt() - 1, 0));
            theirs.skip(Math.max(theirs.readVarInt() - 1, 0));
        }
        return true;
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
