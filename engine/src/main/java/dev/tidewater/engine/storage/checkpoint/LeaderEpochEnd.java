package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.TreeMap;

/**
 * How far a partition had been read within one leader epoch. Two logs that both have this epoch up to this offset are the
 * same up to there. So it shows a lost tail even after the log has grown over the loss.
 *
 * @param lastBatch a fingerprint of the batch before the offset, from a broker that can lose a tail within one epoch; or 0
 */
public record LeaderEpochEnd(
        @Field(1) long offset,
        @Field(2) int leaderEpoch,
        @Field(value = 105, optional = true) long lastBatch) {
    public LeaderEpochEnd(long offset, int leaderEpoch) {
        this(offset, leaderEpoch, 0);
    }

    public boolean hasLastBatch() {
        return lastBatch != 0;
    }

    /** The furthest of each epoch, oldest epoch first, without those that end before an offset. */
    public static List<LeaderEpochEnd> from(long offset, List<LeaderEpochEnd> ends) {
        if (ends.size() == 1) {
            return ends.getFirst().offset >= offset ? List.copyOf(ends) : List.of();
        }
        TreeMap<Integer, LeaderEpochEnd> byEpoch = new TreeMap<>();
        for (LeaderEpochEnd end : ends) {
            if (end.offset >= offset) {
                byEpoch.merge(end.leaderEpoch, end, (one, other) -> one.offset > other.offset ? one : other);
            }
        }
        return List.copyOf(byEpoch.values());
    }
}
