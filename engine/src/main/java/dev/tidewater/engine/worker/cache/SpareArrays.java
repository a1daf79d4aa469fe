package dev.tidewater.engine.worker.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Passes the array that one flat key has outgrown on to another. In a full cache keys grow and shrink all the time, and each new array
 * would be copied by the collector, and later have to be marked and cleared. See journal/decisions/local-misses.md.
 */
final class SpareArrays {
    private static final int BIN_BYTES = 64;
    private static final int BINS = 256;
    private static final int ARRAYS_PER_BIN = 16;

    /** Each bin is a stack, so the array that is taken is likely to be in the processor's cache. */
    private final byte[][] arrays = new byte[BINS * ARRAYS_PER_BIN][];

    private final int[] counts = new int[BINS];
    private final long maxBytes;
    private long bytes;

    SpareArrays(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Whether a key of some size may keep an array. */
    static boolean fits(int length, int size) {
        return length >= size && length <= size + size / 3;
    }

    /** An array that fits, with any content. Its slack lets a key grow by some cells before it needs another. */
    byte[] take(int size) {
        int wanted = size + size / 16;
        for (int bin = Math.ceilDiv(size, BIN_BYTES); bin < BINS && fits((bin + 1) * BIN_BYTES, size); bin++) {
            if (counts[bin] > 0) {
                int slot = bin * ARRAYS_PER_BIN + --counts[bin];
                byte[] array = arrays[slot];
                Arrays.fill(arrays, slot, slot + 1, null);
                bytes -= array.length;
                return array;
            }
        }
        return new byte[wanted];
    }

    /** Nobody may use it from now on. */
    void give(byte @Nullable [] array) {
        int bin = array == null ? BINS : array.length / BIN_BYTES;
        if (array != null && bin < BINS && counts[bin] < ARRAYS_PER_BIN && bytes + array.length <= maxBytes) {
            arrays[bin * ARRAYS_PER_BIN + counts[bin]++] = array;
            bytes += array.length;
        }
    }
}
