package dev.tidewater.adapters.kafka;

import java.util.List;

/**
 * How to order the records of a key that lie in several partitions, since its topic has grown. Kafka itself does not say, and does
 * not keep how often a topic grew.
 *
 * @param partitionCounts every number of partitions that the topic has had since the savepoint, or none if the operator has not said
 */
public record KeyOrder(By by, List<Integer> partitionCounts) {
    /** What decides the order. */
    public enum By {
        /** The two ways below must not contradict each other. */
        AGREEMENT,
        /** The key's old partition comes first. That is the order in which any one producer has sent them. */
        PARTITIONS,
        /** Each partition in its own order, merged by the key's timestamps. That suits several producers with good clocks. */
        TIMESTAMPS
    }
}
