package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one range that have had a call in one commit, with the places of their last records there. It is a hash table in arrays,
 * which are used again, so a key costs no allocation. Entries lie in the order of their first calls, so a new key touches only one place
 * that is likely to be cold.
 */
final class TouchedKeys {
    static final int NONE = -1;

    private static final int MIN_ENTRIES = 4;

    /** A table that had fewer keys than this part of its room is made smaller when it is cleared. */
    private static final int SPARSE_PART = 16;

    /** Each has a key's hash in its high half, and one more than its entry in the low half. An empty one is 0. */
    private long[] slots = new long[2 * MIN_ENTRIES];

    private byte[] @Nullable [] keys = new byte[MIN_ENTRIES][];

    /** For each entry, the place of its group and then that of its upsert. */
    private long[] places = new long[2 * MIN_ENTRIES];

    private int count;

    /** A call asks for its key several times. */
    private byte @Nullable [] lastKey;

    private int lastSlot;

    /** The entry of a key, or {@link #NONE}. */
    int find(KeyHandle key) {
        return (int) slots[slotOf(key)] - 1;
    }

    /** The entry of a key. A new one has neither a group nor an upsert. */
    int add(KeyHandle key) {
        int entry = find(key);
        if (entry != NONE) {
            return entry;
        }
        if (count == keys.length) {
            resize(2 * count);
        }
        entry = count++;
        slots[slotOf(key)] = ((long) key.hash() << Integer.SIZE) | count;
        keys[entry] = key.bytes();
        setGroupAt(entry, NONE);
        setUpsertAt(entry, NONE);
        return entry;
    }

    int groupAt(int entry) {
        return (int) places[2 * entry];
    }

    void setGroupAt(int entry, int position) {
        places[2 * entry] = position;
    }

    long upsertAt(int entry) {
        return places[2 * entry + 1];
    }

    void setUpsertAt(int entry, long position) {
        places[2 * entry + 1] = position;
    }

    void clear() {
        boolean isSparse = keys.length > MIN_ENTRIES && count < keys.length / SPARSE_PART;
        Arrays.fill(keys, 0, count, null);
        Arrays.fill(slots, 0);
        count = 0;
        lastKey = null;
        if (isSparse) {
            resize(keys.length / 2);
        }
    }

    /** Where a key is, or would go. */
    @SuppressWarnings("ReferenceEquality") // Only a short cut.
    private int slotOf(KeyHandle key) {
        if (key.bytes() != lastKey) {
            lastKey = key.bytes();
            lastSlot = firstSlotOf(key.hash());
            while (slots[lastSlot] != 0 && !holds(slots[lastSlot], key)) {
                lastSlot = (lastSlot + 1) & (slots.length - 1);
            }
        }
        return lastSlot;
    }

    private boolean holds(long slot, KeyHandle key) {
        return hashIn(slot) == key.hash() && Arrays.equals(keys[(int) slot - 1], key.bytes());
    }

    /** A range's hashes share their high bits, and those of timers' key groups may share the low ones. */
    private int firstSlotOf(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }

    private static int hashIn(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private void resize(int entries) {
        long[] old = slots;
        slots = new long[2 * entries];
        keys = Arrays.copyOf(keys, entries);
        places = Arrays.copyOf(places, 2 * entries);
        lastKey = null;
        for (long slot : old) {
            if (slot != 0) {
                int free = firstSlotOf(hashIn(slot));
                while (slots[free] != 0) {
                    free = (free + 1) & (slots.length - 1);
                }
                slots[free] = slot;
            }
        }
    }
}
