package dev.tidewater.engine.time;

import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The values in an internal topic. The first byte says which kind, and so is also their version.
 *
 * <pre>
 * 1, timestamp, the job's value
 * 2, any number of (partition, from, until, watermark)
 * 3, timestamp, {@link SourceTime}, the job's value
 * 4, any number of (partition, from, hashes after until, progress)
 * 5, timestamp, a {@link PartialAggregate}
 * 6, as 1, with a {@link SourceMark} before the value
 * 7, as 3, with the same
 * 8, as 3, with the length and the bytes of a {@link Turn} after the source time
 * 9, as 7, with the same
 * 10, {@link TurnMarks}: the length and the bytes of the steps, the same of the watermarks, and the progress; both as in 4
 * 11, as 4, with times of day up to which the senders have processed the job's input
 * </pre>
 *
 * <p>Kind 4 is only in topics on the way to a join, and kind 3 also on the way to a broadcast lookup. Marks of progress are frequent, so they are varints, and each time is
 * written as the bits in which it differs from the one before.
 */
public final class Envelope {
    /** What comes before the job's value, unless it is on the way to a join. */
    public static final int HEADER_BYTES = 1 + Long.BYTES;

    private static final byte EVENT = 1;
    private static final byte MARKS = 2;
    private static final byte SOURCED_EVENT = 3;
    private static final byte PROGRESS = 4;
    private static final byte PARTIAL = 5;
    private static final byte MARKED_EVENT = 6;
    private static final byte MARKED_SOURCED_EVENT = 7;
    private static final byte EVENT_IN_TURN = 8;
    private static final byte MARKED_EVENT_IN_TURN = 9;
    private static final byte TURN_MARKS = 10;
    private static final int TURN_AT = HEADER_BYTES + SourceTime.BYTES + Integer.BYTES;
    private static final byte INPUT_TIMES = 11;
    private static final int MARK_BYTES = 3 * Integer.BYTES + Long.BYTES;

    private Envelope() {}

    public static byte[] ofEvent(long timestampMillis, byte[] value) {
        return stamped(EVENT, timestampMillis, value);
    }

    public static byte[] ofPartial(long timestampMillis, PartialAggregate partial) {
        ByteWriter out = new ByteWriter(64 + partial.bytes().length);
        out.writeSized(partial.state().getBytes(StandardCharsets.UTF_8)).writeSized(partial.bytes());
        return stamped(PARTIAL, timestampMillis, out.toArray());
    }

    private static byte[] stamped(byte kind, long timestampMillis, byte[] value) {
        return ByteBuffer.allocate(HEADER_BYTES + value.length)
                .put(kind)
                .putLong(timestampMillis)
                .put(value)
                .array();
    }

