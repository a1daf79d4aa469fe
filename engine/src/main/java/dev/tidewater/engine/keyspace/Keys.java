package dev.tidewater.engine.keyspace;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.api.Partitioner;

/** Where a key belongs. These functions are part of the stored format and can never change. */
public final class Keys {
    public static final int HASH_LIMIT = 1 << 30;

    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    private Keys() {}

    /** The key's place within its partition, below {@link #HASH_LIMIT}. It is independent of the partitioner's hash. */
    public static int hash(byte[] bytes, int offset, int length) {
        return (int) (XXH3.hashBytesToLong(bytes, offset, length) >>> 34);
    }

    public static int hash(byte[] key) {
        return hash(key, 0, key.length);
    }

    public static int partition(Partitioner partitioner, byte[] bytes, int offset, int length, int partitions) {
        return Integer.remainderUnsigned(hashBy(partitioner, bytes, offset, length), partitions);
    }

    /** The unsigned number whose remainder is the key's partition. */
    static int hashBy(Partitioner partitioner, byte[] bytes, int offset, int length) {
        if (partitioner == Partitioner.NONE) {
            throw new IllegalArgumentException("a key of this topic may be in any partition");
        }
        try {
            return partitioner.hash(bytes, offset, length);
        } catch (RuntimeException _) {
            // A job's own hash may not expect a malformed key, which must not end every worker that reads it.
            return 0;
        }
    }
}
