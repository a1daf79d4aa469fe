package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** {@link Records} in the making. Keys, values and headers are copied, so that they never keep a whole response in memory. */
final class Columns {
    /** The lengths of a key and a value, and the number of headers. */
    private static final int MAX_FRAMING_BYTES = 11;

    private final int maxBytes;
    private final int expectedBytes;
    private final int firstRecords;
    private final List<Records.Oversized> oversized = new ArrayList<>();
    private byte[] data = new byte[0];
    private long[] offsets = new long[0];
    private long[] timestamps = new long[0];
    private int[] keyStarts = new int[0];
    private int[] keyLengths = new int[0];
    private int[] valueStarts = new int[0];
    private int[] valueLengths = new int[0];

    /** Most topics have no headers, so this is made only for the first record that has. */
    private int[] headerLengths = new int[0];

    private int count;
    private int size;
    private boolean hasSendersStamps;

    Columns(int maxBytes, int expectedBytes, long expectedRecords) {
        this.firstRecords = Math.clamp(
                expectedRecords, 1, Math.max(1, Math.min(maxBytes / Records.BYTES_PER_RECORD, expectedBytes)));
        this.maxBytes = maxBytes;
        this.expectedBytes = expectedBytes;
    }

    /** The most that the record at which a reader has arrived would add. */
    static int bytesToAdd(BatchReader record) {
        return Records.BYTES_PER_RECORD
                + (isSurelyOversized(record) ? 2 * Records.Oversized.KEPT_BYTES : record.bytesLeft());
    }

    boolean isEmpty() {
        return count == 0;
    }

    boolean hasRoomFor(int bytes) {
        return size + (long) count * Records.BYTES_PER_RECORD + bytes <= maxBytes;
    }

    /** If it throws, nothing has been added. */
    void add(BatchReader record, BatchReader.Toll toll) throws IOException {
        boolean cut = isSurelyOversized(record);
        int most = cut ? Records.Oversized.KEPT_BYTES : Integer.MAX_VALUE;
        makeRoom(bytesToAdd(record) - Records.BYTES_PER_RECORD);
        int keyBytes = record.readLength();
        keyStarts[count] = size;
        keyLengths[count] = Math.min(keyBytes, most);
        record.read(data, size, keyLengths[count]);
        record.skip(keyBytes - keyLengths[count], toll);
        int valueBytes = record.readLength();
        valueStarts[count] = size + Math.max(0, keyLengths[count]);
        valueLengths[count] = Math.min(valueBytes, most);
        record.read(data, valueStarts[count], valueLengths[count]);
        // One byte says that there are none.
        int headerBytes = cut || record.bytesLeft() <= 1 ? 0 : record.bytesLeft();
        if (!cut && (long) Math.max(0, keyBytes) + Math.max(0, valueBytes) + headerBytes > Log.MAX_RECORD_BYTES) {
            cut = true;
            headerBytes = 0;
            keepOnlyStarts();
        }
        int valueEnd = valueStarts[count] + Math.max(0, valueLengths[count]);
        if (headerBytes > 0) {
            record.read(data, valueEnd, headerBytes);
            headerLengths = count < headerLengths.length ? headerLengths : Arrays.copyOf(headerLengths, offsets.length);
            headerLengths[count] = headerBytes;
        }
        offsets[count] = record.offset();
        timestamps[count] = record.timestamp();
        hasSendersStamps |= !record.isStampedByBroker();
        if (cut) {
            oversized.add(new Records.Oversized(count, keyBytes, valueBytes));
        }
        size = valueEnd + headerBytes;
        count++;
    }

    /** Cuts the arrays to size, since a reader's budget counts only the records. */
    Records finish(long nextOffset, long endOffset, int leaderEpoch, int nextRecordBytes) {
        if (count < offsets.length) {
            resize(count);
        }
        Records records = new Records(
                count,
                data.length - size > size / 16 ? Arrays.copyOf(data, size) : data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                List.copyOf(oversized),
                nextRecordBytes,
                List.of(),
                Records.Seal.NONE,
                headerLengths.length > count ? Arrays.copyOf(headerLengths, count) : headerLengths);
        return records.stampedByBroker(count > 0 && !hasSendersStamps);
    }

    /** One that is within a few bytes of the limit must be read before its size is known. */
    private static boolean isSurelyOversized(BatchReader record) {
        return record.bytesLeft() > Log.MAX_RECORD_BYTES + MAX_FRAMING_BYTES;
    }

    private void keepOnlyStarts() {
        keyLengths[count] = Math.min(keyLengths[count], Records.Oversized.KEPT_BYTES);
        valueLengths[count] = Math.min(valueLengths[count], Records.Oversized.KEPT_BYTES);
        int valueStart = keyStarts[count] + Math.max(0, keyLengths[count]);
        System.arraycopy(data, valueStarts[count], data, valueStart, Math.max(0, valueLengths[count]));
        valueStarts[count] = valueStart;
    }

    private void makeRoom(int bytes) {
        if (count == offsets.length) {
            resize(Math.max(firstRecords, 2 * count));
        }
        if (size + bytes > data.length) {
            long wanted = Math.min(maxBytes, Math.max(expectedBytes, 2L * data.length));
            data = Arrays.copyOf(data, (int) Math.max(size + bytes, wanted));
        }
    }

    private void resize(int records) {
        offsets = Arrays.copyOf(offsets, records);
        timestamps = Arrays.copyOf(timestamps, records);
        keyStarts = Arrays.copyOf(keyStarts, records);
        keyLengths = Arrays.copyOf(keyLengths, records);
        valueStarts = Arrays.copyOf(valueStarts, records);
        valueLengths = Arrays.copyOf(valueLengths, records);
    }
}
