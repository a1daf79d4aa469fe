package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one batch's records, unpacking only as far as it is asked to. A broker limits only a batch's compressed
 * size, and a megabyte can unpack to more than any heap.
 */
final class BatchReader implements AutoCloseable {
    /** Is told how many bytes were unpacked only to be passed over, and may throw to end that. */
    interface Toll {
        void pay(int bytes);
    }

    static final int WINDOW_BYTES = 16 << 10;

    /** What passing a record costs, apart from its bytes. */
    private static final int TOLL_PER_RECORD = 16;

    private final DefaultRecordBatch batch;
    private final boolean stampedByBroker;
    private final long baseTimestamp;
    private final long baseOffset;
    private final long lastOffset;
    private final @Nullable InputStream source;
    private final byte[] window;
    private int position;
    private int limit;

    /** Where in the unpacked batch the window's array begins. */
    private long windowStart;

    private int recordsLeft;
    private long recordEnd;
    private boolean atRecord;
    private long leastOffset;
    private long offset;
    private long timestamp;

    /**
     * @param start where in the array the batch begins
     * @param scratch if the batch is compressed, this reader has it to itself until it is closed
     */
    BatchReader(DefaultRecordBatch batch, byte[] array, int start, byte[] scratch, BufferSupplier buffers) {
        this.batch = batch;
        stampedByBroker = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
        baseTimestamp = stampedByBroker ? batch.maxTimestamp() : batch.baseTimestamp();
        baseOffset = batch.baseOffset();
        lastOffset = batch.lastOffset();
        leastOffset = baseOffset;
        recordsLeft = batch.countOrNull();
        int body = start + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        int end = start + batch.sizeInBytes();
        if (batch.isCompressed()) {
            if (batch.compressionType() == CompressionType.SNAPPY) {
                SnappySizes.check(array, body, end - body);
            }
            window = scratch;
            Optional<InputStream> own = batch.compressionType() == CompressionType.ZSTD
                    ? ZstdFrames.open(array, body, end - body)
                    : Optional.empty();
            source = own.orElseGet(() -> batch.recordInputStream(buffers));
        } else {
            source = null;
            window = array;
            position = body;
            limit = end;
            windowStart = -body;
        }
    }

    /** Whether it is in the same batch, and has passed no record from this offset on. */
    boolean canServe(DefaultRecordBatch other, long fromOffset) {
        return other.baseOffset() == baseOffset
                && other.checksum() == batch.checksum()
                && other.sizeInBytes() == batch.sizeInBytes()
                && leastOffset <= fromOffset;
    }

    boolean hasRecord() {
        return atRecord || recordsLeft > 0;
    }

    /** Reads the next record as far as its key, unless it is there already. */
    void arrive(Toll toll) throws IOException {
        if (atRecord) {
            return;
        }
        skip(bytesLeft(), toll);
        long length = readSigned();
        require(length >= 0 && length <= Integer.MAX_VALUE, "a record has an impossible length");
        recordEnd = windowStart + position + length;
        readByte(); // attributes, unused
        long timestampDelta = readSigned();
        timestamp = stampedByBroker ? baseTimestamp : baseTimestamp + timestampDelta;
        offset = baseOffset + readSigned();
        require(leastOffset <= offset && offset <= lastOffset, "a record is out of order");
        require(bytesLeft() > 0, "a record has an impossible length");
        recordsLeft--;
        atRecord = true;
    }

    /** What is left of the record is unpacked only if a later one is wanted. */
    void leave() {
        atRecord = false;
        leastOffset = offset + 1;
    }

    /** Leaves a record that is not wanted. */
    void pass(Toll toll) {
        leave();
        if (source != null) {
            toll.pay(TOLL_PER_RECORD);
        }
    }

    long offset() {
        return offset;
    }

    long timestamp() {
        return timestamp;
    }

    boolean isStampedByBroker() {
        return stampedByBroker;
    }

    /** Of the record. On arrival that is its key, value and headers, with their lengths. */
    int bytesLeft() {
        return (int) (recordEnd - windowStart - position);
    }

    /** Of a key or a value; -1 for null. */
    int readLength() throws IOException {
        long length = readSigned();
        require(length >= -1 && Math.max(0, length) <= bytesLeft(), "a key or value has an impossible length");
        return (int) length;
    }

    void read(byte[] into, int start, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int some = Math.min(length - done, available());
            System.arraycopy(window, position, into, start + done, some);
            position += some;
            done += some;
        }
    }

    void skip(int length, Toll toll) throws IOException {
        for (int left = length; left > 0; ) {
            int some = Math.min(left, available());
            position += some;
            left -= some;
            if (source != null) {
                toll.pay(some);
            }
        }
    }

    @Override
    public void close() {
        if (source != null) {
            try {
                source.close();
            } catch (IOException _) {
                // It reads from memory, and nothing more is wanted of it.
            }
        }
    }

    private long readSigned() throws IOException {
        long zigzag = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            zigzag |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw new MalformedException("a number runs past ten bytes");
    }

    private byte readByte() throws IOException {
        available();
        return window[position++];
    }

    /** One at least. */
    private int available() throws IOException {
        while (position == limit) {
            int read = source == null ? -1 : source.read(window, 0, window.length);
            require(read >= 0, "it ends in the middle of a record");
            windowStart += limit;
            position = 0;
            limit = read;
        }
        return limit - position;
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
