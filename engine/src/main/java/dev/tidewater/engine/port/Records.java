package dev.tidewater.engine.port;

/**
 * Records read from one partition, in columns over one array so that reading them allocates nothing. The columns may be
 * longer than {@code count}. A length of -1 means null.
 *
 * @param nextOffset where to read on from; offsets may have gaps, so it can advance with no records
 * @param endOffset the end of the partition by the word of one broker, which may be out of date; see {@link Log#extent}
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
        long endOffset) {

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
                endOffset);
    }
}
