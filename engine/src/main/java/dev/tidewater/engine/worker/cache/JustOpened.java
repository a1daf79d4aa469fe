package dev.tidewater.engine.worker.cache;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the pages of the flat keys that have been opened in this step, by number. A key is an old object and its pages are new ones, and
 * for each such reference the collector would scan the key's neighbours too. See journal/decisions/local-misses.md.
 */
final class JustOpened {
    static final byte NONE = -1;

    /** A slot's number is an unsigned byte, for which a key has room. */
    private static final int SLOTS = 255;

    private final @Nullable RecentCells[] pages = new RecentCells[SLOTS];

    /** Slots that have been given back, as a stack. */
    private final byte[] free = new byte[SLOTS];

    private int freeCount;
    private int firstUnused;

    /** Returns {@link #NONE} if it is full. */
    byte add(RecentCells opened) {
        byte slot = freeCount > 0 ? free[--freeCount] : firstUnused < SLOTS ? (byte) firstUnused++ : NONE;
        if (slot != NONE) {
            pages[Byte.toUnsignedInt(slot)] = opened;
        }
        return slot;
    }

    RecentCells at(byte slot) {
        return Objects.requireNonNull(pages[Byte.toUnsignedInt(slot)]);
    }

    void remove(byte slot) {
        pages[Byte.toUnsignedInt(slot)] = null;
        free[freeCount++] = slot;
    }
}
