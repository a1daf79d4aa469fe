package dev.tidewater.engine.worker.commit;

import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A record that the job did not process, with why, and where it came from.
 *
 * @param keyBytes the original's length, as is {@code valueBytes}. Of an oversized record only the starts were read
 * @param ownHeaders those of the original, unless they could not be had
 * @param timestampMillis the original's, or negative if it has none. The letter's own stamp is that of its commit
 */
record DeadLetter(
        int partition,
        long offset,
        byte @Nullable [] key,
        byte @Nullable [] value,
        String reason,
        int keyBytes,
        int valueBytes,
        Optional<List<Header>> ownHeaders,
        long timestampMillis) {
    private static final int MAX_REASON_CHARS = 1000;

    /** A record's own header must not pass for one of these, as it would if a dead letter is sent again. */
    private static final Set<String> RESERVED_NAMES = Set.of(
            "reason",
            "partition",
            "offset",
            "record-timestamp",
            "truncated",
            "key-bytes",
            "value-bytes",
            "headers-dropped");

    private static final List<Header> DROPPED = List.of(new Header("headers-dropped", "true"));

    DeadLetter(int partition, long offset, byte @Nullable [] key, byte @Nullable [] value, String reason) {
        this(partition, offset, key, value, reason, lengthOf(key), lengthOf(value), Optional.of(List.of()), -1);
    }

    DeadLetter withOwnHeaders(Optional<List<Header>> headers) {
        return new DeadLetter(partition, offset, key, value, reason, keyBytes, valueBytes, headers, timestampMillis);
    }

    DeadLetter withTimestamp(long millis) {
        return new DeadLetter(partition, offset, key, value, reason, keyBytes, valueBytes, ownHeaders, millis);
    }

    /** Any sender can cause a dead letter, so one that is too large loses its own headers, or its end, rather than block the job. */
    Entry fitting(int maxBytes) {
        int reasonChars = Math.min(reason.length(), Math.min(MAX_REASON_CHARS, maxBytes / 8));
        List<Header> headers = new ArrayList<>(List.of(
                new Header("reason", reason.substring(0, reasonChars)),
                new Header("partition", Integer.toString(partition)),
                new Header("offset", Long.toString(offset))));
        if (timestampMillis >= 0) {
            headers.add(new Header("record-timestamp", Long.toString(timestampMillis)));
        }
        List<Header> own = ownHeaders
                .map(all -> all.stream().map(DeadLetter::renamedIfReserved).toList())
                .orElse(DROPPED);
        if (keyBytes == lengthOf(key) && valueBytes == lengthOf(value)) {
            long room = (long) maxBytes - keyBytes - valueBytes - bytesOf(headers);
            List<Header> kept = bytesOf(own) <= room ? own : DROPPED;
            if (bytesOf(kept) <= room) {
                headers.addAll(0, kept);
                return new Entry(key, value, headers);
            }
        }
        headers.addAll(0, bytesOf(own) <= maxBytes / 4 || own.isEmpty() ? own : DROPPED);
        headers.add(new Header("truncated", "true"));
        headers.add(new Header("key-bytes", Integer.toString(keyBytes)));
        headers.add(new Header("value-bytes", Integer.toString(valueBytes)));
        int room = Math.max(0, maxBytes - bytesOf(headers));
        byte[] keptKey = startOf(key, room);
        return new Entry(keptKey, startOf(value, room - lengthOf(keptKey)), headers);
    }

    private static Header renamedIfReserved(Header header) {
        return RESERVED_NAMES.contains(header.name())
                ? new Header("original-" + header.name(), header.bytes())
                : header;
    }

    private static int bytesOf(List<Header> headers) {
        int bytes = 0;
        for (Header header : headers) {
            bytes += OutputRecords.sizeOf(header);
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
