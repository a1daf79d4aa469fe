package dev.tidewater.adapters.kafka;

import static dev.tidewater.adapters.kafka.BatchReader.require;

import dev.tidewater.engine.port.Flaws;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Senders;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one partition's fetched batches into {@link Records}. It stops at the read's limit, inside a batch if need be, and
 * the rest is fetched again. So its memory does not depend on what the batches unpack to.
 */
final class FetchedRecords {
    /** What a read may unpack and pass over, on its way to a record or in what it does not keep of one. */
    static final int MAX_PASSED_BYTES = 8 << 20;

    /** Starting a decompressor takes about as long as unpacking this much. */
    private static final int TOLL_PER_BATCH = 16 << 10;

    /** A read can stop early, as where a leader epoch ends. That says nothing about how much the next can use. */
    private static final int MIN_FETCH_BYTES = 32 << 10;

    /** A batch's offset and length. */
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

    private static final int ATTRIBUTES_AT = 21;
    private static final int COMPRESSION_BITS = 0x07;
    private static final int SMALL_BYTES = 32 << 10;

    /** @param hard whether even the first record must fit */
    record Wanted(Partition partition, long offset, int maxBytes, boolean hard) {}

    /**
     * @param fetchBytes how much the read that follows on had best fetch
     * @param deep whether that read begins far inside a batch
     */
    record Decoded(Result<Records> result, int fetchBytes, boolean deep) {}

