package dev.tidewater.api;

import java.util.List;

/**
 * How an input's producers choose a key's partition. A record that is found elsewhere is a bad record.
 *
 * <p>The constants cover the common Kafka clients. Implement this for producers that have a hash of their own. If they choose in any
 * other way than by the remainder of a hash of the key, use {@link #NONE}.
 */
public interface Partitioner {
    /** The default of the Java client and of KafkaJS 2. It is {@code murmur2_random} in librdkafka, and kafka-go's {@code Murmur2Balancer}. */
    Partitioner MURMUR2 = ClientHash.MURMUR2;

    /** The default of librdkafka, and so of kcat and Confluent's clients for Go, Python and .NET. It is kafka-go's {@code CRC32Balancer}. */
    Partitioner CRC32 = ClientHash.CRC32;

    /** Sarama's default. It is {@code fnv1a} in librdkafka, and kafka-go's {@code Hash}. */
    Partitioner FNV1A = ClientHash.FNV1A;

    /** Sarama's {@code NewReferenceHashPartitioner}, and kafka-go's {@code ReferenceHash}. */
    Partitioner FNV1A_REFERENCE = ClientHash.FNV1A_REFERENCE;

    /** The default of KafkaJS 1, which KafkaJS 2 calls {@code LegacyPartitioner}. */
    Partitioner KAFKAJS_LEGACY = ClientHash.KAFKAJS_LEGACY;

    /**
     * A record may be in any partition, and the function is given null if it has no key. Such a stage can keep no state:
     * it is the way in to an {@linkplain Output#internal internal topic}.
     */
    Partitioner NONE = ClientHash.NONE;

    /** All the constants that have a hash. */
    static List<Partitioner> known() {
        return List.of(MURMUR2, CRC32, FNV1A, FNV1A_REFERENCE, KAFKAJS_LEGACY);
    }

    /** Letters, digits and underscores. It is stored with the job's state, so the hash of a name must never change. */
    String name();

    /**
     * The key's partition is the remainder of this number, taken as unsigned, by the number of partitions. It must depend on nothing
     * but the key's bytes, and is called from several threads. A key for which it throws counts as having the hash 0.
     */
    int hash(byte[] bytes, int offset, int length);
}
