package dev.tidewater.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads one value for a {@link RecordCodec}. It believes no length beyond the bytes that are left, and bounds the depth. */
final class ValueReader {
    static final int MAX_DEPTH = 128;

    private final byte[] bytes;
    private final int end;
    private int position;
    private int depth;

    ValueReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.end = offset + length;
    }

    void descend() {
        if (++depth > MAX_DEPTH) {
            throw new BadRecordException("values are nested more than " + MAX_DEPTH + " deep");
        }
    }

    void ascend() {
        depth--;
    }

    /** The outermost record ends with the bytes, and has no mark to say so. */
    boolean isAtEndOfOutermost() {
        return position == end && depth == 1;
    }

    void requireEnd() {
        if (position < end) {
            throw new BadRecordException((end - position) + " bytes follow the end of a value");
        }
    }

    int readByte() {
        if (position == end) {
            throw new BadRecordException("the bytes end in the middle of a value");
        }
        return bytes[position++] & 0xFF;
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; shift < 56; shift += 7) {
            long next = readByte();
            value |= (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        return value | (long) readByte() << 56;
    }

    long readSigned() {
        long zigzag = readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    long readSigned(long min, long max) {
        long value = readSigned();
        if (value < min || value > max) {
            throw new BadRecordException("a number is not between " + min + " and " + max);
        }
        return value;
    }

    int readInt() {
        return (int) readSigned(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    long readFixed(int width) {
        long bits = 0;
        for (int i = 0; i < width; i++) {
            bits = bits << 8 | readByte();
        }
        return bits;
    }

    /** A number of bytes, or of things that take at least one each. */
    int readCount() {
        long count = readVarint();
        if (count < 0 || count > end - position) {
            throw new BadRecordException("a length goes beyond the " + (end - position) + " bytes that are left");
        }
        return (int) count;
    }

    byte[] readSized() {
        int length = readCount();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    /** A reader of the next sized part, which this one passes over. */
    ValueReader readPart() {
        int length = readCount();
        position += length;
        return new ValueReader(bytes, position - length, length);
    }

    String readString() {
        int length = readCount();
        int start = position;
        position += length;
        for (int i = start; i < position; i++) {
            if (bytes[i] < 0) {
                return new ValueReader(bytes, start, length).readChars();
            }
        }
        return new String(bytes, start, length, StandardCharsets.ISO_8859_1);
    }

    private String readChars() {
        StringBuilder text = new StringBuilder(end - position);
        while (position < end) {
            long next = readVarint();
            if (next != (char) next) {
                throw new BadRecordException("a string holds something that is not a character");
            }
            text.append((char) next);
        }
        return text.toString();
    }

    /** Passes over a value whose type is not known any more. */
    void skip(WireKind kind) {
        switch (kind.shape) {
            case NOTHING -> {}
            case VARINT -> readVarint();
            case FOUR_BYTES -> readFixed(Float.BYTES);
            case EIGHT_BYTES -> readFixed(Double.BYTES);
            case SIZED -> readPart();
            case FIELDS -> RecordType.skip(this);
            case NAME_AND_FIELDS -> {
                readPart();
                RecordType.skip(this);
            }
            case COLUMN -> Containers.skip(this, 1);
            case TWO_COLUMNS -> Containers.skip(this, 2);
        }
    }
}