    public static byte[] ofEvent(long timestampMillis, SourceTime source, byte[] value) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + SourceTime.BYTES + value.length);
        return source.writeTo(out.put(SOURCED_EVENT).putLong(timestampMillis))
                .put(value)
                .array();
    }

    /**
     * @param event as {@link #ofEvent} has made it, with a source time
     * @param turn in {@link Turn#FORMAT}
     */
    public static byte[] withTurn(byte[] event, byte[] turn) {
        if (event[0] != SOURCED_EVENT) {
            throw new IllegalArgumentException("an envelope of kind " + event[0] + " cannot take a turn");
        }
        int header = headerBytes(event);
        return ByteBuffer.allocate(event.length + Integer.BYTES + turn.length)
                .put(event, 0, header)
                .putInt(turn.length)
                .put(turn)
                .put(event, header, event.length - header)
                .put(0, EVENT_IN_TURN)
                .array();
    }

    /** @param event as {@link #ofEvent} or {@link #withTurn} has made it */
    public static byte[] withSourceMark(byte[] event, SourceMark mark) {
        int header = headerBytes(event);
        byte kind = switch (event[0]) {
            case EVENT -> MARKED_EVENT;
            case EVENT_IN_TURN -> MARKED_EVENT_IN_TURN;
            default -> MARKED_SOURCED_EVENT;
        };
        ByteBuffer out = ByteBuffer.allocate(event.length + mark.wholeBytes());
        return mark.writeWholeTo(out.put(event, 0, header))
                .put(event, header, event.length - header)
                .put(0, kind)
                .array();
    }

    public static byte[] ofProgress(List<RangeWatermark> marks) {
        return writeDensely(marks, new ByteWriter(16 + 6 * marks.size()).writeByte(PROGRESS));
    }

    public static byte[] ofInputTimes(List<RangeWatermark> marks) {
        return writeDensely(marks, new ByteWriter(16 + 6 * marks.size()).writeByte(INPUT_TIMES));
    }

    public static byte[] of(TurnMarks marks) {
        byte[] steps = marks.steps().isEmpty()
                ? new byte[0]
                : TurnMarks.Steps.FORMAT.encode(new TurnMarks.Steps(marks.steps()));
        byte[] watermarks = writeDensely(
                marks.watermarks(), new ByteWriter(16 + 6 * marks.watermarks().size()));
        ByteWriter out = new ByteWriter(32 + steps.length + 2 * watermarks.length).writeByte(TURN_MARKS);
        return writeDensely(marks.progress(), out.writeSized(steps).writeSized(watermarks));
    }

    /** How many of the bytes of some {@link TurnMarks} are those of their steps. */
    public static int stepBytesOf(byte[] turnMarks) {
        return new ByteReader(turnMarks, 1, turnMarks.length - 1).readVarInt();
    }

    private static byte[] writeDensely(List<RangeWatermark> marks, ByteWriter out) {
        long previous = 0;
        for (RangeWatermark mark : marks) {
            Range range = mark.range();
            out.writeVarLong(range.partition())
                    .writeVarLong(range.slice().from())
                    .writeVarLong(Keys.HASH_LIMIT - range.slice().until())
                    .writeVarLong(mark.watermark() ^ previous);
            previous = mark.watermark();
        }
        return out.toArray();
    }

    public static byte[] ofMarks(List<RangeWatermark> marks) {
        ByteBuffer out = ByteBuffer.allocate(1 + MARK_BYTES * marks.size()).put(MARKS);
        for (RangeWatermark mark : marks) {
            Range range = mark.range();
            out.putInt(range.partition())
                    .putInt(range.slice().from())
                    .putInt(range.slice().until())
                    .putLong(mark.watermark());
        }
        return out.array();
    }

    public static boolean holdsEvent(Records records, int index) {
        return headerBytes(records, index) > 0;
    }

    /** What comes before the job's value, or 0 if the record holds none. */
    public static int headerBytes(Records records, int index) {
        return headerBytes(records.data(), records.valueStarts()[index], records.valueLengths()[index]);
    }

    /** Whether it has only a timestamp and the job's value. */
    public static boolean isPlainEvent(byte[] value) {
        return value[0] == EVENT;
    }

    public static int headerBytes(byte[] value) {
        return headerBytes(value, 0, value.length);
    }

    private static int headerBytes(byte[] bytes, int start, int length) {
        if (length < HEADER_BYTES) {
            return 0;
        }
        long header = bytesBeforeMark(bytes, start, length);
        if (isMarked(bytes[start])) {
            header += header < length ? SourceMark.bytesFrom(bytes[start + (int) header]) : SourceMark.BYTES;
        }
        return length >= header ? (int) header : 0;
    }

    private static long bytesBeforeMark(byte[] bytes, int start, int length) {
        return switch (bytes[start]) {
            case EVENT, PARTIAL, MARKED_EVENT -> HEADER_BYTES;
            case SOURCED_EVENT, MARKED_SOURCED_EVENT -> HEADER_BYTES + SourceTime.BYTES;
            case EVENT_IN_TURN, MARKED_EVENT_IN_TURN -> turnEnd(bytes, start, length);
            default -> 0;
        };
    }

    private static boolean isMarked(byte kind) {
        return kind == MARKED_EVENT || kind == MARKED_SOURCED_EVENT || kind == MARKED_EVENT_IN_TURN;
    }

    private static long turnEnd(byte[] bytes, int start, int length) {
        return length < TURN_AT
                ? TURN_AT
                : TURN_AT + Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt(start + TURN_AT - Integer.BYTES));
    }

    /** The bytes of a record's {@link Turn}, or null if it has none. */
    public static @Nullable ByteBuffer turnOf(Records records, int index) {
        if (!holdsEvent(records, index)
                || (kindOf(records, index) != EVENT_IN_TURN && kindOf(records, index) != MARKED_EVENT_IN_TURN)) {
            return null;
        }
        int start = records.valueStarts()[index];
        int end = (int) turnEnd(records.data(), start, records.valueLengths()[index]);
        return ByteBuffer.wrap(records.data(), start + TURN_AT, end - TURN_AT);
    }

    /** For a record that holds an event. */
    public static Optional<SourceMark> sourceMarkOf(Records records, int index) {
        if (!isMarked(kindOf(records, index))) {
            return Optional.empty();
        }
        int start = records.valueStarts()[index];
        int length = records.valueLengths()[index];
        int before = (int) bytesBeforeMark(records.data(), start, length);
        return Optional.of(SourceMark.readFrom(ByteBuffer.wrap(records.data(), start + before, length - before)));
    }

    /** Such a record counts as an event, but the job's codec cannot read it. */
    public static boolean holdsPartial(Records records, int index) {
        return holdsEvent(records, index) && kindOf(records, index) == PARTIAL;
    }

    public static PartialAggregate partialOf(Records records, int index) {
        ByteReader in = new ByteReader(
                records.data(),
                records.valueStarts()[index] + HEADER_BYTES,
                records.valueLengths()[index] - HEADER_BYTES);
        return new PartialAggregate(new String(in.readSized(), StandardCharsets.UTF_8), in.readSized());
    }

    public static SourceTime sourceOf(Records records, int index) {
        return headerBytes(records, index) > HEADER_BYTES && kindOf(records, index) != MARKED_EVENT
                ? SourceTime.readFrom(
                        ByteBuffer.wrap(records.data(), records.valueStarts()[index] + HEADER_BYTES, SourceTime.BYTES))
                : SourceTime.UNKNOWN;
    }

    public static boolean holdsProgress(Records records, int index) {
        return hasNoKeyAndIs(PROGRESS, records, index);
    }

    public static boolean holdsTurnMarks(Records records, int index) {
        return hasNoKeyAndIs(TURN_MARKS, records, index);
    }

    static boolean holdsInputTimes(Records records, int index) {
        return hasNoKeyAndIs(INPUT_TIMES, records, index);
    }

    private static boolean hasNoKeyAndIs(byte kind, Records records, int index) {
        return records.keyLengths()[index] < 0 && records.valueLengths()[index] > 0 && kindOf(records, index) == kind;
    }

    public static boolean holdsMarks(Records records, int index) {
        return records.valueLengths()[index] % MARK_BYTES == 1 && kindOf(records, index) == MARKS;
    }

    public static long timestampOf(byte[] value) {
        return ByteBuffer.wrap(value).getLong(1);
    }

    public static long timestampOf(Records records, int index) {
        return ByteBuffer.wrap(records.data()).getLong(records.valueStarts()[index] + 1);
    }

    static List<RangeWatermark> marksOf(Records records, int index) {
        ByteBuffer in =
                ByteBuffer.wrap(records.data(), records.valueStarts()[index] + 1, records.valueLengths()[index] - 1);
        List<RangeWatermark> marks = new ArrayList<>();
        while (in.hasRemaining()) {
            marks.add(new RangeWatermark(new Range(in.getInt(), new Slice(in.getInt(), in.getInt())), in.getLong()));
        }
        return marks;
    }

    static List<RangeWatermark> progressOf(Records records, int index) {
        return readDensely(afterKind(records, index));
    }

    static TurnMarks turnMarksOf(Records records, int index) {
        ByteReader in = afterKind(records, index);
        byte[] steps = in.readSized();
        byte[] watermarks = in.readSized();
        return new TurnMarks(
                steps.length == 0
                        ? List.of()
                        : TurnMarks.Steps.FORMAT.decode(steps).steps(),
                readDensely(new ByteReader(watermarks, 0, watermarks.length)),
                readDensely(in));
    }

    private static ByteReader afterKind(Records records, int index) {
        return new ByteReader(records.data(), records.valueStarts()[index] + 1, records.valueLengths()[index] - 1);
    }

    private static List<RangeWatermark> readDensely(ByteReader in) {
        List<RangeWatermark> marks = new ArrayList<>();
        long millis = 0;
        while (in.remaining() > 0) {
            Range range = new Range(in.readVarInt(), new Slice(in.readVarInt(), Keys.HASH_LIMIT - in.readVarInt()));
            millis ^= in.readVarLong();
            marks.add(new RangeWatermark(range, millis));
        }
        return marks;
    }

    private static byte kindOf(Records records, int index) {
        return records.data()[records.valueStarts()[index]];
    }
}
