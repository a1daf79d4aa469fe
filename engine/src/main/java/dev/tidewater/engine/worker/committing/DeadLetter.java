package dev.tidewater.engine.worker.committing;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.OutputRecords.Header;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that the job did not process, with why, and where it came from.
 *
 * @param keyBytes the original's length, as is {@code valueBytes}. Of an oversized record only the starts were read
 */
record DeadLetter(
        int partition,
        long offset,
        byte @Nullable [] key,
        byte @Nullable [] value,
        String reason,
        int keyBytes,
        int valueBytes) {
    private static final int MAX_REASON_CHARS = 1000;

    /** The lengths of a header's name and of its value. */
    private static final int HEADER_FRAMING_BYTES = 3;

    DeadLetter(int partition, long offset, byte @Nullable [] key, byte @Nullable [] value, String reason) {
        this(partition, offset, key, value, reason, lengthOf(key), lengthOf(value));
    }

    /** Any sender can cause a dead letter, so one that is too large loses its end rather than block the job. */
    Entry fitting(int maxBytes) {
        int reasonChars = Math.min(reason.length(), Math.min(MAX_REASON_CHARS, maxBytes / 8));
        List<Header> headers = new ArrayList<>(List.of(
                new Header("reason", reason.substring(0, reasonChars)),
                new Header("partition", Integer.toString(partition)),
                new Header("offset", Long.toString(offset))));
        boolean whole = keyBytes == lengthOf(key) && valueBytes == lengthOf(value);
        if (whole && (long) keyBytes + valueBytes + bytesOf(headers) <= maxBytes) {
            return new Entry(key, value, headers);
        }
        headers.add(new Header("truncated", "true"));
        headers.add(new Header("key-bytes", Integer.toString(keyBytes)));
        headers.add(new Header("value-bytes", Integer.toString(valueBytes)));
        int room = Math.max(0, maxBytes - bytesOf(headers));
        byte[] keptKey = startOf(key, room);
        return new Entry(keptKey, startOf(value, room - lengthOf(keptKey)), headers);
    }

    private static int bytesOf(List<Header> headers) {
        int bytes = 0;
        for (Header header : headers) {
            bytes += HEADER_FRAMING_BYTES
                    + header.name().length()
                    + header.value().getBytes(StandardCharsets.UTF_8).length;
        }
        return bytes;
    }

    private static int lengthOf(byte @Nullable [] field) {
        return field == null ? 0 : field.length;
    }

    private static byte @Nullable [] startOf(byte @Nullable [] field, int maxBytes) {
        return field == null || field.length <= maxBytes ? field : Arrays.copyOf(field, maxBytes);
    }
}
