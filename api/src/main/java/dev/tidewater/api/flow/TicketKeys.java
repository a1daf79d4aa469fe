package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;

/**
 * The map keys of {@link MarkedRecords}, whose tickets are due at the watermarks in their marks. They sort by origin, generation and turn.
 *
 * <p>A ticket is <em>movable</em> unless it is due at its record's own time, which is the earliest turn that it can have. The two kinds lie apart.
 */
final class TicketKeys {
    private static final byte FIXED = 0;
    private static final byte MOVABLE = 1;
    private static final byte END = 2;

    private static final int KIND_BYTES = Long.BYTES + 1;
    private static final int TURN_BYTES = KIND_BYTES + 2 * Integer.BYTES + Long.BYTES;

    private TicketKeys() {}

    static byte[] of(Ticket ticket) {
        SourceMark mark = ticket.mark();
        byte kind = ticket.dueMillis() == ticket.ownMillis() ? FIXED : MOVABLE;
        return ByteBuffer.allocate(TURN_BYTES + 3 * Long.BYTES)
                .put(startOfTurn(kind, mark.origin(), mark.generation(), ticket.dueMillis()))
                .putLong(mark.offset())
                .putLong(ticket.number())
                .putLong(ticket.ownMillis())
                .array();
    }

    static Ticket read(byte[] key) {
        ByteBuffer in = ByteBuffer.wrap(key).position(KIND_BYTES);
        int origin = in.getInt();
        int generation = in.getInt();
        long dueMillis = in.getLong() ^ Long.MIN_VALUE;
        SourceMark mark = new SourceMark(generation, in.getLong(), dueMillis, origin);
        return new Ticket(dueMillis, mark, in.getLong(), in.getLong());
    }

    static byte[] firstMovable(int origin, int generation, long dueMillis) {
        return startOfTurn(MOVABLE, origin, generation, dueMillis);
    }

    /** Sorts before every ticket's key. */
    static byte[] start() {
        return startOfKind(FIXED);
    }

    /** Sorts after every ticket's key. */
    static byte[] end() {
        return startOfKind(END);
    }

    private static byte[] startOfTurn(byte kind, int origin, int generation, long dueMillis) {
        return ByteBuffer.allocate(TURN_BYTES)
                .put(startOfKind(kind))
                .putInt(origin)
                .putInt(generation)
                .putLong(dueMillis ^ Long.MIN_VALUE)
                .array();
    }

    private static byte[] startOfKind(byte kind) {
        return ByteBuffer.allocate(KIND_BYTES)
                .put(Codecs.LONG.encode(Ticket.NO_INSTANT))
                .put(kind)
                .array();
    }
}
