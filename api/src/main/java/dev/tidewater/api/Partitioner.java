package dev.tidewater.api;

/** How the input's producers choose a key's partition. A record found elsewhere is a bad record. */
public enum Partitioner {
    /** The Java client's default. */
    MURMUR2,
    /** librdkafka's default. */
    CRC32,
    /**
     * A record may be in any partition, and the function is given null if it has no key. Such a stage can keep no state:
     * it is the way in to an {@linkplain Output#internal internal topic}.
     */
    NONE
}
