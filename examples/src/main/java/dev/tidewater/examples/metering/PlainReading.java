package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import dev.tidewater.examples.metering.Event.Reading;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a valid reading of exactly the form <code>{"ts":1,"wh":2,"volts":3}</code>. It rejects nothing: whatever
 * else comes is for {@link EventParser} to judge. See {@code journal/decisions/metering-json.md} for what this saves.
 */
final class PlainReading {
    private static final long NO_MATCH = -1;
    private static final byte[] TS = Codecs.STRING.encode("{\"ts\":");
    private static final byte[] WH = Codecs.STRING.encode(",\"wh\":");
    private static final byte[] VOLTS = Codecs.STRING.encode(",\"volts\":");

    private final byte[] bytes;
    private final int end;
    private int position;

    private PlainReading(byte[] bytes, int position, int end) {
        this.bytes = bytes;
        this.position = position;
        this.end = end;
    }

    static @Nullable Reading parse(byte[] bytes, int offset, int length) {
        int last = offset + length - 1;
        if (length == 0 || bytes[last] != '}') {
            return null;
        }
        PlainReading in = new PlainReading(bytes, offset, last);
        long ts = in.field(TS, Event.MAX_TS);
        long wh = in.field(WH, Event.MAX_WH);
        long volts = in.field(VOLTS, Event.MAX_VOLTS);
        boolean matches = ts != NO_MATCH && wh != NO_MATCH && volts != NO_MATCH && in.position == last;
        return matches ? new Reading(ts, (int) wh, (int) volts) : null;
    }

    private long field(byte[] label, long max) {
        int start = position + label.length;
        if (start >= end || !startsWith(label)) {
            return NO_MATCH;
        }
        long value = 0;
        int next = start;
        while (next < end && value <= max && bytes[next] >= '0' && bytes[next] <= '9') {
            value = 10 * value + (bytes[next++] - '0');
        }
        position = next;
        boolean leadingZero = bytes[start] == '0' && next > start + 1;
        return next == start || leadingZero || value > max ? NO_MATCH : value;
    }

    private boolean startsWith(byte[] label) {
        int difference = 0;
        for (int i = 0; i < label.length; i++) {
            difference |= bytes[position + i] ^ label[i];
        }
        return difference == 0;
    }
}
