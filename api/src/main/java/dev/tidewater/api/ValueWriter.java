package dev.tidewater.api;

import java.util.Arrays;

/** Collects the bytes of one value for a {@link RecordCodec}. */
final class ValueWriter {
    private byte[] bytes = new byte[64];
    private int size;
    private int depth;

    /** An empty writer for a part of this one's value. */
    ValueWriter aside() {
        ValueWriter aside = new ValueWriter();
        aside.depth = depth;
        return aside;
    }

    /** Nothing is written that a reader would refuse. */
    void descend() {
        if (++depth > ValueReader.MAX_DEPTH) {
            throw new IllegalArgumentException("records and collections are nested more than " + ValueReader.MAX_DEPTH
                    + " deep, or one contains itself; keep a long chain in a list");
        }
    }

    void ascend() {
        depth--;
    }

    void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    /** Seven bits a byte, lowest first, and eight in the ninth. */
    void writeVarint(long value) {
        reserve(9);
        byte[] to = bytes;
        int at = size;
        long rest = value;
        for (int i = 0; i < 8 && (rest & ~0x7FL) != 0; i++) {
            to[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        to[at++] = (byte) rest;
        size = at;
    }

    void writeSigned(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    void writeFixed(long bits, int width) {
        reserve(width);
        for (int shift = 8 * (width - 1); shift >= 0; shift -= 8) {
            bytes[size++] = (byte) (bits >>> shift);
        }
    }

    void writeRaw(byte[] more) {
        reserve(more.length);
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
    }

    void writeSized(byte[] more) {
        writeVarint(more.length);
        writeRaw(more);
    }

    /** Each char is a varint. That is ASCII for ASCII, and unlike UTF-8 it keeps half of a surrogate pair. */
    void writeString(String text) {
        long length = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            length += c < 1 << 7 ? 1 : c < 1 << 14 ? 2 : 3;
        }
        writeVarint(length);
        if (length > text.length()) {
            text.chars().forEach(this::writeVarint);
            return;
        }
        reserve(text.length());
        for (int i = 0; i < text.length(); i++) {
            bytes[size + i] = (byte) text.charAt(i);
        }
        size += text.length();
    }

    void dropLastByte() {
        size--;
    }

    /** Returns what has been written, and starts again. */
    byte[] take() {
        byte[] taken = Arrays.copyOf(bytes, size);
        size = 0;
        return taken;
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, Math.addExact(size, more)));
        }
    }
}
