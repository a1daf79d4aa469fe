package dev.tidewater.examples.metering;

import java.nio.ByteBuffer;

/** Reads what a {@link Packer} wrote. */
final class Unpacker {
    private final byte[] bytes;
    private int position;

    Unpacker(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    long fixed() {
        long value = ByteBuffer.wrap(bytes).getLong(position);
        position += Long.BYTES;
        return value;
    }

    int position() {
        return position;
    }
}
