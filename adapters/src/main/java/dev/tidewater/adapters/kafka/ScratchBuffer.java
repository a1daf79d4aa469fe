package dev.tidewater.adapters.kafka;

import java.nio.ByteBuffer;

/** Room that each thread reuses while it builds a batch, so that only the finished batch is allocated. */
final class ScratchBuffer {
    /** Above a commit's usual limit. */
    private static final int MAX_KEPT_BYTES = 3 << 20;

    @SuppressWarnings("ThreadLocalUsage") // Its owners are constants.
    private final ThreadLocal<byte[]> kept = ThreadLocal.withInitial(() -> new byte[0]);

    /** Has at least so many bytes, which are not cleared. It is good until this thread takes another. */
    ByteBuffer take(int bytes) {
        if (bytes > MAX_KEPT_BYTES) {
            return ByteBuffer.allocate(bytes);
        }
        if (kept.get().length < bytes) {
            kept.set(new byte[Math.min(2 * bytes, MAX_KEPT_BYTES)]);
        }
        return ByteBuffer.wrap(kept.get());
    }
}
