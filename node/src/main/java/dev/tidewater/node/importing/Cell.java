package dev.tidewater.node.importing;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.OptionalLong;

/**
 * A value, an entry, an element or a timer as a source gives it. It is encoded, but not yet laid out as it is stored.
 *
 * @param state what the names of its state begin with
 * @param subKey a map's key, a list's position or a timer's name
 * @param value for state with a time to live, this begins with when it expires
 * @param origin where the source had it, for messages
 */
public record Cell(byte[] state, byte[] subKey, byte[] value, long origin) {
    /** The made-up state of timers. */
    static final byte[] TIMER = CellNames.startOf("\u0001timer");

    /** The made-up state of a cell that only finds out whether a key is given twice. */
    static final byte[] KEY = CellNames.startOf("\u0001key");

    static final byte[] NONE = {};

    /** @throws IllegalArgumentException unless it expires exactly if its state has a time to live */
    public static Cell of(
            StageLayout.State state, byte[] subKey, byte[] value, OptionalLong expiresMillis, long origin) {
        if (state.expiry().isPresent() != expiresMillis.isPresent()) {
            throw new IllegalArgumentException("the state '" + state.spec().name() + "' has "
                    + (expiresMillis.isPresent()
                            ? "no time to live, so it cannot expire"
                            : "a time to live, so say when this expires"));
        }
        byte[] stamped = expiresMillis.isEmpty()
                ? value
                : new ByteWriter(Long.BYTES + value.length)
                        .write(Codecs.LONG.encode(expiresMillis.getAsLong()))
                        .write(value)
                        .toArray();
        return new Cell(state.start(), subKey, stamped, origin);
    }

    public static Cell of(byte[] key, Timer timer, long origin) {
        return new Cell(TIMER, new KeyedTimer(key, timer).name(), NONE, origin);
    }
}
