package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.wire.ByteReader;
import java.util.Arrays;

/** The verified, uncompressed content of a block. */
record Block(byte[] bytes, int offset, int length) {
    ByteReader reader() {
        return new ByteReader(bytes, offset, length);
    }

    /** The same content in an array of its own, so that keeping it does not keep its neighbours. */
    Block detached() {
        return length == bytes.length ? this : new Block(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
    }
}
