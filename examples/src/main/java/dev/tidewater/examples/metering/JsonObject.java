package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes one small JSON object in which nothing needs escaping and no number is negative. */
final class JsonObject {
    static final int MAX_BYTES = 256;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** A field's name of up to 12 characters, with its punctuation, as the two words that are written for it. */
    record Name(long first, long second, int length) {
        static Name of(String name) {
            byte[] text = Codecs.STRING.encode(",\"" + name + "\":");
            byte[] padded = Arrays.copyOf(text, 2 * Long.BYTES);
            return new Name((long) WORD.get(padded, 0), (long) WORD.get(padded, Long.BYTES), text.length);
        }
    }

    private final byte[] bytes = new byte[MAX_BYTES];
    private int size;

    JsonObject number(Name name, long value) {
        size = digits(begin(name), value);
        return this;
    }

    /** An array of them, which must not be empty. */
    JsonObject numbers(Name name, long[] values) {
        int start = begin(name);
        size = start;
        for (long value : values) {
            bytes[size] = ',';
            size = digits(size + 1, value);
        }
        bytes[start] = '[';
        bytes[size++] = ']';
        return this;
    }

    /** Returns where they end. */
    private int digits(int start, long value) {
        int end = start + 1;
        for (long rest = value / 10; rest > 0; rest /= 10) {
            end++;
        }
        long rest = value;
        for (int at = end - 1; at >= start; at--) {
            bytes[at] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        return end;
    }

    /** Sixteen lower-case digits, in quotes. */
    JsonObject hex(Name name, long value) {
        int start = begin(name);
        bytes[start] = '"';
        WORD.set(bytes, start + 1, hexDigits(value >>> 32));
        WORD.set(bytes, start + 9, hexDigits(value & 0xFFFF_FFFFL));
        bytes[start + 17] = '"';
        size = start + 18;
        return this;
    }

    byte[] finish() {
        bytes[0] = '{';
        bytes[size] = '}';
        return Arrays.copyOf(bytes, size + 1);
    }

    private int begin(Name name) {
        WORD.set(bytes, size, name.first());
        WORD.set(bytes, size + Long.BYTES, name.second());
        return size + name.length();
    }

    /** Spreads eight nibbles over eight bytes and makes digits of all at once, with no branch to mispredict. */
    private static long hexDigits(long half) {
        long nibbles = (half | half << 16) & 0x0000_FFFF_0000_FFFFL;
        nibbles = (nibbles | nibbles << 8) & 0x00FF_00FF_00FF_00FFL;
        nibbles = (nibbles | nibbles << 4) & 0x0F0F_0F0F_0F0F_0F0FL;
        long letters = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return nibbles + 0x3030_3030_3030_3030L + letters * ('a' - '0' - 10);
    }
}
