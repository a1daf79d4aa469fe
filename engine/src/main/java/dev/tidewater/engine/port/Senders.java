package dev.tidewater.engine.port;

import java.util.Arrays;

/** Which producer wrote each record of one read. It is told one batch after another, and keeps only the offsets at which the producer changes. */
public final class Senders {
    /** Stands for any producer that is not idempotent, since those have no id. */
    public static final int UNKNOWN = 0;

    /** Nothing may be added to it. */
    static final Senders NONE = new Senders();

    private long[] firstOffsets = {};
    private int[] senders = {};
    private int count;

    /** @param producerId negative if the batch has none */
    public void add(long firstOffset, long producerId) {
        // Kafka counts its ids up, so two that are at work together differ in their low bits.
        int sender = producerId < 0 ? UNKNOWN : (int) producerId | Integer.MIN_VALUE;
        if (sender == (count == 0 ? UNKNOWN : senders[count - 1])) {
            return;
        }
        if (count == senders.length) {
            firstOffsets = Arrays.copyOf(firstOffsets, 2 * count + 1);
            senders = Arrays.copyOf(senders, 2 * count + 1);
        }
        firstOffsets[count] = firstOffset;
        senders[count++] = sender;
    }

    /** It is equal for two records of one producer, in any partitions. */
    public int at(long offset) {
        int found = Arrays.binarySearch(firstOffsets, 0, count, offset);
        int index = found >= 0 ? found : -2 - found;
        return index < 0 ? UNKNOWN : senders[index];
    }
}
