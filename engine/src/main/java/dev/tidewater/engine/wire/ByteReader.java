package dev.tidewater.engine.wire;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, and throws {@link MalformedException} rather than leave its bounds. */
public final class ByteReader {
    private byte[] bytes;
    private int position;
    private int limit;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    public void reset(byte[] newBytes, int offset, int length) {
        bytes = newBytes;
        position = offset;
        limit = offset + length;
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public int readInt() {
        int at = skip(Integer.BYTES);
        return (bytes[at] << 24)
                | ((bytes[at + 1] & 0xFF) << 16)
                | ((bytes[at + 2] & 0xFF) << 8)
                | (bytes[at + 3] & 0xFF);
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number runs past ten bytes");
    }

    /** A number from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        if (position < limit && bytes[position] >= 0) {
            return bytes[position++];
        }
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedException(value + " is not a size");
        }
        return (int) value;
    }

    public byte[] readSized() {
        int length = readVarInt();
        int at = skip(length);
        return Arrays.copyOfRange(bytes, at, at + length);
    }

    /** Passes over some bytes and returns where they start. */
    public int skip(int length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedException("wanted " + length + " bytes where " + remaining() + " are left");
        }
        int start = position;
        position += length;
        return start;
    }
}
