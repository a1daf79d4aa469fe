package dev.tidewater.adapters.kafka;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.airlift.compress.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** Compresses batches with one zstd context, where Kafka's own stream sets one up for each. Only one thread may use an instance. */
final class ZstdFrames implements BatchCompressor, AutoCloseable {
    /** If not, this process writes LZ4, and reads what others wrote in Java. */
    static final boolean IS_LOADED =
            NativeCompression.problemWith(CompressionType.ZSTD).isEmpty();

    private static final int LEVEL = 1;
    private static final int SMALL_BYTES = 128 << 10;

    /** The level's own table has up to 128 KB, which have left the processor's cache by the next commit and are cleared for each batch. */
    private static final int SMALL_HASH_LOG = 11;

    /** Shorter matches, as among digits, cost time and save nothing. */
    private static final int SMALL_MIN_MATCH = 6;

    /** Each block has its own codes for bytes. A commit has binary cells and then textual results, and one set for both costs it 5% more. */
    private static final int BLOCK_BYTES = 16 << 10;

    private static final int LEVELS_OWN = 0;
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    // zstd ends a block on demand only in buffers outside the heap.
    private final ByteBuffer plainBlock = ByteBuffer.allocateDirect(BLOCK_BYTES);
    private final ByteBuffer packedBlock = ByteBuffer.allocateDirect(2 * BLOCK_BYTES);

    private @Nullable ZstdCompressCtx context;

    /**
     * Gives a batch's records, unless Kafka's own stream is the way to read them. The reader in Java is only for windows of up to
     * 8 MiB, which ours are.
     */
    static Optional<InputStream> open(byte[] array, int start, int length) {
        return IS_LOADED
                ? decompressIfSmall(array, start, length).map(ByteArrayInputStream::new)
                : Optional.of(new ZstdInputStream(new ByteArrayInputStream(array, start, length)));
    }

    /** Setting a stream up takes longer than decompressing a few KB. Our own frames say how much they hold. */
    private static Optional<byte[]> decompressIfSmall(byte[] array, int start, int length) {
        long size = length == 0 ? 0 : Zstd.getFrameContentSize(array, start, length);
        if (size <= 0 || size > SMALL_BYTES) {
            return Optional.empty();
        }
        byte[] content = new byte[(int) size];
        try {
            int read = DECOMPRESSORS.get().decompressByteArray(content, 0, content.length, array, start, length);
            return read == content.length ? Optional.of(content) : Optional.empty();
        } catch (ZstdException _) {
            // More frames follow, or it is damaged. The stream copes with the one and reports the other.
            return Optional.empty();
        }
    }

    @Override
    public CompressionType type() {
        return CompressionType.ZSTD;
    }

    @Override
    public int mostBytes(int length) {
        return Math.toIntExact(Zstd.compressBound(length));
    }

    @Override
    public void write(byte[] source, int offset, int length, ByteBuffer out) {
        if (context == null) {
            context = new ZstdCompressCtx().setLevel(LEVEL);
        }
        context.setHashLog(length <= SMALL_BYTES ? SMALL_HASH_LOG : LEVELS_OWN)
                .setMinMatch(length <= SMALL_BYTES ? SMALL_MIN_MATCH : LEVELS_OWN);
        if (length > BLOCK_BYTES && length <= SMALL_BYTES) {
            writeInBlocks(context, source, offset, length, out);
            return;
        }
        int packed = context.compressByteArray(
                out.array(), out.arrayOffset() + out.position(), out.remaining(), source, offset, length);
        out.position(out.position() + packed);
    }

    private void writeInBlocks(ZstdCompressCtx stream, byte[] source, int offset, int length, ByteBuffer out) {
        stream.setPledgedSrcSize(length);
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            plainBlock
                    .clear()
                    .put(source, offset + done, Math.min(BLOCK_BYTES, length - done))
                    .flip();
            EndDirective end = done + BLOCK_BYTES < length ? EndDirective.FLUSH : EndDirective.END;
            boolean isFlushed;
            do {
                isFlushed = stream.compressDirectByteBufferStream(packedBlock.clear(), plainBlock, end);
                out.put(packedBlock.flip());
            } while (!isFlushed);
        }
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }
}
