package dev.tidewater.engine.storage.sst;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.util.Arrays;

/**
 * A segment's Bloom filter over keys and over (key, state) pairs. Keys alone would not do: the newest runs hold nearly
 * every key's busiest state, and few of its others.
 */
record BloomFilter(byte[] bits) {
    private static final int BITS_PER_MARK = 12;
    private static final int PROBES = 6;

    /** Seeded, because a segment's keys were chosen for being close in the unseeded hash. */
    private static final Hasher64 HASHER = Hashing.xxh3_64(1);

    BloomFilter {
        if (bits.length == 0) {
            throw new MalformedException("a filter has no bits");
        }
    }

    static long markOf(Key key) {
        return HASHER.hashBytesToLong(key.bytes());
    }

    /** The mark of one state or one entry of a key, which is given by the first bytes of a cell's name. */
    static long markOf(long keyMark, byte[] name, int length) {
        return HASHER.hashLongLongToLong(keyMark, HASHER.hashBytesToLong(name, 0, length));
    }

    boolean mayHold(long mark) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bitOf(mark, probe, bits);
            if ((bits[bit >>> 3] & (1 << (bit & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int bitOf(long mark, int probe, byte[] bits) {
        long mixed = mark + probe * Long.rotateLeft(mark, Integer.SIZE);
        return (int) (Math.unsignedMultiplyHigh(mixed, (long) bits.length * Byte.SIZE) & Integer.MAX_VALUE);
    }

    /** Collects marks, since a filter's size depends on their number. */
    static final class Builder {
        private long[] marks = new long[256];
        private int count;

        void add(long mark) {
            if (count == marks.length) {
                marks = Arrays.copyOf(marks, count * 2);
            }
            marks[count++] = mark;
        }

        int count() {
            return count;
        }

        void clear() {
            count = 0;
        }

        /** Writes the filter after its length, and starts an empty one. */
        void drainTo(ByteWriter out) {
            byte[] bits = new byte[Long.BYTES + count * BITS_PER_MARK / Byte.SIZE];
            for (int i = 0; i < count; i++) {
                for (int probe = 0; probe < PROBES; probe++) {
                    int bit = bitOf(marks[i], probe, bits);
                    bits[bit >>> 3] |= (byte) (1 << (bit & 7));
                }
            }
            out.writeSized(bits);
            clear();
        }
    }
}
