package dev.tidewater.engine.time;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.EngineTimers;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One key's timer, and the name of its cell: {@code domain's state, time, key length, key, tag}. Names sort by time.
 * The cell's value is empty, or a {@link TimerHold}.
 */
public record KeyedTimer(byte[] key, Timer timer, byte[] name) {
    /** Timers whose cells lie together, and which fire in the order of their times. */
    public enum Line {
        EVENT_TIME("\u0001e", Timer.Domain.EVENT_TIME),
        PROCESSING_TIME("\u0001p", Timer.Domain.PROCESSING_TIME),

        /** Those of the records that wait for their turns. They go by the senders' progress, and are known by their tags. */
        TURNS("\u0001t", Timer.Domain.PROCESSING_TIME);

        private static final Pattern TURN_TAG = Pattern.compile("\u0002[pqt][0-9a-f]{16}");

        private final String state;
        private final Timer.Domain domain;

        Line(String state, Timer.Domain domain) {
            this.state = state;
            this.domain = domain;
        }

        public static Line of(Timer.Domain domain) {
            return domain == Timer.Domain.EVENT_TIME ? EVENT_TIME : PROCESSING_TIME;
        }

        public static Line of(Timer timer) {
            boolean isTurn = timer.domain() == TURNS.domain
                    && timer.tag().startsWith("\u0002")
                    && TURN_TAG.matcher(timer.tag()).matches();
            return isTurn ? TURNS : of(timer.domain());
        }
    }

    private static final byte[] EVENT_TIME = CellNames.startOf(Line.EVENT_TIME.state);
    private static final byte[] PROCESSING_TIME = CellNames.startOf(Line.PROCESSING_TIME.state);
    private static final byte[] TURNS = CellNames.startOf(Line.TURNS.state);
    private static final int TIME_AT = EVENT_TIME.length;
    private static final int KEY_AT = TIME_AT + Long.BYTES;

    public KeyedTimer(byte[] key, Timer timer) {
        this(key, timer, nameOf(key, timer));
    }

    /** Whether a cell is a timer, and not part of its key's state. */
    public static boolean isTimer(byte[] name) {
        return name.length > KEY_AT && (isIn(EVENT_TIME, name) || isIn(PROCESSING_TIME, name) || isIn(TURNS, name));
    }

    public static KeyedTimer named(byte[] name) {
        ByteReader in = new ByteReader(name, KEY_AT, name.length - KEY_AT);
        byte[] key = in.readSized();
        String tag = new String(name, in.position(), in.remaining(), StandardCharsets.UTF_8);
        Timer.Domain domain = isIn(EVENT_TIME, name) ? Timer.Domain.EVENT_TIME : Timer.Domain.PROCESSING_TIME;
        return new KeyedTimer(key, new Timer(domain, timeOf(name), tag), name);
    }

    /** See {@link EngineTimers}. Their tags begin with no printable ASCII character, so most names need not be decoded. */
    public static boolean isEngines(byte[] name, int length) {
        ByteReader in = new ByteReader(name, KEY_AT, length - KEY_AT);
        in.skip(in.readVarInt());
        return in.remaining() > 0
                && name[in.position()] < ' '
                && EngineTimers.include(named(Arrays.copyOf(name, length)).timer());
    }

    public Line line() {
        return isIn(TURNS, name) ? Line.TURNS : Line.of(timer.domain());
    }

    public static boolean isOfKey(byte[] name, byte[] key) {
        ByteReader in = new ByteReader(name, KEY_AT, name.length - KEY_AT);
        int length = in.readVarInt();
        int start = in.skip(length);
        return Arrays.equals(name, start, start + length, key, 0, key.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyedTimer that && Arrays.equals(name, that.name);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(name);
    }

    private static byte[] nameOf(byte[] key, Timer timer) {
        return new ByteWriter(KEY_AT + key.length + 8)
                .write(startOf(Line.of(timer)))
                .write(Codecs.LONG.encode(timer.atMillis()))
                .writeSized(key)
                .write(timer.tag().getBytes(StandardCharsets.UTF_8))
                .toArray();
    }

    /** A bound that comes before the names of all timers, and at which a range deletion may begin. */
    public static byte[] boundBefore(Line line) {
        return CellNames.after(startOf(line));
    }

    /** A bound that follows the names of all timers up to a time. */
    public static byte[] boundAfter(Timer.Domain domain, long millis) {
        return millis == Long.MAX_VALUE
                ? CellNames.endOfState(startOf(domain))
                : new ByteWriter(KEY_AT)
                        .write(startOf(domain))
                        .write(Codecs.LONG.encode(millis + 1))
                        .toArray();
    }

    public static byte[] startOf(Timer.Domain domain) {
        return startOf(Line.of(domain));
    }

    public static byte[] startOf(Line line) {
        return switch (line) {
            case EVENT_TIME -> EVENT_TIME;
            case PROCESSING_TIME -> PROCESSING_TIME;
            case TURNS -> TURNS;
        };
    }

    /** Of a name; or, of a bound among the names, the earliest that can follow it. */
    public static long timeOf(byte[] name) {
        return Codecs.LONG.decode(name.length < KEY_AT ? Arrays.copyOf(name, KEY_AT) : name, TIME_AT, Long.BYTES);
    }

    private static boolean isIn(byte[] state, byte[] name) {
        return Arrays.equals(name, 0, TIME_AT, state, 0, TIME_AT);
    }
}
