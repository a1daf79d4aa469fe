package dev.tidewater.codecs;

import java.util.Arrays;

/** Builds the text of {@link PlainJson}. */
final class PlainJsonWriter {
    private static final int MOST_DIGITS = 19;

    private byte[] bytes;
    private int size;

    PlainJsonWriter(int capacity) {
        bytes = new byte[capacity];
    }

    /** Whether JSON has a character as the one byte that it is. */
    static boolean isPlain(int character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }

    void put(char mark) {
        reserve(1);
        bytes[size++] = (byte) mark;
    }

    void put(byte[] text) {
        reserve(text.length);
        System.arraycopy(text, 0, bytes, size, text.length);
        size += text.length;
    }

    void putInteger(long number) {
        if (number < 0) {
            put('-');
        }
        // Every long has a negative of the same size, but the least has no positive.
        long rest = number < 0 ? number : -number;
        int digits = 1;
        for (long bound = -10; digits < MOST_DIGITS && rest <= bound; bound *= 10) {
            digits++;
        }
        reserve(digits);
        for (int at = size + digits - 1; at >= size; at--) {
            bytes[at] = (byte) ('0' - rest % 10);
            rest /= 10;
        }
        size += digits;
    }

    /** Returns false if the text is too long or has a character that is not plain. */
    boolean putQuoted(String text) {
        if (text.length() > PlainJson.MOST_TEXT_LENGTH) {
            return false;
        }
        put('"');
        reserve(text.length());
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            if (!isPlain(character)) {
                return false;
            }
            bytes[size++] = (byte) character;
        }
        put('"');
        return true;
    }

    byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), 2 * bytes.length));
        }
    }
}
