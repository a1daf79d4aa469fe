package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.OutputLimits;
import dev.tidewater.engine.protocol.Topics;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** What a term knows of a topic that it writes: how large a batch it takes, and a recent end of each partition. */
public final class OutputTopic {
    private final String name;
    private final int partitions;
    private final Map<Integer, Position> floors = new HashMap<>();
    private int maxMessageBytes = Topics.MAX_JOB_BATCH_BYTES;
    private int maxRecordBytes = OutputLimits.MAX_RECORD_BYTES;
    private OptionalLong stampLimitMillis = OptionalLong.empty();
    private boolean alsoInput;
    private boolean internal;
    private boolean hasIds;

    public OutputTopic(String name, int partitions) {
        this.name = name;
        this.partitions = partitions;
    }

    /** Others send the job's events to it, so whether it may refuse their old records is for an operator to say. */
    public void markAsInput() {
        alsoInput = true;
    }

    public boolean isAlsoInput() {
        return alsoInput;
    }

    /** It lies between stages, so marks go to all its partitions. */
    public void markAsInternal() {
        internal = true;
    }

    public boolean isInternal() {
        return internal;
    }

    /** Its readers drop repeats, so each record must leave room for an id. */
    public void markAsHavingIds() {
        hasIds = true;
        setMaxMessageBytes(maxMessageBytes);
    }

    public boolean hasIds() {
        return hasIds;
    }

    public String name() {
        return name;
    }

    public int partitions() {
        return partitions;
    }

    /** The largest key, value and headers, together, that the topic is sure to take. */
    public int maxRecordBytes() {
        return maxRecordBytes;
    }

    /** What a batch has room for, after its header. */
    int maxBatchBytes() {
        return OutputLimits.batchBytesWithin(maxMessageBytes);
    }

    void setMaxMessageBytes(int bytes) {
        maxMessageBytes = Math.min(bytes, internal ? Topics.MAX_INTERNAL_BATCH_BYTES : Topics.MAX_JOB_BATCH_BYTES);
        maxRecordBytes =
                Math.max(0, OutputLimits.recordBytesWithin(maxMessageBytes) - (hasIds ? ResultIds.MAX_BYTES : 0));
    }

    /** How old a stamp it takes, if that has been needed and so has been read. */
    OptionalLong stampLimitMillis() {
        return stampLimitMillis;
    }

    void setStampLimitMillis(long millis) {
        stampLimitMillis = OptionalLong.of(millis);
    }

    /** A position that lies before everything that is appended to the partition from now on. */
    public Position floorOf(int partition) {
        return floors.getOrDefault(partition, Position.BEGINNING);
    }

    boolean hasFloor(int partition) {
        return floors.containsKey(partition);
    }

    void setFloor(int partition, Position floor) {
        floors.put(partition, floor);
    }
}
