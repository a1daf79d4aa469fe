package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Builds the record batches that we write, and compresses those that gain by it. */
final class Batches {
    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

    /** A record's attributes and its timestamp's distance from the batch's, both zero. */
    private static final int ZEROED_BYTES = 2;

    private static final int MAX_VARINT_BYTES = 5;
    private static final int NO_KEY = -1;

    /** Below this there is too little to save. */
    private static final int MIN_COMPRESSED_BYTES = 1024;

    private static final ScratchBuffer PLAIN = new ScratchBuffer();
    private static final ScratchBuffer PACKED = new ScratchBuffer();

    /** A batch whose header is yet to be written. */
    private record Body(ByteBuffer batch, CompressionType compression) {
        static Body copyOf(ByteBuffer scratch, CompressionType compression) {
            return new Body(
                    ByteBuffer.allocate(scratch.remaining()).put(scratch).flip(), compression);
        }
    }

    private Batches() {}

    static MemoryRecords ofOne(byte[] value, BatchCompressor quick, long timestamp) {
        int size = ByteUtils.sizeOfVarint(NO_KEY) + ByteUtils.sizeOfVarint(value.length) + value.length + 1;
        ByteBuffer batch = open(size, 1);
        startRecord(0, size, batch);
        ByteUtils.writeVarint(NO_KEY, batch);
        ByteUtils.writeVarint(value.length, batch);
        batch.put(value).put(/* headers */ (byte) 0);
        return close(
                packQuickly(batch.flip(), quick), RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_SEQUENCE, 1, timestamp);
    }

    static MemoryRecords ofOutputs(
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            BatchCompressor quick,
            long timestamp) {
        ByteBuffer plain = copyOutputs(count, records);
        Body body = compression == Compression.TIGHT ? packTightly(plain) : packQuickly(plain, quick);
        return close(body, producerId, firstSequence, count, timestamp);
    }

    /**
     * One record from 1970. If a broker lets that stamp pass, it refuses the producer's epoch, which is lower even than the one that
     * it assumes for a producer that it does not know.
     */
    static MemoryRecords unwritable() {
        ByteWriter record = new ByteWriter(16);
        OutputRecords.write(record, new byte[0], new byte[0]);
        Body body = Body.copyOf(copyOutputs(1, record.toArray()), CompressionType.NONE);
        return close(body, Long.MAX_VALUE, (short) (RecordBatch.NO_PRODUCER_EPOCH - 1), 0, 1, 0);
    }

    /** A transaction's batch with no records, which no broker writes. */
    static MemoryRecords emptyTransactional(long producerId, int sequence) {
        ByteBuffer batch = ByteBuffer.allocate(HEADER_BYTES);
        DefaultRecordBatch.writeEmptyHeader(
                batch,
                RecordBatch.MAGIC_VALUE_V2,
                producerId,
                /* producerEpoch= */ (short) 0,
                sequence,
                /* baseOffset= */ 0,
                /* lastOffset= */ 0,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                TimestampType.CREATE_TIME,
                /* timestamp= */ 0,
                /* isTransactional= */ true,
                /* isControlRecord= */ false);
        return MemoryRecords.readableRecords(batch.flip());
    }

    static int tightBytes(int count, byte[] records) {
        return packTightly(copyOutputs(count, records)).batch().limit() - HEADER_BYTES;
    }

    /** Copies records from the layout of {@code OutputRecords}, putting Kafka's prefix before each. */
    private static ByteBuffer copyOutputs(int count, byte[] records) {
        ByteBuffer batch = open(records.length, count);
        ByteReader in = new ByteReader(records);
        for (int index = 0; index < count; index++) {
            int size = in.readVarInt();
            startRecord(index, size, batch);
            batch.put(records, in.skip(size), size);
        }
        return batch.flip();
    }

    private static ByteBuffer open(int bytes, int count) {
        int mostPrefixBytes = MAX_VARINT_BYTES + ZEROED_BYTES + ByteUtils.sizeOfVarint(count);
        return PLAIN.take(HEADER_BYTES + bytes + count * mostPrefixBytes).position(HEADER_BYTES);
    }

    /** @param size that of the key, value and headers that follow */
    private static void startRecord(int index, int size, ByteBuffer batch) {
        ByteUtils.writeVarint(ZEROED_BYTES + ByteUtils.sizeOfVarint(index) + size, batch);
        batch.putShort((short) 0);
        ByteUtils.writeVarint(index, batch);
    }

    private static Body packQuickly(ByteBuffer plain, BatchCompressor compressor) {
        int bytes = plain.limit() - HEADER_BYTES;
        if (bytes >= MIN_COMPRESSED_BYTES) {
            ByteBuffer packed = PACKED.take(HEADER_BYTES + compressor.mostBytes(bytes));
            compressor.write(plain.array(), plain.arrayOffset() + HEADER_BYTES, bytes, packed.position(HEADER_BYTES));
            // The broker and every reader must unpack it, which a small saving would not pay for.
            if (packed.position() < plain.limit() - bytes / 8) {
                return Body.copyOf(packed.flip(), compressor.type());
            }
        }
        return Body.copyOf(plain, CompressionType.NONE);
    }

    /** Every Kafka client reads gzip, and the JDK writes it. */
    private static Body packTightly(ByteBuffer plain) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream(plain.limit());
        packed.writeBytes(new byte[HEADER_BYTES]);
        try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
            gzip.write(plain.array(), plain.arrayOffset() + HEADER_BYTES, plain.limit() - HEADER_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException("could not compress a batch in memory", e);
        }
        return new Body(ByteBuffer.wrap(packed.toByteArray()), CompressionType.GZIP);
    }

    private static MemoryRecords close(Body body, long producerId, int firstSequence, int count, long timestamp) {
        short epoch = producerId == RecordBatch.NO_PRODUCER_ID ? RecordBatch.NO_PRODUCER_EPOCH : 0;
        return close(body, producerId, epoch, firstSequence, count, timestamp);
    }

    private static MemoryRecords close(
            Body body, long producerId, short epoch, int firstSequence, int count, long timestamp) {
        ByteBuffer batch = body.batch();
        DefaultRecordBatch.writeHeader(
                batch.duplicate(),
                /* baseOffset= */ 0,
                /* lastOffsetDelta= */ count - 1,
                batch.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                body.compression(),
                TimestampType.CREATE_TIME,
                timestamp,
                timestamp,
                producerId,
                epoch,
                firstSequence,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                count);
        return MemoryRecords.readableRecords(batch);
    }
}
