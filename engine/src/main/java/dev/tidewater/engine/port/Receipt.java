package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * Kafka's word that a partition had replicated its log up to a position. {@link Log#hasLost} holds the partition to it.
 *
 * @param batch the one that ends there. The answer to a write names no leader epoch, so the position's may then be an earlier
 *     one than the batch's. Without a batch, it is that of a leader whose log had reached the offset
 * @param visit 0, unless a broker can lose a tail within one epoch. Then two receipts have the same only if no broker can have
 *     restarted between them
 */
public record Receipt(
        @Field(1) Partition partition,
        @Field(2) Position end,
        @Field(3) Optional<Batch> batch,
        @Field(value = 138, optional = true) long visit) {
    public Receipt(Partition partition, Position end, Optional<Batch> batch) {
        this(partition, end, batch, 0);
    }

    /** What a batch's header says of its writer, which compaction does not change. Without a sequence, its checksum stands in. */
    public record Batch(@Field(1) long producerId, @Field(2) int lastSequence) {}

    /** Whether the other is of the same leader's log and reaches no further, so that it cannot be lost unless this is too. */
    public boolean covers(Receipt other) {
        return visit == other.visit && reaches(other);
    }

    /** The same, except that the log may have been cut back between the two. */
    public boolean reaches(Receipt other) {
        return isOfSameLeader(other) && end.offset() >= other.end.offset();
    }

    public boolean isOfSameLeader(Receipt other) {
        return partition.equals(other.partition)
                && end.topicId().equals(other.end.topicId())
                && end.leaderEpoch() == other.end.leaderEpoch();
    }

    /**
     * Whether the partition has lost what it had, unless only the header of the batch before the offset can tell.
     *
     * @param now a confirmed end
     * @param epochEnd where the first leader epoch after this receipt's begins, or -1 if the broker does not know
     */
    public Optional<Boolean> isLost(Position now, long logStart, long epochEnd) {
        if (end.topicId().contradicts(now.topicId())) {
            return Optional.of(false);
        }
        if (now.offset() < end.offset()) {
            return Optional.of(true);
        }
        if (epochEnd < 0 || epochEnd >= end.offset()) {
            return Optional.of(false);
        }
        return batch.isEmpty() || logStart >= end.offset() ? Optional.of(batch.isEmpty()) : Optional.empty();
    }
}
