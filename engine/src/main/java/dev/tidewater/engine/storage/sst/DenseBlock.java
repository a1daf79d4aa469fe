package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Compresses a data block that is mostly cells of one length, as histories and lists of numbers are. Such cells are the rows of a table, and many of
 * its columns never change: the lengths, and the high bytes of each number. Those repeats are too short for LZ4, and are far quicker to put back.
 *
 * <pre>
 * block = (plain, table)..., plain
 * plain = length, bytes
 * table = row length, rows, mask, column...
 * </pre>
 *
 * <p>A table's rows follow the last row's length of the bytes before it, and equal those but where the mask has a bit. Adjacent bits make a column of 8, 4, 2
 * or 1 bytes, the widest first, which has those bytes of each row. If the row length has its high bit set, the mask's first byte instead goes up by one in each row.
 * See journal/decisions/cost-of-a-scan.md.
 */
final class DenseBlock {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_ROW_BYTES = Long.SIZE;

    private static final int COUNTS = 0x80;

    /** A smaller table would save little, and be slow to read. */
    private static final int MIN_ROWS = 8;

    private final byte[] content;
    private final ByteWriter out;
    private int writtenUntil;

    private DenseBlock(byte[] content, ByteWriter out) {
        this.content = content;
        this.out = out;
    }

    /** Appends the dense form of some groups. If they have no table, it appends nothing and returns false. */
    static boolean write(ByteWriter groups, ByteWriter out) {
        // Rows are compared a word at a time.
        groups.reserve(Long.BYTES);
        DenseBlock block = new DenseBlock(groups.array(), out);
        CellReader cell = new CellReader();
        for (Groups group = new Groups().reset(groups.array(), 0, groups.size()); group.next(); ) {
            if (group.cellsLength() > MIN_ROWS * CellReader.NEIGHBOUR_HEADER_BYTES) {
                block.addTablesOf(cell.reset(group));
            }
        }
        if (block.writtenUntil == 0) {
            return false;
        }
        block.addPlainUntil(groups.size());
        return true;
    }

    /** Writes all of the first so many bytes of an array, and no others. */
    static void read(ByteReader in, byte[] content, int length) {
        int at = readPlain(in, content, 0, length);
        while (in.remaining() > 0) {
            at = readPlain(in, content, readTable(in, content, at, length), length);
        }
        if (at != length) {
            throw new MalformedException("a dense block holds less than it says");
        }
    }

    private void addTablesOf(CellReader cell) {
        int first = cell.end();
        int rowBytes = 0;
        int start = first;
        for (; cell.next(); start = cell.end()) {
            if (cell.end() - start != rowBytes) {
                addTable(first, start, rowBytes);
                first = start;
                rowBytes = cell.end() - start;
            }
            if (rowBytes == cell.neighbourBytes()) {
                cell.passNeighbours();
            }
        }
        addTable(first, start, rowBytes);
    }

    /** For the rows between two positions. The first of them stays plain. */
    private void addTable(int first, int end, int rowBytes) {
        if (rowBytes == 0 || rowBytes > MAX_ROW_BYTES || end - first <= MIN_ROWS * rowBytes) {
            return;
        }
        int start = first + rowBytes;
        int rows = (end - start) / rowBytes;
        long mask = changingBytes(first, end, rowBytes);
        addPlainUntil(start);
        boolean counts = goesUpByOne(first + Long.numberOfTrailingZeros(mask), rowBytes, rows);
        out.writeByte(counts ? COUNTS | rowBytes : rowBytes).writeVarLong(rows).writeVarLong(mask);
        out.reserve(rows * Long.bitCount(mask));
        for (mask = counts ? mask & (mask - 1) : mask; mask != 0; mask = withoutFirstColumn(mask)) {
            int width = widthOfFirstColumn(mask);
            int column = start + Long.numberOfTrailingZeros(mask);
            copyColumn(content, column, rowBytes, out.array(), out.size(), width, width, rows);
            out.advance(rows * width);
        }
        writtenUntil = end;
    }

