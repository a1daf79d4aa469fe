package dev.tidewater.engine.keyspace;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.api.Partitioner;
import java.util.zip.CRC32;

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
        return switch (partitioner) {
            case MURMUR2 -> murmur2(bytes, offset, length) & Integer.MAX_VALUE;
            case NONE -> throw new IllegalArgumentException("a key of this topic may be in any partition");
            case CRC32 -> {
                CRC32 crc = new CRC32();
                crc.update(bytes, offset, length);
                yield (int) crc.getValue();
            }
        };
    }

    /** MurmurHash2 with the seed that Kafka's Java client uses. */
    private static int murmur2(byte[] bytes, int offset, int length) {
        int multiplier = 0x5bd1e995;
        int hash = 0x9747b28c ^ length;
        int tail = offset + (length & ~3);
        for (int at = offset; at < tail; at += 4) {
            int word = littleEndian(bytes, at, 4) * multiplier;
            hash = (hash * multiplier) ^ ((word ^ (word >>> 24)) * multiplier);
        }
        if ((length & 3) != 0) {
            hash = (hash ^ littleEndian(bytes, tail, length & 3)) * multiplier;
        }
        hash = (hash ^ (hash >>> 13)) * multiplier;
        return hash ^ (hash >>> 15);
    }

    private static int littleEndian(byte[] bytes, int at, int count) {
        int word = 0;
        for (int i = 0; i < count; i++) {
            word |= (bytes[at + i] & 0xFF) << (8 * i);
        }
        return word;
    }
}
