package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.List;

/** The records for one output partition that the next commit will hold. It gives each its sequence number. */
public final class OutputBuffer {
    private final OutputTopic topic;
    private final Partition partition;
    private final ByteWriter records = new ByteWriter(256);
    private final String writer;

    private int count;
    private long nextSequence;

    /** @param writer from {@link ResultIds#writerOf} */
    public OutputBuffer(OutputTopic topic, int partition, String writer) {
        this.writer = writer;

        this.topic = topic;
        this.partition = new Partition(topic.name(), partition);
    }

    public Partition partition() {
        return partition;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** That of the first record which no sealed commit has. */
    public long nextSequence() {
        return nextSequence;
    }

    public int size() {
        return records.size();
    }

    /** Returns where the record is, for {@link #replace}. */
    public int add(byte[] key, byte[] value) {
        int position = records.size();
        if (topic.hasIds()) {
            add(new OutputRecords.Entry(key, value, List.of()));
        } else {
            OutputRecords.write(records, key, value);
            count++;
        }
        return position;
    }

    public void add(OutputRecords.Entry entry) {

        OutputRecords.write(records, topic.hasIds() ? ResultIds.addTo(entry, writer, nextSequence + count) : entry);
        count++;
    }

    /** Overwrites a record of this commit, if it has the same key and a value of the same length. */
    public boolean replace(int position, byte[] key, byte[] value) {
        return OutputRecords.replaceValue(
                new ByteReader(records.array(), position, records.size() - position), key, value);
    }

    /** Empties the buffer. */
    public OutputBatch drain() {
        OutputBatch batch =
                new OutputBatch(partition, nextSequence, count, records.toArray(), topic.floorOf(partition.index()));
        nextSequence += count;
        count = 0;
        records.clear();
        return batch;
    }
}
