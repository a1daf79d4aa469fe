package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * Where the partitions of one topic ended, as one poll found.
 *
 * @param offsets one for each partition that the poller knew of. It is {@link #UNKNOWN} for one that has never answered
 * @param leaderEpochs those of the leaders that gave the offsets
 * @param unconfirmed the partitions that did not answer this poll. Theirs are earlier ends, which show what they had but not what they lacked
 * @param deniesGrowth whether the brokers said, after the ends were found, that the topic had no further partition
 */
public record TopicEnds(
        @Field(1) String topic,
        @Field(2) TopicId topicId,
        @Field(3) List<Long> offsets,
        @Field(4) List<Integer> leaderEpochs,
        @Field(5) List<Integer> unconfirmed,
        @Field(6) boolean deniesGrowth) {

    public static final long UNKNOWN = -1;

    public TopicEnds {
        if (offsets.size() != leaderEpochs.size()) {
            throw new IllegalArgumentException(
                    offsets.size() + " ends of " + topic + " have " + leaderEpochs.size() + " leader epochs");
        }
    }

    /**
     * Whether a log that ended at an offset had a record. One that a later leader wrote may have taken the offset of a record that was lost.
     *
     * @param recordEpoch {@link Records#NO_EPOCH} if it is not known
     */
    public static boolean covers(long endOffset, int endEpoch, long recordOffset, int recordEpoch) {
        return recordOffset < endOffset && recordEpoch <= endEpoch;
    }

    /** Whether no record that was acknowledged before the poll lies beyond these ends. */
    public boolean isComplete() {
        return unconfirmed.isEmpty() && deniesGrowth;
    }

    /** Whether Kafka had this record when the poll ended. */
    public boolean has(Partition partition, long offset, int leaderEpoch) {
        int index = partition.index();
        return isOf(partition)
                && index < offsets.size()
                && covers(offsets.get(index), leaderEpochs.get(index), offset, leaderEpoch);
    }

    /** Whether Kafka had not acknowledged this record when the poll began. */
    public boolean lacks(Partition partition, long offset, int leaderEpoch) {
        if (!isOf(partition)) {
            return false;
        }
        return partition.index() < offsets.size()
                ? !has(partition, offset, leaderEpoch) && !unconfirmed.contains(partition.index())
                : deniesGrowth;
    }

    private boolean isOf(Partition partition) {
        return topic.equals(partition.topic()) && !topicId.contradicts(partition.topicId());
    }

    /** For a growth that came after these were confirmed. A partition that never answered counts as empty. */
    public GrowthCut asCut() {
        return new GrowthCut(offsets.stream().map(end -> Math.max(end, 0)).toList());
    }
}
