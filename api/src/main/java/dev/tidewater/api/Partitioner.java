package dev.tidewater.api;

/** How the input's producers choose a key's partition. A record found elsewhere is a bad record. */
public enum Partitioner {
    /** The Java client's default. */
    MURMUR2,
    /** librdkafka's default. */
    CRC32
}
