package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A copy of unread input can bring the records of several partitions into one. The times of one would then make another's records late, and
 * the copy cannot read those times. So it marks such records, and they move no watermark. The mark is in the record, so that every owner and
 * every later job agrees.
 */
public final class MixedRecords {
    /** It is a record's last header, and its value is empty. */
    public static final String HEADER = "tidewater-mixed";

    private static final byte[] ENCODED = encode();

    private MixedRecords() {}

    static boolean isMarked(Records records, int index) {
        int length = records.headerLength(index);
        if (length <= ENCODED.length) {
            return false;
        }
        int end = records.headerStart(index) + length;
        return Arrays.equals(records.data(), end - ENCODED.length, end, ENCODED, 0, ENCODED.length);
    }

    /** As Kafka holds it, with zigzag lengths of one byte each. */
    private static byte[] encode() {
        byte[] name = HEADER.getBytes(StandardCharsets.UTF_8);
        byte[] encoded = new byte[name.length + 2];
        encoded[0] = (byte) (2 * name.length);
        System.arraycopy(name, 0, encoded, 1, name.length);
        return encoded;
    }
}
