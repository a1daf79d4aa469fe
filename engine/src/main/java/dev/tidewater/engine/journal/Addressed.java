package dev.tidewater.engine.journal;

import dev.tidewater.engine.port.Partition;

/** A record that says which topic it was written to, so that a copy in any other is known for a stranger's. */
public interface Addressed {
    /** Half of the topic's id; or 0 if that was unknown, or an earlier release wrote the record. */
    long address();

    static long of(Partition partition) {
        return partition.topicId().low();
    }

    default boolean isStrayIn(Partition partition) {
        return address() != 0 && of(partition) != 0 && address() != of(partition);
    }
}
