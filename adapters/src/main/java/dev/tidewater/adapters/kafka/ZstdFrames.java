package dev.tidewater.adapters.kafka;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.airlift.compress.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** Compresses batches with one zstd context, where Kafka's own stream sets one up for each. Only one thread may use it. */
final class ZstdFrames implements BatchCompressor, AutoCloseable {
    /** If not, this process writes LZ4, and reads what others wrote with {@link #readInJava}. */
    static final boolean IS_LOADED =
            NativeCompression.problemWith(CompressionType.ZSTD).isEmpty();

    private static final int LEVEL = 1;

    private @Nullable ZstdCompressCtx context;

    /** Slower than the library, and only for windows of up to 8 MiB, which ours are. */
    static InputStream readInJava(byte[] array, int start, int length) {
        return new ZstdInputStream(new ByteArrayInputStream(array, start, length));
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
        int packed = context.compressByteArray(
                out.array(), out.arrayOffset() + out.position(), out.remaining(), source, offset, length);
        out.position(out.position() + packed);
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }
}
