package dev.tidewater.adapters.kafka;

import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;

/** Chooses how one node compresses what it writes. Only the I/O thread may use it. */
final class Compressors implements AutoCloseable {
    private final ZstdFrames zstd = new ZstdFrames();
    private final boolean usesZstd;

    /** @param clientConfig keeps it to LZ4 if its {@code compression.type} is not zstd */
    Compressors(Map<String, ?> clientConfig) {
        Object wanted = clientConfig.get(ProducerConfig.COMPRESSION_TYPE_CONFIG);
        usesZstd = (wanted == null || wanted.toString().strip().equals("zstd")) && ZstdFrames.IS_LOADED;
    }

    BatchCompressor current() {
        return usesZstd ? zstd : Lz4Frames.INSTANCE;
    }

    @Override
    public void close() {
        zstd.close();
    }
}
