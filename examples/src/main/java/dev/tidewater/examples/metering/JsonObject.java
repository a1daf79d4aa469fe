package dev.tidewater.examples.metering;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Writes one small, flat JSON object, whose names and words are ASCII that needs no escaping. It is here
 * only for speed: see {@code journal/metering-json.md}.
 */
final class JsonObject {
    private static final HexFormat HEX = HexFormat.of();

    /** Enough for a usage result with every number at its largest. */
    private static final int MAX_BYTES = 256;

    private final byte[] bytes = new byte[MAX_BYTES];
    private int size;

    /** The value must not be negative. */
    JsonObject number(String name, long value) {
        name(name);
        int digits = 1;
        for (long rest = value / 10; rest > 0; rest /= 10) {
            digits++;
        }
        long rest = value;
        for (int i = digits - 1; i >= 0; i--) {
            bytes[size + i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        size += digits;
        return this;
    }

    JsonObject hex(String name, long value) {
        return word(name, HEX.toHexDigits(value));
    }

    JsonObject word(String name, String value) {
        name(name);
        quote(value);
        return this;
    }

    byte[] finish() {
        bytes[size++] = '}';
        return Arrays.copyOf(bytes, size);
    }

    private void name(String name) {
        bytes[size] = (byte) (size == 0 ? '{' : ',');
        size++;
        quote(name);
        bytes[size++] = ':';
    }

    // Deprecated because it drops each character's high byte, which for ASCII is what makes it a plain copy.
    @SuppressWarnings("deprecation")
    private void quote(String text) {
        bytes[size++] = '"';
        text.getBytes(0, text.length(), bytes, size);
        size += text.length();
        bytes[size++] = '"';
    }
}
