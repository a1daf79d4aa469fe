package dev.tidewater.engine.worker.broadcast;

import java.util.Arrays;

/**
 * Where one partition of a table ended at each time of day. It takes so little room that it outlasts the changes themselves.
 *
 * <p>Whoever sees a change sees all before it, so it has only the changes that are earlier than all later ones.
 */
final class ChangeTimes {
    private static final int FIRST_CAPACITY = 16;

    private long[] offsets = new long[FIRST_CAPACITY];
    private long[] millis = new long[FIRST_CAPACITY];
    private int size;
    private boolean hasForgotten;

    void add(long offset, long madeMillis) {
        size = countThrough(madeMillis - 1);
        if (size == offsets.length) {
            offsets = Arrays.copyOf(offsets, size + size / 4);
            millis = Arrays.copyOf(millis, offsets.length);
        }
        offsets[size] = offset;
        millis[size++] = madeMillis;
    }

    /** Just after the last change that had been made by a time. It is 0 if there is none, or unless it {@link #knows}. */
    long endAt(long atMillis) {
        int count = countThrough(atMillis);
        return count == 0 ? 0 : offsets[count - 1] + 1;
    }

    boolean knows(long atMillis) {
        return !hasForgotten || countThrough(atMillis) > 0;
    }

    /** Forgets the oldest changes before an offset, if they are more than so many. */
    void keepAtMost(int most, long beforeOffset) {
        int before = Arrays.binarySearch(offsets, 0, size, beforeOffset);
        int excess = (before < 0 ? -before - 1 : before) - most;
        if (excess > 0) {
            size -= excess;
            System.arraycopy(offsets, excess, offsets, 0, size);
            System.arraycopy(millis, excess, millis, 0, size);
            hasForgotten = true;
        }
    }

    private int countThrough(long atMillis) {
        int found = Arrays.binarySearch(millis, 0, size, atMillis);
        return found < 0 ? -found - 1 : found + 1;
    }
}
