package dev.tidewater.api;

import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** A value as the lowest bytes of a long, big-endian. */
final class FixedWidth<T> implements Codec<T> {
    private final String format;
    private final String noun;
    private final int width;
    private final ToLongFunction<T> toBits;
    private final LongFunction<T> fromBits;

    FixedWidth(String format, String noun, int width, ToLongFunction<T> toBits, LongFunction<T> fromBits) {
        this.format = format;
        this.noun = noun;
        this.width = width;
        this.toBits = toBits;
        this.fromBits = fromBits;
    }

    @Override
    public byte[] encode(T value) {
        long bits = toBits.applyAsLong(value);
        byte[] bytes = new byte[width];
        for (int i = width - 1; i >= 0; i--) {
            bytes[i] = (byte) bits;
            bits >>>= Byte.SIZE;
        }
        return bytes;
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        if (length != width) {
            throw new BadRecordException(noun + " takes " + width + " bytes, not " + length);
        }
        long bits = 0;
        for (int i = 0; i < width; i++) {
            bits = bits << Byte.SIZE | Byte.toUnsignedLong(bytes[offset + i]);
        }
        return fromBits.apply(bits);
    }

    @Override
    public String format() {
        return format;
    }
}
