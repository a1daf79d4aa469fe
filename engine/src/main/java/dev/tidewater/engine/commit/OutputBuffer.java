package dev.tidewater.engine.commit;

import dev.tidewater.engine.commit.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** The records for one output partition that the next commit will hold. It gives each its sequence number. */
public final class OutputBuffer {
    /** The largest key and value, together, that an output record may have. */
    public static final int MAX_RECORD_BYTES = 1_040_000;

    private final Partition partition;
    private final ByteWriter records = new ByteWriter(256);
    private int count;
    private long nextSequence;

    public OutputBuffer(Partition partition) {
        this.partition = partition;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public int size() {
        return records.size();
    }

    /** Returns where the record is, for {@link #replace}. */
    public int add(byte[] key, byte[] value) {
        int position = records.size();
        OutputRecords.write(records, key, value);
        count++;
        return position;
    }

    public void add(OutputRecords.Entry entry) {
        OutputRecords.write(records, entry);
        count++;
    }

    /** Overwrites a record of this commit, if it has the same key and a value of the same length. */
    public boolean replace(int position, byte[] key, byte[] value) {
        return OutputRecords.replaceValue(
                new ByteReader(records.array(), position, records.size() - position), key, value);
    }

    /** Empties the buffer into batches that Kafka will accept. */
    public void drainTo(List<OutputBatch> batches) {
        ByteReader in = new ByteReader(records.array(), 0, records.size());
        int start = 0;
        int inBatch = 0;
        if (!fits(records.size(), count)) {
            while (in.remaining() > 0) {
                int end = in.position();
                OutputRecords.skip(in);
                if (inBatch > 0 && !fits(in.position() - start, inBatch + 1)) {
                    batches.add(take(start, end, inBatch));
                    start = end;
                    inBatch = 0;
                }
                inBatch++;
            }
        }
        batches.add(take(start, records.size(), count));
        records.clear();
    }

    private static boolean fits(int bytes, int records) {
        return bytes + (long) OutputQueue.RECORD_OVERHEAD_BYTES * records <= OutputQueue.MAX_BATCH_BYTES;
    }

    private OutputBatch take(int start, int end, int taken) {
        OutputBatch batch =
                new OutputBatch(partition, nextSequence, taken, Arrays.copyOfRange(records.array(), start, end));
        nextSequence += taken;
        count -= taken;
        return batch;
    }
}
