package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.Groups;
import java.util.Arrays;

/** A key with its hash. Runs order keys by hash, then as unsigned bytes. */
record Key(int hash, byte[] bytes) implements Comparable<Key> {
    static Key of(byte[] bytes) {
        return new Key(Keys.hash(bytes), bytes);
    }

    /** The key of the group that a cursor stands on. */
    static Key of(Groups group) {
        return new Key(group.hash(), Arrays.copyOfRange(group.array(), group.keyStart(), endOfKey(group)));
    }

    static int compare(Groups left, Groups right) {
        if (left.hash() != right.hash()) {
            return Integer.compare(left.hash(), right.hash());
        }
        return Arrays.compareUnsigned(
                left.array(), left.keyStart(), endOfKey(left), right.array(), right.keyStart(), endOfKey(right));
    }

    @Override
    public int compareTo(Key other) {
        return hash != other.hash ? Integer.compare(hash, other.hash) : Arrays.compareUnsigned(bytes, other.bytes);
    }

    int compareTo(Groups group) {
        if (hash != group.hash()) {
            return Integer.compare(hash, group.hash());
        }
        return Arrays.compareUnsigned(bytes, 0, bytes.length, group.array(), group.keyStart(), endOfKey(group));
    }

    private static int endOfKey(Groups group) {
        return group.keyStart() + group.keyLength();
    }
}
