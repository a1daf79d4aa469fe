package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The verified content of a block. It never changes. A compressed one is expanded only where it is read, so a scan that has fetched many
 * needs one array for them all.
 */
final class Block {
    interface Expander {
        /** Writes all of the first so many bytes of an array, and no others. */
        void expand(ByteReader compressed, byte[] content, int length);
    }

    private final byte[] bytes;
    private final int offset;
    private final int length;
    private final @Nullable Expander expander;
    private final int contentLength;

    Block(byte[] bytes, int offset, int length) {
        this(bytes, offset, length, null, length);
    }

    Block(byte[] bytes, int offset, int length, @Nullable Expander expander, int contentLength) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        this.expander = expander;
        this.contentLength = contentLength;
    }

    /** The memory that its own bytes take. */
    int heldBytes() {
        return length;
    }

    ByteReader reader() {
        Block plain = expanded();
        return new ByteReader(plain.bytes, plain.offset, plain.length);
    }

    /** Puts a cursor before its first group. The groups are good until the scratch is used again. */
    Groups open(Groups cursor, ByteWriter scratch) {
        if (expander == null) {
            return cursor.reset(bytes, offset, length);
        }
        if (scratch.array().length < contentLength) {
            // The next may be a little longer.
            scratch.reserve(contentLength + contentLength / 16);
        }
        expander.expand(new ByteReader(bytes, offset, length), scratch.array(), contentLength);
        return cursor.reset(scratch.array(), 0, contentLength);
    }

    /** For one that may be read again and again. */
    Block expanded() {
        if (expander == null) {
            return this;
        }
        byte[] content = new byte[contentLength];
        expander.expand(new ByteReader(bytes, offset, length), content, contentLength);
        return new Block(content, 0, contentLength);
    }

    /** The same content in an array of its own, so that keeping it does not keep its neighbours. */
    Block detached() {
        return expander != null || length == bytes.length
                ? expanded()
                : new Block(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
    }
}
