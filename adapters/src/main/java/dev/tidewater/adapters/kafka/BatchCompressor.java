package dev.tidewater.adapters.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;

/** A quick way to compress a batch's records. */
interface BatchCompressor {
    CompressionType type();

    /** The room that {@link #write} needs. */
    int mostBytes(int length);

    void write(byte[] source, int offset, int length, ByteBuffer out);
}
