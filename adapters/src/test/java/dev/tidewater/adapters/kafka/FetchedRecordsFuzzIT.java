package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.fuzz.FuzzTarget;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** An input is the batches of one fetch, whose checksums are put right before they are read. */
class FetchedRecordsFuzzIT extends FuzzTarget {
    private static final int LENGTH_AT = 8;
    private static final int CHECKSUM_AT = 17;
    private static final int CHECKED_FROM = 21;
    private static final long ABORTING_PRODUCER = 7;

    @Override
    protected List<byte[]> seeds() {
        SimpleRecord plain = new SimpleRecord(1, new byte[] {'k'}, new byte[20]);
        SimpleRecord odd = new SimpleRecord(2, null, (byte[]) null, new Header[] {new RecordHeader("h", new byte[1])});
        List<byte[]> seeds = new ArrayList<>();
        for (CompressionType type : CompressionType.values()) {
            seeds.add(join(
                    MemoryRecords.withRecords(0, Compression.of(type).build(), plain, odd),
                    MemoryRecords.withRecords(2, Compression.NONE, plain)));
        }
        EndTransactionMarker abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
        seeds.add(join(
                MemoryRecords.withTransactionalRecords(Compression.NONE, ABORTING_PRODUCER, (short) 0, 0, plain),
                MemoryRecords.withEndTransactionMarker(1, 1, 0, ABORTING_PRODUCER, (short) 0, abort)));
        return seeds;
    }

    @Override
    protected boolean decode(byte[] input) {
        PartitionData share = new PartitionData()
                .setAbortedTransactions(List.of(new AbortedTransaction().setProducerId(ABORTING_PRODUCER)))
                .setRecords(MemoryRecords.readableRecords(withChecksums(input)));
        Result<Records> result;
        try (OpenBatches open = new OpenBatches()) {
            FetchedRecords.Wanted wanted = new FetchedRecords.Wanted(new Partition("topic", 0), 1, 1024, false);
            result = FetchedRecords.decodePatiently(wanted, share, open).result();
        }
        if (result instanceof Result.Ok<Records>(Records records)) {
            requireUsable(records);
        }
        return result instanceof Result.Ok;
    }

    /** Room is made for a record before its bytes are seen to be there. */
    @Override
    protected long mostAllocatedBytes() {
        return Log.MAX_RECORD_BYTES + super.mostAllocatedBytes();
    }

    /** The engine trusts these columns without looking. */
    private static void requireUsable(Records records) {
        long previous = 0;
        for (int i = 0; i < records.count(); i++) {
            requireField(records, records.keyStarts()[i], records.keyLengths()[i]);
            requireField(records, records.valueStarts()[i], records.valueLengths()[i]);
            if (records.offsets()[i] <= previous || records.offsets()[i] >= records.nextOffset()) {
                throw new AssertionError(Arrays.toString(records.offsets()) + " before " + records.nextOffset());
            }
            previous = records.offsets()[i];
        }
    }

    private static void requireField(Records records, int start, int length) {
        if (length != -1) {
            Objects.checkFromIndexSize(start, length, records.data().length);
        }
    }

    private static ByteBuffer withChecksums(byte[] input) {
        ByteBuffer bytes = ByteBuffer.wrap(input);
        int start = 0;
        while (start + CHECKED_FROM <= input.length) {
            long end = (long) start + LENGTH_AT + Integer.BYTES + bytes.getInt(start + LENGTH_AT);
            if (end < start + CHECKED_FROM || end > input.length) {
                break;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(input, start + CHECKED_FROM, (int) end - start - CHECKED_FROM);
            bytes.putInt(start + CHECKSUM_AT, (int) checksum.getValue());
            start = (int) end;
        }
        return bytes;
    }

    private static byte[] join(MemoryRecords first, MemoryRecords second) {
        return ByteBuffer.allocate(first.sizeInBytes() + second.sizeInBytes())
                .put(first.buffer())
                .put(second.buffer())
                .array();
    }
}
