package dev.tidewater.engine.keyspace;

/**
 * The offsets of the records that a range of a grown table reads from its preload file. They are negative, so they come before all of
 * Kafka's, and checkpoints, splits and merges treat them like any others. Each holds the place in Kafka that its record was copied from,
 * which is all that users are shown.
 *
 * <pre>
 * 110, rank (3 bits), partition (16 bits), offset (42 bits)
 * </pre>
 *
 * <p>The rank orders the partitions that one key has been in.
 */
public final class PreloadOffsets {
    public static final long FIRST = -(1L << 62);
    public static final int MAX_RANK = 7;

    private static final int OFFSET_BITS = 42;
    private static final int PARTITION_BITS = 16;

    private PreloadOffsets() {}

    public static boolean canHold(int partition, long offset) {
        return partition >> PARTITION_BITS == 0 && offset >> OFFSET_BITS == 0;
    }

    public static long of(int rank, int partition, long offset) {
        return FIRST | ((long) rank << (PARTITION_BITS + OFFSET_BITS)) | ((long) partition << OFFSET_BITS) | offset;
    }

    /** Small negative numbers, which stand for no offset at all, are not among them. */
    public static boolean contains(long offset) {
        return offset < FIRST / 2;
    }

    /** Where Kafka has the record that a range of this partition reads at this offset. */
    public static int kafkaPartition(int partition, long offset) {
        return contains(offset) ? (int) (offset >> OFFSET_BITS) & ((1 << PARTITION_BITS) - 1) : partition;
    }

    /** A range's position as users are told it. Within its preload file, a range has passed nothing in Kafka. */
    public static long shown(long position) {
        return contains(position) ? 0 : position;
    }

    public static long kafkaOffset(long offset) {
        return contains(offset) ? offset & ((1L << OFFSET_BITS) - 1) : offset;
    }
}
