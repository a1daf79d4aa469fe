package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Lets the pages of different keys share their bounds, which are mostly the same few names. That saves two arrays a page,
 * and keeps the ones that every lookup compares in the processor's cache.
 */
final class SharedNames {
    /** Longer names are seldom the same for two keys, and would stay here when their pages have gone. */
    private static final int LONGEST_SHARED_BYTES = 64;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long MIX = 0x9E3779B97F4A7C15L;
    private static final int SLOT_BITS = 12;

    private final byte[][] recent = new byte[1 << SLOT_BITS][];

    SharedNames() {
        Arrays.fill(recent, CellNames.FIRST);
    }

    /** The memory that a bound takes, if it is a page's own. */
    static int unsharedBytes(byte[] name) {
        return name.length > LONGEST_SHARED_BYTES ? name.length : 0;
    }

    byte[] share(byte[] name) {
        if (name.length > LONGEST_SHARED_BYTES) {
            return name;
        }
        int slot = slotOf(name);
        if (!Arrays.equals(recent[slot], name)) {
            recent[slot] = name;
        }
        return recent[slot];
    }

    private int slotOf(byte[] name) {
        long hash = name.length;
        if (name.length < Long.BYTES) {
            for (byte next : name) {
                hash = hash << Byte.SIZE | (next & 0xFF);
            }
        } else {
            // Names differ in their state, which comes first, and in the end of their sub-key.
            hash += (long) LONG.get(name, 0) * MIX + (long) LONG.get(name, name.length - Long.BYTES);
        }
        return (int) ((hash * MIX) >>> (Long.SIZE - SLOT_BITS));
    }
}
