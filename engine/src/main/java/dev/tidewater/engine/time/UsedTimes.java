package dev.tidewater.engine.time;

import java.util.BitSet;

/**
 * The records on whose times one epoch's watermark has rested. Most records are passed without that, since a later one is higher.
 * If such a record hangs another worker, this epoch can still agree that it gives no time.
 */
public final class UsedTimes {
    /** A range remembers between this many offsets and twice as many, in at most 256 KiB. */
    private static final int REMEMBERED_OFFSETS = 1 << 20;

    private BitSet used = new BitSet(0);
    private long firstOffset;

    /** @param firstOffset nothing is known of the records before this one */
    public UsedTimes(long firstOffset) {
        this.firstOffset = firstOffset;
    }

    public boolean mayInclude(long offset) {
        return offset < firstOffset || (offset - firstOffset < used.length() && used.get((int) (offset - firstOffset)));
    }

    void add(long offset) {
        if (offset < firstOffset) {
            return;
        }
        if (offset - firstOffset >= 2L * REMEMBERED_OFFSETS) {
            long forgotten = offset - firstOffset - REMEMBERED_OFFSETS;
            used = used.get((int) Math.min(forgotten, used.length()), used.length());
            firstOffset += forgotten;
        }
        used.set((int) (offset - firstOffset));
    }
}
