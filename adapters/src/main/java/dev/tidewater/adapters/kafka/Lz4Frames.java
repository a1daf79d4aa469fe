package dev.tidewater.adapters.kafka;

import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * Compresses a batch's records as Kafka expects them. Kafka's own stream does the same, but allocates 128 KB for each
 * batch, and ours are a few KB and come hundreds of times a second.
 */
final class Lz4Frames implements BatchCompressor {
    static final Lz4Frames INSTANCE = new Lz4Frames();

    /** The magic number; version 1 with independent blocks and no checksums; blocks of 64 KB; a checksum of those two. */
    private static final byte[] HEADER = {0x04, 0x22, 0x4D, 0x18, 0x60, 0x40, (byte) 0x82};

    private static final int BLOCK_BYTES = 64 << 10;
    private static final int STORED_BLOCK = 1 << 31;
    private static final int END_OF_FRAME = 0;
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    private Lz4Frames() {}

    @Override
    public CompressionType type() {
        return CompressionType.LZ4;
    }

    @Override
    public int mostBytes(int length) {
        int blocks = Math.ceilDiv(length, BLOCK_BYTES);
        return HEADER.length + COMPRESSOR.maxCompressedLength(length) + (blocks + 1) * Integer.BYTES;
    }

    @Override
    public void write(byte[] source, int offset, int length, ByteBuffer out) {
        out.put(HEADER);
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            writeBlock(source, offset + done, Math.min(BLOCK_BYTES, length - done), out);
        }
        out.putInt(END_OF_FRAME);
    }

    private static void writeBlock(byte[] source, int offset, int length, ByteBuffer out) {
        int start = out.position() + Integer.BYTES;
        int packed = COMPRESSOR.compress(
                source, offset, length, out.array(), out.arrayOffset() + start, out.limit() - start);
        if (packed < length) {
            out.putInt(Integer.reverseBytes(packed)).position(start + packed);
        } else {
            out.putInt(Integer.reverseBytes(STORED_BLOCK | length)).put(source, offset, length);
        }
    }
}
