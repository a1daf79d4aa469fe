package dev.tidewater.engine.time;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The values in an internal topic. The first byte says which kind, and so is also their version.
 *
 * <pre>
 * 1, timestamp, the job's value
 * 2, any number of (partition, from, until, watermark)
 * </pre>
 */
public final class Envelope {
    /** What comes before the job's value. */
    public static final int HEADER_BYTES = 1 + Long.BYTES;

    private static final byte EVENT = 1;
    private static final byte MARKS = 2;
    private static final int MARK_BYTES = 3 * Integer.BYTES + Long.BYTES;

    private Envelope() {}

    public static byte[] ofEvent(long timestampMillis, byte[] value) {
        return ByteBuffer.allocate(HEADER_BYTES + value.length)
                .put(EVENT)
                .putLong(timestampMillis)
                .put(value)
                .array();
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
        return records.valueLengths()[index] >= HEADER_BYTES && kindOf(records, index) == EVENT;
    }

    public static boolean holdsMarks(Records records, int index) {
        return records.valueLengths()[index] % MARK_BYTES == 1 && kindOf(records, index) == MARKS;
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

    private static byte kindOf(Records records, int index) {
        return records.data()[records.valueStarts()[index]];
    }
}