    private long changingBytes(int first, int end, int rowBytes) {
        long mask = 0;
        for (int offset = 0; offset < rowBytes; offset += Long.BYTES) {
            long model = (long) LONGS.get(content, first + offset);
            long changes = 0;
            for (int at = first + offset; at < end; at += rowBytes) {
                changes |= (long) LONGS.get(content, at) ^ model;
            }
            for (int i = offset; i < rowBytes && changes != 0; i++, changes >>>= Byte.SIZE) {
                mask |= (changes & 0xFF) == 0 ? 0 : 1L << i;
            }
        }
        return mask;
    }

    /** The last byte of a name does so in a list, and in a history with no gaps. */
    private boolean goesUpByOne(int first, int rowBytes, int rows) {
        for (int row = 1, at = first + rowBytes; row <= rows; row++, at += rowBytes) {
            if (content[at] != (byte) (content[first] + row)) {
                return false;
            }
        }
        return true;
    }

    private void addPlainUntil(int end) {
        out.writeVarLong(end - (long) writtenUntil).write(content, writtenUntil, end - writtenUntil);
    }

    private static int readPlain(ByteReader in, byte[] content, int at, int limit) {
        int length = in.readVarInt();
        if (length > limit - at) {
            throw new MalformedException("a dense block holds more than it says");
        }
        System.arraycopy(in.array(), in.skip(length), content, at, length);
        return at + length;
    }

    private static int readTable(ByteReader in, byte[] content, int start, int limit) {
        int head = in.readByte();
        int rowBytes = head & ~COUNTS;
        int rows = in.readVarInt();
        long mask = in.readVarLong();
        if (mask == 0
                || rowBytes > start
                || rowBytes < Long.SIZE - Long.numberOfLeadingZeros(mask)
                || (long) rows * rowBytes > limit - start) {
            throw new MalformedException("a table does not fit its dense block");
        }
        int first = start - rowBytes;
        int end = start + rows * rowBytes;
        for (int at = start; at < end; ) {
            int length = Math.min(at - first, end - at);
            System.arraycopy(content, first, content, at, length);
            at += length;
        }
        if (head >= COUNTS) {
            countUp(content, first + Long.numberOfTrailingZeros(mask), rowBytes, rows);
            mask &= mask - 1;
        }
        for (; mask != 0; mask = withoutFirstColumn(mask)) {
            int width = widthOfFirstColumn(mask);
            int column = start + Long.numberOfTrailingZeros(mask);
            copyColumn(in.array(), in.skip(rows * width), width, content, column, rowBytes, width, rows);
        }
        return end;
    }

    private static void countUp(byte[] content, int first, int rowBytes, int rows) {
        int number = content[first];
        for (int row = 0, at = first + rowBytes; row < rows; row++, at += rowBytes) {
            content[at] = (byte) ++number;
        }
    }

    private static int widthOfFirstColumn(long mask) {
        int adjacentBits = Long.numberOfTrailingZeros(~(mask >>> Long.numberOfTrailingZeros(mask)));
        return Integer.highestOneBit(Math.min(adjacentBits, Long.BYTES));
    }

    private static long withoutFirstColumn(long mask) {
        return mask & ~(((1L << widthOfFirstColumn(mask)) - 1) << Long.numberOfTrailingZeros(mask));
    }

    private static void copyColumn(
            byte[] from, int fromStart, int fromStep, byte[] to, int toStart, int toStep, int width, int rows) {
        int source = fromStart;
        int target = toStart;
        switch (width) {
            case Long.BYTES -> {
                for (int row = 0; row < rows; row++, source += fromStep, target += toStep) {
                    LONGS.set(to, target, (long) LONGS.get(from, source));
                }
            }
            case Integer.BYTES -> {
                for (int row = 0; row < rows; row++, source += fromStep, target += toStep) {
                    INTS.set(to, target, (int) INTS.get(from, source));
                }
            }
            case Short.BYTES -> {
                for (int row = 0; row < rows; row++, source += fromStep, target += toStep) {
                    SHORTS.set(to, target, (short) SHORTS.get(from, source));
                }
            }
            default -> {
                for (int row = 0; row < rows; row++, source += fromStep, target += toStep) {
                    to[target] = from[source];
                }
            }
        }
    }
}
