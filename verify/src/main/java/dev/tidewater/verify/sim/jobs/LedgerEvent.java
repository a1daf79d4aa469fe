package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.nio.ByteBuffer;

/**
 * An input of the {@link Ledger} job.
 *
 * @param id unique in a run
 * @param slot which part of the key's state it touches
 * @param size how many entries or bytes it touches
 */
public record LedgerEvent(Kind kind, int id, int slot, int size) {
    private static final int BYTES = 1 + 3 * Integer.BYTES;
    private static final Kind[] KINDS = Kind.values();

    /** What an event does, besides counting. */
    public enum Kind {
        COUNT,
        PUT,
        /** Writes many neighbouring entries without reading any. */
        FILL,
        GET,
        /** Reads an entry that depends on what another holds, which looking ahead cannot foresee. */
        CHASE,
        REMOVE,
        SCAN,
        SCAN_AND_REMOVE,
        SCAN_BACKWARD,
        /** Removes every other entry that it comes to, while it walks. */
        THIN_OUT,
        REMOVE_RANGE,
        CLEAR_MAP,
        TAG,
        UNTAG,
        READ_TAGS,
        APPEND,
        READ_LIST,
        TRIM_LIST,
        CLEAR_LIST,
        SET_NOTE,
        CLEAR_NOTE,
        READ_NOTE,
        /** Reads inside a catch-all, as careless jobs do. */
        GUARDED_GET,
        /** Asks a service and reads an entry, and may then ask again. It may throw too, if that only blocks its range. */
        LOOK_UP,
        /** Writes and emits, then declares the record bad. */
        REJECT,
        /** Writes and emits, then throws if the job is broken. */
        THROW
    }

    public static final Codec<LedgerEvent> CODEC = new Codec<>() {
        @Override
        public byte[] encode(LedgerEvent event) {
            return ByteBuffer.allocate(BYTES)
                    .put((byte) event.kind.ordinal())
                    .putInt(event.id)
                    .putInt(event.slot)
                    .putInt(event.size)
                    .array();
        }

        @Override
        public LedgerEvent decode(byte[] bytes, int offset, int length) {
            if (length != BYTES) {
                throw new BadRecordException("an event takes " + BYTES + " bytes, not " + length);
            }
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new LedgerEvent(KINDS[in.get()], in.getInt(), in.getInt(), in.getInt());
        }
    };
}
