package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The few dozen numbers from a lookup's start on, in a map whose sub-keys are numbers. Each sixteen share a <em>prefix</em>, which is what a
 * {@link PrefixFilter} records. A sub-key of another length counts as the last number that does not sort after it.
 */
final class NumberedNames {
    /** Enough for the usual read-ahead of small cells. */
    static final int PREFIXES = 4;

    private static final int SUFFIX_BITS = 4;
    private static final long LAST_PREFIX = -1L >>> SUFFIX_BITS;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long MIX = 0x9E3779B97F4A7C15L;

    private final byte[] from;
    private final int stateLength;
    private final long firstPrefix;
    private final long seed;
    private final byte[] end;

    private NumberedNames(int keyHash, byte[] from, int stateLength, long firstPrefix) {
        this.from = from;
        this.stateLength = stateLength;
        this.firstPrefix = firstPrefix;
        this.seed = seedOf(keyHash, from, stateLength);
        this.end = nameOf(firstPrefix + PREFIXES);
    }

    /** Null unless the name is that of a numbered entry, or the one just after it. */
    static @Nullable NumberedNames from(int keyHash, byte[] name) {
        int stateLength = CellNames.stateLength(name, name.length);
        int subKeyLength = name.length - stateLength;
        if (subKeyLength != Long.BYTES && (subKeyLength != Long.BYTES + 1 || name[name.length - 1] != 0)) {
            return null;
        }
        long prefix = prefixOf(name, stateLength, name.length);
        return prefix + PREFIXES > LAST_PREFIX ? null : new NumberedNames(keyHash, name, stateLength, prefix);
    }

    /** Where one of its prefixes starts, counted from 0. The one after the last starts at its end. */
    byte[] startOf(int prefix) {
        return prefix == 0 ? from : prefix == PREFIXES ? end : nameOf(firstPrefix + prefix);
    }

    byte[] end() {
        return end;
    }

    long markOf(int prefix) {
        return markOf(seed, firstPrefix + prefix);
    }

    /** What the marks of one key's state are made from. */
    static long seedOf(int keyHash, byte[] name, int stateLength) {
        long seed = keyHash;
        for (int i = 0; i < stateLength; i++) {
            seed = seed * MIX + name[i];
        }
        return seed * MIX;
    }

    static long prefixOf(byte[] name, int stateLength, int length) {
        if (length - stateLength >= Long.BYTES) {
            return (long) LONG.get(name, stateLength) >>> SUFFIX_BITS;
        }
        long padded = 0;
        for (int i = stateLength; i < stateLength + Long.BYTES; i++) {
            padded = padded << Byte.SIZE | (i < length ? name[i] & 0xFF : 0);
        }
        return (padded - 1) >>> SUFFIX_BITS;
    }

    static long markOf(long seed, long prefix) {
        long mixed = (seed ^ prefix) * MIX;
        return (mixed ^ mixed >>> Integer.SIZE) * MIX;
    }

    private byte[] nameOf(long prefix) {
        byte[] name = Arrays.copyOf(from, stateLength + Long.BYTES);
        LONG.set(name, stateLength, prefix << SUFFIX_BITS);
        return name;
    }
}
