package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.CellNames;
import java.util.Arrays;

/**
 * Lets the pages of different keys share their bounds, which are mostly the same few names. That saves two arrays a page,
 * and keeps the ones that every lookup compares in the processor's cache.
 */
final class SharedNames {
    private final byte[][] recent = new byte[4096][];

    SharedNames() {
        Arrays.fill(recent, CellNames.FIRST);
    }

    byte[] share(byte[] name) {
        int hash = Arrays.hashCode(name);
        int slot = (hash ^ (hash >>> 12)) & (recent.length - 1);
        if (!Arrays.equals(recent[slot], name)) {
            recent[slot] = name;
        }
        return recent[slot];
    }
}
