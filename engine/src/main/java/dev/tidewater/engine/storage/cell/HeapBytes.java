package dev.tidewater.engine.storage.cell;

/** What an array costs a worker's heap. The collector gives one of over half a region whole regions to itself. */
public final class HeapBytes {
    /** As the launcher sets it for workers. */
    private static final int REGION_BYTES = 2 << 20;

    private static final int HEADER_BYTES = 16;

    private HeapBytes() {}

    /** A small array's header is left to its owner's overhead. */
    public static int ofArray(int length) {
        return length + HEADER_BYTES <= REGION_BYTES / 2
                ? length
                : Math.ceilDiv(length + HEADER_BYTES, REGION_BYTES) * REGION_BYTES;
    }
}
