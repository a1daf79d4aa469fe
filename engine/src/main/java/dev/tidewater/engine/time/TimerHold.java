package dev.tidewater.engine.time;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The value of a timer that was set while nobody could say which of two clocks was right. The job counted from the earlier. If the
 * later was right, the timer was set at {@code fromMillis} and is meant for {@code untilMillis}, so it does not fire while the later
 * clock is between them. A time before {@code fromMillis} shows that the later clock was ahead, and holds nothing.
 */
public record TimerHold(long fromMillis, long untilMillis) {
    /** It holds nothing, and says that its timer was already due when it was set. */
    public static final Optional<TimerHold> DUE_WHEN_SET = Optional.of(new TimerHold(0, 0));

    private static final int BYTES = 2 * Long.BYTES;

    /** Of a timer's cell, whose value is usually empty. */
    public static Optional<TimerHold> read(byte[] bytes, int start, int length) {
        if (length != BYTES) {
            return Optional.empty();
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, start, length);
        return Optional.of(new TimerHold(in.getLong(), in.getLong()));
    }

    public byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(fromMillis)
                .putLong(untilMillis)
                .array();
    }

    /** How much longer it holds its timer, or 0. */
    public long millisLeftAt(long latestMillis) {
        return latestMillis >= fromMillis && latestMillis < untilMillis ? untilMillis - latestMillis : 0;
    }
}
