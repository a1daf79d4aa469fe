package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/**
 * Records that a partition has, and of which a request that was never answered may yet bring a copy. The broker refuses that for
 * as long as it remembers the producer.
 *
 * @param lastSequence the last of those records
 * @param after where they end, or else where the log ended just before under a leader that had them all
 */
public record LateCopy(
        @Field(1) Partition partition,
        @Field(2) long producerId,
        @Field(3) int lastSequence,
        @Field(4) Position after) {
    /** Offsets that hold results for the second time. */
    public record Repeat(
            @Field(1) Partition partition,
            @Field(2) long firstOffset,
            @Field(3) long lastOffset) {}

    /** The same, for a watcher who knows that all the records lie before an offset. A batch from there on repeats them under any leader. */
    public LateCopy alsoInItsEpochFrom(long offset) {
        return new LateCopy(
                partition, producerId, lastSequence, new Position(after.topicId(), offset, after.leaderEpoch() - 1));
    }

    /** Whether this is of the same producer, and its records end later. */
    public boolean isAheadOf(LateCopy other) {
        return producerId == other.producerId && (lastSequence - other.lastSequence) << 1 >> 1 > 0;
    }

    /**
     * Whether a batch of the producer is such a copy. Only a new leader, or a new topic, can have forgotten the producer in time.
     *
     * @param start with the leader epoch that the batch was written in
     */
    public boolean isRepeatedBy(Position start, int firstSequence) {
        // Sequences have 31 bits, so this extends the sign of their difference.
        boolean overlaps = (lastSequence - firstSequence) << 1 >> 1 >= 0;
        return overlaps
                && (after.topicId().contradicts(start.topicId())
                        || (start.leaderEpoch() > after.leaderEpoch() && start.offset() >= after.offset()));
    }
}
