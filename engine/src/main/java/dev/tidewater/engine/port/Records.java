package dev.tidewater.engine.port;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records read from one partition, in columns over one array so that reading them allocates nothing. The columns may be
 * longer than {@code count}. A length of -1 means null.
 *
 * @param nextOffset where to read on from; offsets may have gaps, so it can advance with no records
 * @param endOffset the end of the partition by the word of one broker, which may be out of date; see {@link Log#extent}
 * @param leaderEpoch that of every batch that the read has passed, or {@link #NO_EPOCH} if it passed none or they have none
 * @param oversized those of the records that are not whole
 * @param nextRecordBytes if the read stopped at a record that did not fit, a limit that it would fit; otherwise 0
 */
public record Records(
        int count,
        byte[] data,
        long[] offsets,
        long[] timestamps,
        int[] keyStarts,
        int[] keyLengths,
        int[] valueStarts,
        int[] valueLengths,
        long nextOffset,
        long endOffset,
        int leaderEpoch,
        List<Oversized> oversized,
        int nextRecordBytes) {
    public static final int NO_EPOCH = -1;

    /** The memory that a record takes in a reader's queue, apart from its key and value. */
    public static final int BYTES_PER_RECORD = 48;

    /** A record of over {@link Log#MAX_RECORD_BYTES}, with its true lengths. The columns have only the starts of its key and value. */
    public record Oversized(int index, int keyBytes, int valueBytes) {
        public static final int KEPT_BYTES = 1024;
    }

    /** Whole records, and nothing known of the next. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset,
            int leaderEpoch) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                List.of(),
                0);
    }

    /** Of a log that has no leader epochs. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                NO_EPOCH);
    }

    public boolean isOversized(int index) {
        return oversizedAt(index) != null;
    }

    public @Nullable Oversized oversizedAt(int index) {
        for (int i = 0; i < oversized.size(); i++) {
            if (oversized.get(i).index() == index) {
                return oversized.get(i);
            }
        }
        return null;
    }

    /** As if the read had stopped after this many, which must be one at least. */
    Records first(int kept) {
        return new Records(
                kept,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                offsets[kept - 1] + 1,
                endOffset,
                leaderEpoch,
                oversized,
                0);
    }
}
