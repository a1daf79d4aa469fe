package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.wire.ByteReader;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Builds the record batches that we write. */
final class Batches {
    /** A record's attributes and its timestamp's distance from the batch's, both zero. */
    private static final int ZEROED_BYTES = 2;

    private Batches() {}

    static MemoryRecords ofOne(byte[] value, long timestamp) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, value));
    }

    /** Copies records from the layout of {@code OutputRecords}, putting Kafka's prefix before each. */
    static MemoryRecords ofOutputs(long producerId, int firstSequence, int count, byte[] records, long timestamp) {
        // Kafka's length takes at most one byte more than ours.
        int mostAdded = 1 + ZEROED_BYTES + ByteUtils.sizeOfVarint(count);
        ByteBuffer batch =
                ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + records.length + count * mostAdded);
        batch.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        ByteReader in = new ByteReader(records);
        for (int index = 0; index < count; index++) {
            int size = in.readVarInt();
            ByteUtils.writeVarint(ZEROED_BYTES + ByteUtils.sizeOfVarint(index) + size, batch);
            batch.putShort((short) 0);
            ByteUtils.writeVarint(index, batch);
            batch.put(records, in.skip(size), size);
        }
        batch.flip();
        DefaultRecordBatch.writeHeader(
                batch.duplicate(),
                /* baseOffset= */ 0,
                /* lastOffsetDelta= */ count - 1,
                batch.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                timestamp,
                timestamp,
                producerId,
                /* epoch= */ (short) 0,
                firstSequence,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                count);
        return MemoryRecords.readableRecords(batch);
    }
}
