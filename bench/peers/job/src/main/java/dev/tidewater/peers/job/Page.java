package dev.tidewater.peers.job;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Eight consecutive slots under one key of the store, which spreads the cost of that key while a write stays small.
 * Stored as a length byte and the bytes for each slot.
 */
final class Page {
    static final int SLOTS = 8;

    private final byte[][] cells = new byte[SLOTS][];
    private boolean changed;

    Page(byte @Nullable [] stored) {
        for (int i = 0, at = 0; stored != null && i < SLOTS; i++) {
            int length = stored[at++];
            if (length > 0) {
                cells[i] = Arrays.copyOfRange(stored, at, at + length);
                at += length;
            }
        }
    }

    static long numberOf(long slot) {
        return Math.floorDiv(slot, SLOTS);
    }

    byte @Nullable [] get(long slot) {
        return cells[Math.floorMod(slot, SLOTS)];
    }

    void set(long slot, byte @Nullable [] cell) {
        cells[Math.floorMod(slot, SLOTS)] = cell;
        changed = true;
    }

    boolean changed() {
        return changed;
    }

    /** No bytes at all if every slot is absent. */
    byte[] encode() {
        int size = 0;
        for (byte[] cell : cells) {
            size += cell == null ? 0 : cell.length;
        }
        byte[] bytes = new byte[size == 0 ? 0 : SLOTS + size];
        int at = 0;
        for (byte[] cell : cells) {
            at++;
            if (cell != null) {
                bytes[at - 1] = (byte) cell.length;
                System.arraycopy(cell, 0, bytes, at, cell.length);
                at += cell.length;
            }
        }
        return bytes;
    }
}
