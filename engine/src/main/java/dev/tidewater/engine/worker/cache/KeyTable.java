package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.worker.cache.CachedPage.Depth;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys in memory, found from bytes in the input without copying them: open addressing with linear probing. A slot has a key's object, or
 * else its place in the {@link Shards}.
 */
final class KeyTable {
    static final int NONE = -1;

    /** In a place: the clock has passed the key once. */
    private static final long IDLE = Long.MIN_VALUE;

    private static final long[] NO_PLACES = {};

    final Shards shards;

    private @Nullable CachedKey[] keys = new CachedKey[16];

    /** Each slot's hash plus one, or 0 if it is free, so that probing and growing touch no key. */
    private int[] marks = new int[16];

    /** Empty while no key is in a shard. */
    private long[] places = NO_PLACES;

    private int size;

    /** Only keeps the compiler from dropping the reads that {@link #warm} makes. */
    int touched;

    KeyTable(CacheShare share) {
        this.shards = new Shards(share);
    }

    int size() {
        return size;
    }

    int capacity() {
        return keys.length;
    }

    /** Null if the slot is free, or its key is in a shard. */
    @Nullable
    CachedKey at(int slot) {
        return keys[slot];
    }

    boolean isFree(int slot) {
        return marks[slot] == 0;
    }

    boolean isInShard(int slot) {
        return !isFree(slot) && keys[slot] == null;
    }

    int hashAt(int slot) {
        return marks[slot] - 1;
    }

    /** The slot of a key, or {@link #NONE}. It is valid until a key is added or removed. */
    int slotOf(int hash, byte[] bytes, int offset, int length) {
        int mask = keys.length - 1;
        for (int slot = hash & mask; marks[slot] != 0; slot = (slot + 1) & mask) {
            if (marks[slot] == hash + 1 && holds(slot, bytes, offset, length)) {
                return slot;
            }
        }
        return NONE;
    }

    int slotOf(int hash, byte[] key) {
        return slotOf(hash, key, 0, key.length);
    }

    private boolean holds(int slot, byte[] bytes, int offset, int length) {
        CachedKey key = keys[slot];
        return key != null
                ? Arrays.equals(key.key, 0, key.key.length, bytes, offset, offset + length)
                : shards.shardOf(placeAt(slot)).isOf(Shards.recordOf(placeAt(slot)), bytes, offset, length);
    }

    /** Of a key that is in a shard, and stays there. */
    List<Page> pagesAt(int slot) {
        return shards.shardOf(placeAt(slot)).pagesOf(Shards.recordOf(placeAt(slot)));
    }

    PackedKey packedAt(int slot) {
        return shards.shardOf(placeAt(slot)).packed(Shards.recordOf(placeAt(slot)));
    }

    /** Gives a key that is in a shard its object. */
    void replaceAt(int slot, CachedKey key) {
        releasePlace(slot);
        keys[slot] = key;
    }

    /** Gives a key that is in a shard other pages. */
    void replaceAt(int slot, PackedKey key) {
        long place = shards.add(hashAt(slot), key);
        releasePlace(slot);
        places[slot] = place;
    }

    /** For a key that is in a shard. Returns whether it had been marked already. */
    boolean markIdle(int slot) {
        boolean wasIdle = (places[slot] & IDLE) != 0;
        places[slot] |= IDLE;
        return wasIdle;
    }

    private long placeAt(int slot) {
        if (!isInShard(slot)) {
            throw new IllegalStateException("the key in slot " + slot + " is in no shard");
        }
        return places[slot] & ~IDLE;
    }

    private void releasePlace(int slot) {
        shards.remove(placeAt(slot));
        if (shards.isEmpty()) {
            places = NO_PLACES;
        }
    }

    /** Overwrites the hashes. */
    void warm(int[] hashes, int count) {
        int mask = keys.length - 1;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += marks[hashes[i] & mask] + (keys[hashes[i] & mask] == null ? 0 : 1);
        }
        int[] slots = hashes;
        for (int i = 0; i < count; i++) {
            int slot = hashes[i] & mask;
            while (marks[slot] != 0 && marks[slot] != hashes[i] + 1) {
                slot = (slot + 1) & mask;
            }
            slots[i] = slot;
        }
        for (int i = 0; i < count; i++) {
            CachedKey key = keys[slots[i]];
            sum += key == null ? 0 : key.touchFront();
        }
        sum += touchPages(slots, count, Depth.PAGE);
        sum += touchPages(slots, count, Depth.FIRST_CELLS);
        sum += touchPages(slots, count, Depth.LIKELY_CELLS);
        for (int i = 0; i < count; i++) {
            CachedKey key = keys[slots[i]];
            sum += key == null || key.held == null ? 0 : key.held.touch();
        }
        touched = sum;
    }

    /** The same for all that is flat of a slice's keys in some slots, which are about to be copied out. */
    void warmWhole(int from, int until, Slice slice) {
        int sum = 0;
        for (int pass = 0; pass < 2; pass++) {
            for (int slot = from; slot < Math.min(until, keys.length); slot++) {
                CachedKey key = keys[slot];
                byte[] flat = key != null && slice.contains(hashAt(slot)) ? key.flat() : null;
                if (key != null && flat != null) {
                    sum += pass == 0 ? key.key.length + flat.length : FlatPages.touchAll(flat);
                }
            }
        }
        touched = sum;
    }

    private int touchPages(int[] slots, int count, Depth depth) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            CachedKey key = keys[slots[i]];
            sum += key == null ? 0 : key.touch(depth);
        }
        return sum;
    }

    void add(CachedKey key) {
        int slot = claimSlot(key.hash);
        keys[slot] = key;
    }

    /** For a key that has that place in the shards. */
    void add(int hash, long place) {
        int slot = claimSlot(hash);
        if (places.length == 0) {
            places = new long[keys.length];
        }
        places[slot] = place;
    }

    /** Later keys of the same probe sequence move up to close the gap. */
    void removeAt(int slot) {
        if (isInShard(slot)) {
            releasePlace(slot);
        }
        int mask = keys.length - 1;
        int gap = slot;
        for (int next = (gap + 1) & mask; marks[next] != 0; next = (next + 1) & mask) {
            int home = (marks[next] - 1) & mask;
            if (((next - home) & mask) >= ((next - gap) & mask)) {
                keys[gap] = keys[next];
                marks[gap] = marks[next];
                if (places.length > 0) {
                    places[gap] = places[next];
                }
                gap = next;
            }
        }
        keys[gap] = null;
        marks[gap] = 0;
        size--;
    }

    private int claimSlot(int hash) {
        if (++size > keys.length / 2) {
            grow();
        }
        return mark(hash + 1);
    }

    private void grow() {
        @Nullable CachedKey[] oldKeys = keys;
        int[] oldMarks = marks;
        long[] oldPlaces = places;
        keys = new CachedKey[2 * oldKeys.length];
        marks = new int[keys.length];
        places = oldPlaces.length == 0 ? NO_PLACES : new long[keys.length];
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldMarks[old] != 0) {
                int slot = mark(oldMarks[old]);
                if (oldKeys[old] != null) {
                    keys[slot] = oldKeys[old];
                } else {
                    places[slot] = oldPlaces[old];
                }
            }
        }
    }

    /** Returns the free slot that it has taken. */
    private int mark(int mark) {
        int mask = keys.length - 1;
        int slot = (mark - 1) & mask;
        while (marks[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        marks[slot] = mark;
        return slot;
    }
}
