package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one range that have had a call in one commit, with the places of their last records there. It is a hash table in arrays,
 * which are used again, so a key costs no allocation.
 */
final class TouchedKeys {
    static final int NONE = -1;

    private static final int MIN_SLOTS = 8;

    /** A table that had fewer keys than this part of its slots is made smaller when it is cleared. */
    private static final int SPARSE_PART = 32;

    private byte[] @Nullable [] keys = new byte[MIN_SLOTS][];
    private int[] hashes = new int[MIN_SLOTS];
    private int[] groups = new int[MIN_SLOTS];
    private long[] upserts = new long[MIN_SLOTS];
    private int count;

    /** The slot of a key, or {@link #NONE}. */
    int find(KeyHandle key) {
        int slot = probe(key.hash(), key.bytes());
        return keys[slot] == null ? NONE : slot;
    }

    /** The slot of a key, which is good until the next is added. A new key has neither a group nor an upsert. */
    int add(KeyHandle key) {
        int slot = probe(key.hash(), key.bytes());
        if (keys[slot] != null) {
            return slot;
        }
        if (2 * (count + 1) > keys.length) {
            resize(2 * keys.length);
            slot = probe(key.hash(), key.bytes());
        }
        count++;
        put(slot, key.bytes(), key.hash(), NONE, NONE);
        return slot;
    }

    int groupAt(int slot) {
        return groups[slot];
    }

    void setGroupAt(int slot, int position) {
        groups[slot] = position;
    }

    long upsertAt(int slot) {
        return upserts[slot];
    }

    void setUpsertAt(int slot, long position) {
        upserts[slot] = position;
    }

    void clear() {
        boolean isSparse = keys.length > MIN_SLOTS && count < keys.length / SPARSE_PART;
        Arrays.fill(keys, null);
        count = 0;
        if (isSparse) {
            resize(keys.length / 2);
        }
    }

    private int probe(int hash, byte[] key) {
        // A range's hashes share their high bits, and those of timers' key groups may share the low ones.
        int mask = keys.length - 1;
        int slot = (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        while (keys[slot] != null && !(hashes[slot] == hash && Arrays.equals(keys[slot], key))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void put(int slot, byte[] key, int hash, int group, long upsert) {
        keys[slot] = key;
        hashes[slot] = hash;
        groups[slot] = group;
        upserts[slot] = upsert;
    }

    private void resize(int slots) {
        byte[] @Nullable [] oldKeys = keys;
        int[] oldHashes = hashes;
        int[] oldGroups = groups;
        long[] oldUpserts = upserts;
        keys = new byte[slots][];
        hashes = new int[slots];
        groups = new int[slots];
        upserts = new long[slots];
        for (int old = 0; old < oldKeys.length; old++) {
            byte[] key = oldKeys[old];
            if (key != null) {
                put(probe(oldHashes[old], key), key, oldHashes[old], oldGroups[old], oldUpserts[old]);
            }
        }
    }
}
