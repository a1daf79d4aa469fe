package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import org.apache.kafka.common.Uuid;

/**
 * Where a partition is served. A broker that knows of another epoch refuses a request that names this one. One that was
 * deposed and has not heard goes on answering: see {@link LeaderCheck}.
 *
 * @param epoch the leader's epoch, or -1 if the broker does not tell
 */
record Leader(Partition partition, Uuid topicId, Endpoint broker, int epoch) {
    static TopicId idOf(Uuid topicId) {
        return new TopicId(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    Partition partitionWithId() {
        return new Partition(partition.topic(), partition.index(), idOf(topicId));
    }

    /** Whether its topic is the one that a caller means. */
    boolean serves(Partition wanted) {
        return !wanted.topicId().contradicts(idOf(topicId));
    }

    /** Newer responses name a topic only by id, and older ones only by name. */
    boolean leadsTopic(String name, Uuid id) {
        return name.isEmpty() ? id.equals(topicId) : name.equals(partition.topic());
    }

    Position positionAt(long offset) {
        return new Position(idOf(topicId), offset, epoch);
    }
}
