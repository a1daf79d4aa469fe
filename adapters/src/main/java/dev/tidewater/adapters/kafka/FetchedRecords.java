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
import org.apache.kafka.common.record.internal.CompressionType;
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

    /** A broker limits only a batch's compressed size, and a megabyte can unpack to more than any heap. */
    static final int MOST_UNPACKED_BATCH_BYTES = 64 << 20;

    private static final int LEAST_RECORD_BYTES = 7;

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
    private int leaderEpoch = Records.NO_EPOCH;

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
        } catch (KafkaException | IllegalArgumentException | IOException | MalformedException e) {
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
        long previousEnd = 0;
        // The iterator stops before a last batch that the size limit cut short.
        for (RecordBatch each : fetched.batches()) {
            if (!(each instanceof DefaultRecordBatch batch)) {
                throw new KafkaException("they are in a format from before Kafka 0.11; copy them to a new topic");
            }
            if (nextOffset > firstOffset && batch.partitionLeaderEpoch() != leaderEpoch) {
                // The reader tells a lost tail by where each epoch begins.
                break;
            }
            leaderEpoch = batch.partitionLeaderEpoch();
            batch.ensureValid();
            // The checksum does not cover the base offset.
            require(
                    previousEnd <= batch.baseOffset() && batch.baseOffset() < batch.nextOffset(),
                    "a batch is out of order");
            require(!(batch.isControlBatch() && batch.isCompressed()), "a transaction's marker is compressed");
            previousEnd = batch.nextOffset();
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
        // Never empty, since it grows by doubling.
        byte[] unpacked = new byte
                [1 + MOST_EXPANSION * packed.stream().mapToInt(Body::length).sum()];
        int size = 0;
        try (BufferSupplier buffers = BufferSupplier.create()) {
            for (Body body : packed) {
                if (size > limitBytes) {
                    nextOffset = body.batch().baseOffset();
                    break;
                }
                if (body.batch().compressionType() == CompressionType.SNAPPY) {
                    SnappySizes.check(data, body.start(), body.length());
                }
                int start = size;
                try (InputStream in = body.batch().recordInputStream(buffers)) {
                    for (int read = 0; read >= 0; read = in.read(unpacked, size, unpacked.length - size)) {
                        size += read;
                        if (size - start > MOST_UNPACKED_BATCH_BYTES) {
                            throw new IOException(
                                    "the batch at offset " + body.batch().baseOffset()
                                            + " unpacks to over " + (MOST_UNPACKED_BATCH_BYTES >> 20)
                                            + " MiB; copy them to a new topic in smaller batches");
                        }
                        if (size == unpacked.length) {
                            long room = Math.min(2L * size, start + MOST_UNPACKED_BATCH_BYTES + 1L);
                            unpacked = Arrays.copyOf(unpacked, Math.toIntExact(room));
                        }
                    }
                }
                bodies.add(new Body(body.batch(), start, size - start));
            }
        }
        data = unpacked;
    }

    private Records toColumns(long highWatermark) {
        for (Body body : bodies) {
            require(body.count() <= body.length() / LEAST_RECORD_BYTES, "a batch counts more records than it can hold");
        }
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
            long leastOffset = baseOffset;
            long lastOffset = batch.lastOffset();
            in.reset(data, body.start(), body.length());
            for (int left = body.count(); left > 0; left--) {
                int end = (int) readSigned(in) + in.position();
                in.skip(1); // attributes, unused
                long timestampDelta = readSigned(in);
                timestamps[count] = stampedByBroker ? baseTimestamp : baseTimestamp + timestampDelta;
                offsets[count] = baseOffset + readSigned(in);
                require(leastOffset <= offsets[count] && offsets[count] <= lastOffset, "a record is out of order");
                leastOffset = offsets[count] + 1;
                keyLengths[count] = readLength(in);
                keyStarts[count] = in.skip(Math.max(0, keyLengths[count]));
                valueLengths[count] = readLength(in);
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
                endOffset,
                nextOffset > firstOffset ? Math.max(leaderEpoch, Records.NO_EPOCH) : Records.NO_EPOCH);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }

    /** -1 for null. */
    private static int readLength(ByteReader in) {
        long length = readSigned(in);
        require(length >= -1 && length <= in.remaining(), "a key or value has an impossible length");
        return (int) length;
    }

    private static long readSigned(ByteReader in) {
        long zigzag = in.readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
