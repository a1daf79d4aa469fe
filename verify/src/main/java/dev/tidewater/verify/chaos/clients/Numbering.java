package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * How the record numbers input. The oracle wants one log for each partition, whose offsets only rise, whatever an operator
 * does to the topics. So a topic that will be made anew has offsets far below zero, and a partition that was added is filed
 * under the one that its keys came from, far above that one's own offsets. Thread-safe.
 */
public final class Numbering {
    private static final long FAR = 1L << 40;

    private final int partitions;
    private volatile long shift;
    private volatile Map<TopicPartition, Long> doomedFrom = Map.of();

    public Numbering(int partitions, boolean inputsWillBeRecreated) {
        this.partitions = partitions;
        shift = inputsWillBeRecreated ? -FAR : 0;
    }

    /** Nothing of the old topics may be on its way, nor any output that names one of their offsets. */
    public void inputsWereRecreated() {
        shift = 0;
    }

    /** Says that the records which are read from now on, from these offsets, will be deleted before the job sees them. */
    public void doom(Map<TopicPartition, Long> from) {
        doomedFrom = from;
    }

    public long offset(int partition, long offset) {
        return shift + partition / partitions * FAR + offset;
    }

    int partition(int partition) {
        return partition % partitions;
    }

    /** The clients expect no result of such a record. What the job may leave out is for the checks to say. */
    boolean isDoomed(ConsumerRecord<String, String> input) {
        return input.offset() >= doomedFrom.getOrDefault(Follower.partitionOf(input), Long.MAX_VALUE);
    }

    Entry.Input inputOf(ConsumerRecord<String, String> record) {
        long id = Follower.number(record, Producer.ID_HEADER);
        return new Entry.Input(id, offset(record.partition(), record.offset()), record.key(), record.value());
    }
}
