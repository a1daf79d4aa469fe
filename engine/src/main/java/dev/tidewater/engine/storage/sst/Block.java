package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;

/**
 * The verified content of a block. It never changes. A {@link DenseBlock} is expanded only where it is read, so that a scan can use one array
 * for all of its blocks.
 */
final class Block {
    private static final int NOT_DENSE = -1;

    private final byte[] bytes;
    private final int offset;
    private final int length;
    private final int expandedLength;

    Block(byte[] bytes, int offset, int length) {
        this(bytes, offset, length, NOT_DENSE);
    }

    /** For a dense one. */
    Block(byte[] bytes, int offset, int length, int expandedLength) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        this.expandedLength = expandedLength;
    }

    /** The memory that its own bytes take. */
    int heldBytes() {
        return length;
    }

    ByteReader reader() {
        return expandedLength == NOT_DENSE
                ? new ByteReader(bytes, offset, length)
                : new ByteReader(expandInto(new ByteWriter(expandedLength)));
    }

    /** Puts a cursor before its first group. The groups are good until the scratch is used again. */
    Groups open(Groups cursor, ByteWriter scratch) {
        return expandedLength == NOT_DENSE
                ? cursor.reset(bytes, offset, length)
                : cursor.reset(expandInto(scratch), 0, expandedLength);
    }

    /** The same content in an array of its own, so that keeping it does not keep its neighbours. */
    Block detached() {
        return length == bytes.length
                ? this
                : new Block(Arrays.copyOfRange(bytes, offset, offset + length), 0, length, expandedLength);
    }

    private byte[] expandInto(ByteWriter scratch) {
        scratch.truncate(0);
        if (scratch.array().length < expandedLength) {
            // The next may be a little longer.
            scratch.reserve(expandedLength + expandedLength / 16);
        }
        DenseBlock.read(new ByteReader(bytes, offset, length), scratch.array(), expandedLength);
        return scratch.array();
    }
}
