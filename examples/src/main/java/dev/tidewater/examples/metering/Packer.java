package dev.tidewater.examples.metering;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes the numbers of a stored value, for an {@link Unpacker} to read. */
final class Packer {
    static final int MAX_NUMBER_BYTES = 10;

    private final byte[] bytes;
    private int size;

    Packer(int maxNumbers) {
        bytes = new byte[maxNumbers * MAX_NUMBER_BYTES];
    }

    /** Seven bits a byte, so that small numbers are short. */
    Packer varint(long value) {
        int at = size;
        long rest = value;
        while ((rest >>> 7) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    /** Eight bytes, for hashes. */
    Packer fixed(long value) {
        ByteBuffer.wrap(bytes).putLong(size, value);
        size += Long.BYTES;
        return this;
    }

    byte[] finish() {
        return Arrays.copyOf(bytes, size);
    }
}
