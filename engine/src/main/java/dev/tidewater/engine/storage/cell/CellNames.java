package dev.tidewater.engine.storage.cell;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Cell names sort as unsigned bytes. */
@SuppressWarnings("MutablePublicArray") // No array in the engine changes once it is shared.
public final class CellNames {
    /** Sorts before every name. */
    public static final byte[] FIRST = {};

    /** Sorts after every name, because no UTF-8 text starts with this byte. */
    public static final byte[] LAST = {(byte) 0xFF};

    /** Names and keys up to this length are usual, and memory is bounded by their number. Longer ones are counted in bytes. */
    public static final int USUAL_BYTES = 128;

    private CellNames() {}

    /** The first name that belongs to a state; its sub-keys are appended to this. */
    public static byte[] startOf(String state) {
        if (state.isEmpty() || state.indexOf(0) >= 0) {
            throw new IllegalArgumentException("a state's name must not be empty or hold a zero character");
        }
        return (state + '\0').getBytes(StandardCharsets.UTF_8);
    }

    /** The length of a name's state part, zero byte included; or all of it, if it is only a bound. */
    public static int stateLength(byte[] name, int length) {
        for (int i = 0; i < length; i++) {
            if (name[i] == 0) {
                return i + 1;
            }
        }
        return length;
    }

    /** The state that a name belongs to; empty if it is only a bound. */
    public static String stateOf(byte[] name, int length) {
        int end = stateLength(name, length) - 1;
        return end > 0 && name[end] == 0 ? new String(name, 0, end, StandardCharsets.UTF_8) : "";
    }

    /** The bound that follows all names of this name's state. */
    public static byte[] endOfState(byte[] name) {
        byte[] end = Arrays.copyOf(name, stateLength(name, name.length));
        end[end.length - 1] = 1;
        return end;
    }

    /** Whether all names between two are entries of one map or list, so that none is a value. */
    public static boolean areEntries(byte[] from, byte[] until) {
        int state = stateLength(from, from.length);
        return state < from.length
                && until.length >= state
                && Arrays.equals(from, 0, state - 1, until, 0, state - 1)
                && (until[state - 1] == 0 || (until[state - 1] == 1 && until.length == state));
    }

    /** The very next name. */
    public static byte[] after(byte[] name) {
        return Arrays.copyOf(name, name.length + 1);
    }

    /**
     * A short bound that is above one name, and not above a later one. That is the later name itself if it is of usual length, and
     * otherwise a prefix of it that is longer than any usual name.
     */
    public static byte[] separator(byte[] before, byte[] name) {
        return separator(before, name, USUAL_BYTES);
    }

    static byte[] separator(byte[] before, byte[] name, int usualBytes) {
        if (name.length <= usualBytes) {
            return name;
        }
        int length = Math.max(usualBytes, Arrays.mismatch(before, name)) + 1;
        return length < name.length ? Arrays.copyOf(name, length) : name;
    }

    public static byte[] earlier(byte[] left, byte[] right) {
        return compare(left, right) <= 0 ? left : right;
    }

    public static byte[] later(byte[] left, byte[] right) {
        return compare(left, right) >= 0 ? left : right;
    }

    public static int compare(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, right);
    }
}
