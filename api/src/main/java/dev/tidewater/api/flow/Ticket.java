package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Stands for a late record that waits for its turn. Its bytes sort by that turn and then as the records were sent, and in hex they are the
 * tag of its timer.
 *
 * @param ownMillis the record's timestamp
 */
record Ticket(long dueMillis, SourceMark mark, long number, long ownMillis) {
    /** Its bytes begin with this time, which no record can have. */
    static final long NO_INSTANT = Long.MAX_VALUE;

    static Ticket of(Timer timer, String tagStart) {
        return read(HexFormat.of().parseHex(timer.tag().substring(tagStart.length())));
    }

    static Ticket read(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(Long.BYTES);
        return new Ticket(in.getLong() ^ Long.MIN_VALUE, SourceMark.readFrom(in), in.getLong(), in.getLong());
    }

    private static byte[] startOf(long dueMillis) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .put(Codecs.LONG.encode(NO_INSTANT))
                .putLong(dueMillis ^ Long.MIN_VALUE)
                .array();
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(4 * Long.BYTES + SourceMark.BYTES);
        return mark.writeTo(out.put(startOf(dueMillis)))
                .putLong(number)
                .putLong(ownMillis)
                .array();
    }

    Timer toTimer(String tagStart) {
        return Timer.inEventTime(dueMillis).tagged(tagStart + HexFormat.of().formatHex(toBytes()));
    }

    /**
     * Returns whether its timer's call has the record's timestamp, and then gives the call its mark. Otherwise it sets the timer for that time,
     * which fires next.
     */
    boolean redeem(Timer timer, Context context) {
        if (timer.atMillis() != ownMillis) {
            context.timers().set(Timer.inEventTime(ownMillis).tagged(timer.tag()));
            return false;
        }
        SourceMark.set(context, Optional.of(mark));
        return true;
    }
}
