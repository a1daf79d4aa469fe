package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;

/** A slice of the key hashes of one input partition: the unit of ownership, commit and recovery. */
public record Range(@Field(1) int partition, @Field(2) Slice slice) implements Comparable<Range> {
    public static Range whole(int partition) {
        return new Range(partition, Slice.ALL);
    }

    public boolean contains(int keyPartition, int hash) {
        return partition == keyPartition && slice.contains(hash);
    }

    public boolean overlaps(Range other) {
        return partition == other.partition && slice.overlaps(other.slice);
    }

    @Override
    public int compareTo(Range other) {
        int order = Integer.compare(partition, other.partition);
        order = order != 0 ? order : Integer.compare(slice.from(), other.slice.from());
        return order != 0 ? order : Integer.compare(slice.until(), other.slice.until());
    }

    /** The name that operators see: {@code p7} for a whole partition, {@code p7:00000000-20000000} for part of one. */
    @Override
    public String toString() {
        return "p" + partition + (slice.equals(Slice.ALL) ? "" : ":" + slice);
    }
}
