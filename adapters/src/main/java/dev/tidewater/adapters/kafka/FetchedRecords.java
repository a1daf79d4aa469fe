package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Turns one partition's fetched batches into {@link Records}. Uncompressed keys and values stay where they arrived, in
 * the response's array. If any batch is compressed, all are unpacked into one new array.
 */
final class FetchedRecords {
    /** How many times its limit a read may unpack to. The batches after that are fetched again. */
    private static final int MOST_EXPANSION = 4;

    /** Where a batch's records lie. */
    private record Body(DefaultRecordBatch batch, int start, int length) {
        int count() {
            return batch.countOrNull();
        }
    }

    private final List<Body> bodies = new ArrayList<>();
    private final long firstOffset;
    private byte[] data = new byte[0];
    private long nextOffset;

    private FetchedRecords(long offset) {
        firstOffset = offset;
        nextOffset = offset;
    }

    static Result<Records> decode(Partition partition, PartitionData share, long offset, int maxBytes) {
        FetchedRecords fetched = new FetchedRecords(offset);
        try {
            fetched.findBodies(share);
            if (fetched.bodies.stream().anyMatch(body -> body.batch().isCompressed())) {
                fetched.unpack((long) MOST_EXPANSION * maxBytes);
            }
            return Result.ok(fetched.toColumns(share.highWatermark()));
        } catch (KafkaException | IOException | MalformedException e) {
            return Answers.refused(
                    "the records of " + partition + " from offset " + offset + " cannot be read: " + e.getMessage());
        }
    }

    private void findBodies(PartitionData share) {
        MemoryRecords fetched = (MemoryRecords) FetchResponse.recordsOrFail(share);
        ByteBuffer buffer = fetched.buffer();
        data = buffer.array();
        int position = buffer.arrayOffset() + buffer.position();
        AbortedTransactions aborted = new AbortedTransactions(share.abortedTransactions());
        // The iterator stops before a last batch that the size limit cut short.
        for (RecordBatch each : fetched.batches()) {
            if (!(each instanceof DefaultRecordBatch batch)) {
                throw new KafkaException("they are in a format from before Kafka 0.11; copy them to a new topic");
            }
            batch.ensureValid();
            int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
            if (aborted.admits(batch) && batch.countOrNull() > 0) {
                bodies.add(new Body(batch, position + header, batch.sizeInBytes() - header));
            }
            position += batch.sizeInBytes();
            // Compaction keeps a batch's last offset even when it removes that record.
            nextOffset = Math.max(nextOffset, batch.nextOffset());
        }
    }

    private void unpack(long limitBytes) throws IOException {
        List<Body> packed = List.copyOf(bodies);
        bodies.clear();
        byte[] unpacked =
                new byte[MOST_EXPANSION * packed.stream().mapToInt(Body::length).sum()];
        int size = 0;
        try (BufferSupplier buffers = BufferSupplier.create()) {
            for (Body body : packed) {
                if (size > limitBytes) {
                    nextOffset = body.batch().baseOffset();
                    break;
                }
                int start = size;
                try (InputStream in = body.batch().recordInputStream(buffers)) {
                    for (int read = 0; read >= 0; read = in.read(unpacked, size, unpacked.length - size)) {
                        size += read;
                        if (size == unpacked.length) {
                            unpacked = Arrays.copyOf(unpacked, Math.multiplyExact(size, 2));
                        }
                    }
                }
                bodies.add(new Body(body.batch(), start, size - start));
            }
        }
        data = unpacked;
    }

    private Records toColumns(long highWatermark) {
        int most = bodies.stream().mapToInt(Body::count).sum();
        long[] offsets = new long[most];
        long[] timestamps = new long[most];
        int[] keyStarts = new int[most];
        int[] keyLengths = new int[most];
        int[] valueStarts = new int[most];
        int[] valueLengths = new int[most];
        int count = 0;
        ByteReader in = new ByteReader(data);
        for (Body body : bodies) {
            DefaultRecordBatch batch = body.batch();
            boolean stampedByBroker = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
            long baseTimestamp = stampedByBroker ? batch.maxTimestamp() : batch.baseTimestamp();
            long baseOffset = batch.baseOffset();
            in.reset(data, body.start(), body.length());
            for (int left = body.count(); left > 0; left--) {
                int end = (int) readSigned(in) + in.position();
                in.skip(1); // attributes, unused
                long timestampDelta = readSigned(in);
                timestamps[count] = stampedByBroker ? baseTimestamp : baseTimestamp + timestampDelta;
                offsets[count] = baseOffset + readSigned(in);
                keyLengths[count] = (int) readSigned(in);
                keyStarts[count] = in.skip(Math.max(0, keyLengths[count]));
                valueLengths[count] = (int) readSigned(in);
                valueStarts[count] = in.skip(Math.max(0, valueLengths[count]));
                in.skip(end - in.position()); // headers
                if (offsets[count] >= firstOffset) {
                    count++;
                }
            }
        }
        // A new leader's high watermark may trail what its predecessor already served.
        long endOffset = Math.max(highWatermark, nextOffset);
        return new Records(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset);
    }

    private static long readSigned(ByteReader in) {
        long zigzag = in.readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
