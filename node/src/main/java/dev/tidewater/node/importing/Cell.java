package dev.tidewater.node.importing;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.TimerHold;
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

    /** @throws IllegalArgumentException if it is too large, or unless it expires exactly if its state has a time to live */
    public static Cell of(
            byte[] key, StageLayout.State state, byte[] subKey, byte[] value, OptionalLong expiresMillis, long origin) {
        if (state.expiry().isPresent() != expiresMillis.isPresent()) {
            throw new IllegalArgumentException("the state '" + state.spec().name() + "' has "
                    + (expiresMillis.isPresent()
                            ? "no time to live, so it cannot expire"
                            : "a time to live, so say when this expires"));
        }
        if (isTooLarge(key, subKey, value)) {
            throw tooLarge("in the state '%s', the key has %d bytes,%s and the value %d"
                    .formatted(
                            state.spec().name(),
                            key.length,
                            state.spec() instanceof MapSpec<?, ?> ? " the map key " + subKey.length + "," : "",
                            value.length));
        }
        byte[] stamped = expiresMillis.isEmpty()
                ? value
                : new ByteWriter(Long.BYTES + value.length)
                        .write(Codecs.LONG.encode(expiresMillis.getAsLong()))
                        .write(value)
                        .toArray();
        return new Cell(state.start(), subKey, stamped, origin);
    }

    /** @throws IllegalArgumentException if it is too large */
    public static Cell of(byte[] key, Timer timer, long origin) {
        byte[] tag = Codecs.STRING.encode(timer.tag());
        if (isTooLarge(key, NONE, tag)) {
            throw tooLarge("the key has %d bytes, and the timer's tag %d".formatted(key.length, tag.length));
        }
        return new Cell(TIMER, new KeyedTimer(key, timer).name(), NONE, origin);
    }

    /** For a timer. */
    public Cell with(TimerHold hold) {
        return new Cell(state, subKey, hold.toBytes(), origin);
    }

    /** Commits and the messages of a move are sized for what one call can write, and a cell is never split. */
    private static boolean isTooLarge(byte[] key, byte[] subKey, byte[] value) {
        return (long) key.length + subKey.length + value.length > Settings.MAX_EVENT_BYTES;
    }

    private static IllegalArgumentException tooLarge(String sizes) {
        return new IllegalArgumentException(sizes + "; that is more than the " + Settings.MAX_EVENT_BYTES
                + " bytes that one call of a job may write");
    }
}
