package dev.tidewater.codecs;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads just what a {@link PlainJsonWriter} writes. Anything else gives null or false, whether or not it is valid JSON. */
final class PlainJsonReader {
    /** So many cannot overflow a long. */
    private static final int MOST_DIGITS = 18;

    private final byte[] bytes;
    private final int end;
    private int at;

    PlainJsonReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.at = offset;
        this.end = offset + length;
    }

    boolean isAtEnd() {
        return at == end;
    }

    boolean take(char mark) {
        boolean isNext = at < end && bytes[at] == mark;
        at += isNext ? 1 : 0;
        return isNext;
    }

    boolean take(byte[] text) {
        boolean isNext = text.length <= end - at && Arrays.equals(bytes, at, at + text.length, text, 0, text.length);
        at += isNext ? text.length : 0;
        return isNext;
    }

    @Nullable
    Long takeInteger() {
        boolean isNegative = take('-');
        int start = at;
        long number = 0;
        while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
            number = 10 * number + (bytes[at++] - '0');
        }
        int digits = at - start;
        if (digits == 0 || digits > MOST_DIGITS || (digits > 1 && bytes[start] == '0')) {
            return null;
        }
        return isNegative ? -number : number;
    }

    @Nullable
    String takeQuoted() {
        if (!take('"')) {
            return null;
        }
        int start = at;
        while (at < end && PlainJsonWriter.isPlain(bytes[at])) {
            at++;
        }
        int length = at - start;
        return length <= PlainJson.MOST_TEXT_LENGTH && take('"')
                ? new String(bytes, start, length, StandardCharsets.ISO_8859_1)
                : null;
    }
}
