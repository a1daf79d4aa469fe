package dev.tidewater.engine.port;

/**
 * Records read from one partition, in columns over one array so that reading them allocates nothing. The columns may be
 * longer than {@code count}. A length of -1 means null.
 *
 * @param nextOffset where to read on from; offsets may have gaps, so it can advance with no records
 * @param endOffset the end of the partition by the word of one broker, which may be out of date; see {@link Log#extent}
 * @param leaderEpoch that of every batch that the read has passed, or {@link #NO_EPOCH} if it passed none or they have none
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
        int leaderEpoch) {
    public static final int NO_EPOCH = -1;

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
                leaderEpoch);
    }
}
