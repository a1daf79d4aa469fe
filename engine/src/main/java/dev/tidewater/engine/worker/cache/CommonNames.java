package dev.tidewater.engine.worker.cache;

import java.util.Arrays;

/** Finds the few names at which many of a range's loads begin, as they do when its keys walk through their maps in step. */
final class CommonNames {
    private static final int SLOT_BITS = 6;
    private static final int WAYS = 4;
    private static final int MIN_VOTES = 4;
    private static final int MAX_VOTES = 16;

    private final int[] hashes = new int[1 << SLOT_BITS];
    private final int[] votes = new int[1 << SLOT_BITS];

    /** Counts a load, and returns whether its name is common. A name that finds no room takes a vote from those in its way. */
    boolean count(byte[] name) {
        int hash = Arrays.hashCode(name) * 0x9E3779B9;
        int first = (hash >>> (Integer.SIZE - SLOT_BITS)) / WAYS * WAYS;
        int free = -1;
        for (int slot = first; slot < first + WAYS; slot++) {
            if (hashes[slot] == hash) {
                votes[slot] = Math.min(votes[slot] + 1, MAX_VOTES);
                return votes[slot] >= MIN_VOTES;
            }
            free = votes[slot] == 0 ? slot : free;
        }
        if (free >= 0) {
            hashes[free] = hash;
            votes[free] = 1;
        } else {
            for (int slot = first; slot < first + WAYS; slot++) {
                votes[slot]--;
            }
        }
        return false;
    }
}
