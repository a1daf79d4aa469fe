package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.worker.cache.CachedPage.Depth;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keys in memory, found from bytes in the input without copying them: open addressing with linear probing. */
final class KeyTable {
    private @Nullable CachedKey[] keys = new CachedKey[16];

    /** Each slot's hash plus one, or 0 if it is free, so that probing and growing touch no key. */
    private int[] marks = new int[16];

    private int size;

    /** Only keeps the compiler from dropping the reads that {@link #warm} makes. */
    int touched;

    int size() {
        return size;
    }

    int capacity() {
        return keys.length;
    }

    @Nullable
    CachedKey at(int slot) {
        return keys[slot];
    }

    @Nullable
    CachedKey find(int hash, byte[] bytes, int offset, int length) {
        int mask = keys.length - 1;
        for (int slot = hash & mask; marks[slot] != 0; slot = (slot + 1) & mask) {
            if (marks[slot] == hash + 1) {
                CachedKey candidate = Objects.requireNonNull(keys[slot]);
                if (Arrays.equals(candidate.key, 0, candidate.key.length, bytes, offset, offset + length)) {
                    return candidate;
                }
            }
        }
        return null;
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

    private int touchPages(int[] slots, int count, Depth depth) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            CachedKey key = keys[slots[i]];
            sum += key == null ? 0 : key.touch(depth);
        }
        return sum;
    }

    void add(CachedKey key) {
        if (++size > keys.length / 2) {
            @Nullable CachedKey[] oldKeys = keys;
            int[] oldMarks = marks;
            keys = new CachedKey[2 * oldKeys.length];
            marks = new int[keys.length];
            for (int slot = 0; slot < oldKeys.length; slot++) {
                if (oldMarks[slot] != 0) {
                    place(oldMarks[slot], oldKeys[slot]);
                }
            }
        }
        place(key.hash + 1, key);
    }

    /** Later keys of the same probe sequence move up to close the gap. */
    void removeAt(int slot) {
        int mask = keys.length - 1;
        int gap = slot;
        for (int next = (gap + 1) & mask; marks[next] != 0; next = (next + 1) & mask) {
            int home = (marks[next] - 1) & mask;
            if (((next - home) & mask) >= ((next - gap) & mask)) {
                keys[gap] = keys[next];
                marks[gap] = marks[next];
                gap = next;
            }
        }
        keys[gap] = null;
        marks[gap] = 0;
        size--;
    }

    private void place(int mark, @Nullable CachedKey key) {
        int mask = keys.length - 1;
        int slot = (mark - 1) & mask;
        while (marks[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        keys[slot] = key;
        marks[slot] = mark;
    }
}
