package dev.tidewater.engine.wire;

import java.util.Arrays;

/** A growable buffer. Fixed-width numbers are big-endian. */
public final class ByteWriter {
    private byte[] bytes;
    private int size;

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** The backing array, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Empties it, and gives back memory that its last contents did not come near needing. */
    public void clear() {
        if (bytes.length > 4096 && size < bytes.length / 16) {
            bytes = new byte[bytes.length / 2];
        }
        size = 0;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeInt(int value) {
        reserve(Integer.BYTES);
        for (int shift = 24; shift >= 0; shift -= 8) {
            bytes[size++] = (byte) (value >>> shift);
        }
        return this;
    }

    /** Seven bits a byte, low bits first. A negative number takes ten bytes. */
    public ByteWriter writeVarLong(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    public ByteWriter write(byte[] source) {
        return write(source, 0, source.length);
    }

    public ByteWriter write(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
        return this;
    }

    /** The length, then the bytes. */
    public ByteWriter writeSized(byte[] source) {
        return writeVarLong(source.length).write(source);
    }

    /**
     * Moves the last entry, which starts at {@code start}, onto an earlier one if the two are alike in all but their last
     * {@code freeBytes}. Entries must start with their length, or with something that fixes it.
     */
    public boolean overwrite(int earlier, int start, int freeBytes) {
        int fixedBytes = size - start - freeBytes;
        boolean alike = Arrays.equals(bytes, earlier, earlier + fixedBytes, bytes, start, start + fixedBytes);
        if (alike) {
            System.arraycopy(bytes, start, bytes, earlier, size - start);
            size = start;
        }
        return alike;
    }

    /** Takes in bytes that the caller has put into the room that it {@linkplain #reserve reserved}. */
    public void advance(int length) {
        size += length;
    }

    /** Makes room in the {@linkplain #array array} for so many more bytes. */
    public void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
        }
    }
}