    /** Ends a read that has passed over all that it may. */
    private static final class TooFar extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooFar() {
            super(null, null, false, false);
        }
    }

    private final Wanted wanted;
    private final PartitionData share;
    private final @Nullable OpenBatches open;
    private final Columns columns;
    private final BufferSupplier buffers = BufferSupplier.create();
    private final BatchReader.Toll toll = this::pay;
    private final Flaws flaws = new Flaws();
    private final Senders senders = new Senders();
    private byte[] scratch = new byte[0];
    private long nextOffset;
    private int leaderEpoch = Records.NO_EPOCH;
    private long batchEnd;
    private @Nullable RecordBatch latest;
    private @Nullable RecordBatch beforeLatest;

    /** That of the batch whose records are being read. Its checksum is right. */
    private CompressionType unpacking = CompressionType.NONE;

    private int nextRecordBytes;
    private long passedBytes;
    private long allowedBytes = MAX_PASSED_BYTES;
    private int usedBytes;
    private int largestBatchBytes;
    private boolean stoppedInBatch;
    private boolean published;

    private FetchedRecords(Wanted wanted, PartitionData share, @Nullable OpenBatches open) {
        this.wanted = wanted;
        this.share = share;
        this.open = open;
        this.columns = new Columns(wanted.maxBytes(), FetchResponse.recordsSize(share), claimedRecords(share));
        this.nextOffset = wanted.offset();
    }

    /** Takes some tens of milliseconds at most, and gives nothing if that is not enough to get any further. */
    static Optional<Decoded> decodeQuickly(Wanted wanted, PartitionData share) {
        try {
            return Optional.of(new FetchedRecords(wanted, share, null).decode());
        } catch (TooFar _) {
            return Optional.empty();
        }
    }

    /** Takes as long as it must to get further, unless that is long and its place could not be kept. */
    static Decoded decodePatiently(Wanted wanted, PartitionData share, OpenBatches open) {
        try {
            return new FetchedRecords(wanted, share, open).decode();
        } catch (TooFar _) {
            open.onTurnedAway(wanted.partition());
            return turnedAway(wanted);
        }
    }

    static Decoded turnedAway(Wanted wanted) {
        return new Decoded(
                Answers.unavailable("it waits for other very large batches to be unpacked"), wanted.maxBytes(), false);
    }

    static Records none(long offset, long highWatermark) {
        return new Columns(0, 0, 0).finish(offset, Math.max(highWatermark, offset), Records.NO_EPOCH, 0);
    }

    /** A fetch's limit can cut a batch short. */
    static boolean hasWholeBatch(PartitionData share) {
        ByteBuffer bytes = bytesOf(share);
        return bytes.remaining() >= PREFIX_BYTES
                && bytes.getInt(bytes.position() + Long.BYTES) <= bytes.remaining() - PREFIX_BYTES;
    }

    /** Whether decoding it takes about as long as handing it to another thread and back. */
    static boolean isSmallAndUncompressed(PartitionData share) {
        ByteBuffer bytes = bytesOf(share).slice();
        if (bytes.limit() > SMALL_BYTES) {
            return false;
        }
        for (long at = 0; at + ATTRIBUTES_AT + Short.BYTES <= bytes.limit(); ) {
            if ((bytes.getShort((int) at + ATTRIBUTES_AT) & COMPRESSION_BITS) != 0) {
                return false;
            }
            at = endOfBatch(bytes, at);
        }
        return true;
    }

    /** How many records its whole batches say that they have. Nothing has been checked yet, so it is only a guess. */
    private static long claimedRecords(PartitionData share) {
        ByteBuffer bytes = bytesOf(share).slice();
        long count = 0;
        for (long at = 0;
                at + DefaultRecordBatch.RECORD_BATCH_OVERHEAD <= bytes.limit()
                        && endOfBatch(bytes, at) <= bytes.limit();
                at = endOfBatch(bytes, at)) {
            count += bytes.getInt((int) at + DefaultRecordBatch.RECORDS_COUNT_OFFSET);
        }
        return count;
    }

    private static long endOfBatch(ByteBuffer bytes, long start) {
        return start + PREFIX_BYTES + Integer.toUnsignedLong(bytes.getInt((int) start + Long.BYTES));
    }

    /** The same share in an array of its own. */
    static PartitionData detach(PartitionData share) {
        ByteBuffer bytes = bytesOf(share);
        return new PartitionData()
                .setHighWatermark(share.highWatermark())
                .setAbortedTransactions(share.abortedTransactions())
                .setRecords(MemoryRecords.readableRecords(
                        ByteBuffer.allocate(bytes.remaining()).put(bytes).flip()));
    }

    private static ByteBuffer bytesOf(PartitionData share) {
        return ((MemoryRecords) FetchResponse.recordsOrFail(share)).buffer();
    }

    private Decoded decode() {
        boolean cut = true;
        try {
            cut = !readBatches();
        } catch (TooFar e) {
            if (!hasAdvanced()) {
                throw e;
            }
        } catch (KafkaException | IllegalArgumentException | IOException | MalformedException | LinkageError e) {
            // What came before the damage is good. The next read meets it first.
            if (!hasAdvanced()) {
                return new Decoded(failure(e), wanted.maxBytes(), false);
            }
        }
        // A new leader's high watermark may trail what its predecessor already served.
        long endOffset = Math.max(share.highWatermark(), nextOffset);
        Records records =
                columns.finish(nextOffset, endOffset, hasAdvanced() ? leaderEpoch : Records.NO_EPOCH, nextRecordBytes);
        long likely = Math.min(
                wanted.maxBytes(), Math.max(MIN_FETCH_BYTES, cut ? usedBytes + usedBytes / 4L : 2L * usedBytes));
        long fetchBytes = Math.min(Integer.MAX_VALUE, Math.max(likely, largestBatchBytes + largestBatchBytes / 4L));
        return new Decoded(
                Result.ok(flaws.addTo(records).sentBy(senders).withSeal(new Records.Seal(Visits.NONE, lastBatch()))),
                (int) fetchBytes,
                open != null && stoppedInBatch);
    }

    /** The read may have stopped inside the latest batch, or before it. */
    private long lastBatch() {
        RecordBatch last = latest != null && latest.baseOffset() < nextOffset ? latest : beforeLatest;
        return last != null && hasAdvanced() && nextOffset <= last.nextOffset()
                ? LastBatch.fingerprintOf(last)
                : LastBatch.NONE;
    }

    /** Kafka's decompressors wrap whatever goes wrong, so a fault of this process looks like one of the batch. */
    private Result<Records> failure(Throwable cause) {
        Optional<String> ownFault = isOutOfMemory(cause)
                ? Optional.of("this process has no memory to unpack them. Give it more")
                : NativeCompression.problemWith(unpacking);
        if (ownFault.isEmpty() && cause instanceof LinkageError unforeseen) {
            throw unforeseen;
        }
        return ownFault.map(why -> Answers.<Records>unavailable("the records' checksum is right, but " + why))
                .orElseGet(() -> damaged(cause));
    }

    /** zstd takes its memory outside the heap, and says so only in words. */
    private static boolean isOutOfMemory(Throwable failure) {
        return failure.getCause() instanceof OutOfMemoryError
                || String.valueOf(failure.getMessage()).contains("Allocation error");
    }

    private Result<Records> damaged(Throwable cause) {
        String extent =
                batchEnd > nextOffset ? ", in a batch whose header says that offset " + batchEnd + " follows," : "";
        return Result.failed(
                Result.Fault.DAMAGED,
                "the records of " + wanted.partition() + " from offset " + nextOffset + extent + " cannot be read: "
                        + cause.getMessage());
    }

    private boolean hasAdvanced() {
        return nextOffset > wanted.offset();
    }

    /** Returns whether it took them all. */
    private boolean readBatches() throws IOException {
        ByteBuffer bytes = bytesOf(share);
        AbortedTransactions aborted = new AbortedTransactions(share.abortedTransactions());
        // The iterator stops before a last batch that the size limit cut short.
        for (RecordBatch each : FetchResponse.recordsOrFail(share).batches()) {
            if (!(each instanceof DefaultRecordBatch batch)) {
                throw new KafkaException("they are in a format from before Kafka 0.11; copy them to a new topic");
            }
            int epoch = Math.max(batch.partitionLeaderEpoch(), Records.NO_EPOCH);
            if (hasAdvanced() && epoch != leaderEpoch) {
                // The reader tells a lost tail by where each epoch begins.
                return false;
            }
            leaderEpoch = epoch;
            require(
                    batch.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD,
                    "a batch is shorter than its header");
            long previousEnd = batchEnd;
            batchEnd = batch.nextOffset();
            batch.ensureValid();
            // The checksum does not cover the base offset.
            require(previousEnd <= batch.baseOffset() && batch.baseOffset() < batchEnd, "a batch is out of order");
            require(!(batch.isControlBatch() && batch.isCompressed()), "a transaction's marker is compressed");
            beforeLatest = latest;
            latest = batch;
            int start = bytes.arrayOffset() + bytes.position() + usedBytes;
            usedBytes += batch.sizeInBytes();
            largestBatchBytes = Math.max(largestBatchBytes, batch.sizeInBytes());
            boolean admitted = aborted.admits(batch);
            published = batch.hasProducerId() && !batch.isTransactional();
            if (admitted && batch.countOrNull() > 0 && !readBatch(batch, bytes.array(), start)) {
                return false;
            }
            unpacking = CompressionType.NONE;
            // Compaction keeps a batch's last offset even when it removes that record.
            passRemoved(admitted ? batchEnd : batch.baseOffset());
            nextOffset = Math.max(nextOffset, batchEnd);
            passedBytes += batch.isCompressed() ? TOLL_PER_BATCH : 0;
            if (hasDoneEnough()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether it took all of it. */
    private boolean readBatch(DefaultRecordBatch batch, byte[] array, int start) throws IOException {
        unpacking = batch.compressionType();
        if (batch.isCompressed() && scratch.length == 0) {
            scratch = new byte[BatchReader.WINDOW_BYTES];
        }
        BatchReader reader = (open == null
                        ? Optional.<BatchReader>empty()
                        : open.take(wanted.partition(), batch, array, start, nextOffset))
                .orElseGet(() -> new BatchReader(batch, array, start, scratch, buffers));
        if (open != null) {
            allowedBytes = open.allowanceOf(wanted.partition());
        }
        long from = Math.max(nextOffset, batch.baseOffset());
        senders.add(batch.baseOffset(), batch.producerId());
        try {
            stoppedInBatch = !readRecords(reader);
            return !stoppedInBatch;
        } finally {
            if (published) {
                flaws.addPublished(batch.producerId(), from, nextOffset);
            }
            if (open != null && stoppedInBatch) {
                open.keep(wanted.partition(), reader);
            } else {
                reader.close();
            }
        }
    }

    private boolean readRecords(BatchReader reader) throws IOException {
        while (reader.hasRecord()) {
            if (hasDoneEnough()) {
                return false;
            }
            reader.arrive(toll);
            if (reader.offset() < nextOffset) {
                reader.pass(toll);
                continue;
            }
            int bytes = Columns.bytesToAdd(reader);
            if (!columns.hasRoomFor(bytes) && (wanted.hard() || !columns.isEmpty())) {
                nextRecordBytes = bytes;
                return false;
            }
            columns.add(reader, toll);
            passRemoved(reader.offset());
            if (!published) {
                flaws.add(Records.Flaw.Kind.NOT_PUBLISHED, nextOffset, nextOffset + 1);
            }
            nextOffset++;
            reader.leave();
        }
        return true;
    }

    private void passRemoved(long until) {
        flaws.add(Records.Flaw.Kind.REMOVED, nextOffset, until);
        nextOffset = Math.max(nextOffset, until);
    }

    private boolean hasDoneEnough() {
        return passedBytes > MAX_PASSED_BYTES && hasAdvanced();
    }

    private void pay(int bytes) {
        passedBytes += bytes;
        if (passedBytes > allowedBytes) {
            throw new TooFar();
        }
    }
}
