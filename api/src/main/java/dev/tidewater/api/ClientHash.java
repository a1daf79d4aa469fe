package dev.tidewater.api;

import java.util.zip.Checksum;

/** The hashes of the common Kafka clients. They and their names are part of the stored format, and can never change. */
enum ClientHash implements Partitioner {
    MURMUR2,
    CRC32,
    FNV1A,
    FNV1A_REFERENCE,
    KAFKAJS_LEGACY,
    NONE;

    private static final int MURMUR_SEED = 0x9747b28c;
    private static final int MURMUR_MULTIPLIER = 0x5bd1e995;
    private static final int FNV_BASIS = 0x811c9dc5;
    private static final int FNV_PRIME = 0x01000193;

    @Override
    public int hash(byte[] bytes, int offset, int length) {
        return switch (this) {
            case MURMUR2 -> murmur2(bytes, offset, length) & Integer.MAX_VALUE;
            case CRC32 -> crc32(bytes, offset, length);
            case FNV1A -> magnitudeOf(fnv1a(bytes, offset, length));
            case FNV1A_REFERENCE -> fnv1a(bytes, offset, length) & Integer.MAX_VALUE;
            case KAFKAJS_LEGACY -> roundedMurmur2(bytes, offset, length) & Integer.MAX_VALUE;
            case NONE -> throw new UnsupportedOperationException("NONE has no hash");
        };
    }

    private static int crc32(byte[] bytes, int offset, int length) {
        Checksum crc = new java.util.zip.CRC32();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    private static int fnv1a(byte[] bytes, int offset, int length) {
        int hash = FNV_BASIS;
        for (int at = offset; at < offset + length; at++) {
            hash = (hash ^ (bytes[at] & 0xFF)) * FNV_PRIME;
        }
        return hash;
    }

    /** Taken as unsigned, it is right for the lowest int too. */
    private static int magnitudeOf(int number) {
        return number < 0 ? -number : number;
    }

    /** KafkaJS 1 multiplied in floating point, and mixed a key's last few bytes in twice. */
    private static int roundedMurmur2(byte[] bytes, int offset, int length) {
        int hash = MURMUR_SEED ^ length;
        for (int at = 0; at < length; at += 4) {
            int word = roundedProduct(littleEndian(bytes, offset + at, Math.min(4, length - at)));
            hash = roundedProduct(hash) ^ roundedProduct(word ^ (word >>> 24));
        }
        if ((length & 3) != 0) {
            hash = roundedProduct(hash ^ littleEndian(bytes, offset + (length & ~3), length & 3));
        }
        hash = roundedProduct(hash ^ (hash >>> 13));
        return hash ^ (hash >>> 15);
    }

    private static int roundedProduct(int factor) {
        return (int) (long) ((double) factor * MURMUR_MULTIPLIER);
    }

    /** MurmurHash2 with the seed that Kafka's Java client uses. */
    private static int murmur2(byte[] bytes, int offset, int length) {
        int hash = MURMUR_SEED ^ length;
        int tail = offset + (length & ~3);
        for (int at = offset; at < tail; at += 4) {
            int word = littleEndian(bytes, at, 4) * MURMUR_MULTIPLIER;
            hash = (hash * MURMUR_MULTIPLIER) ^ ((word ^ (word >>> 24)) * MURMUR_MULTIPLIER);
        }
        if ((length & 3) != 0) {
            hash = (hash ^ littleEndian(bytes, tail, length & 3)) * MURMUR_MULTIPLIER;
        }
        hash = (hash ^ (hash >>> 13)) * MURMUR_MULTIPLIER;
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
