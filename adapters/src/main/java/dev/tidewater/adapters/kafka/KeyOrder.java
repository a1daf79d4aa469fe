package dev.tidewater.adapters.kafka;

/** How to order the records of a key that lie in several partitions, since its topic has grown. Kafka itself does not say. */
public enum KeyOrder {
    /** The two ways below must give the same order. */
    AGREED,
    /** The key's old partition comes first. That is the order in which any one producer has sent them. */
    PARTITIONS,
    /** Each partition in its own order, merged by the key's timestamps. That suits several producers with good clocks. */
    TIMESTAMPS
}
