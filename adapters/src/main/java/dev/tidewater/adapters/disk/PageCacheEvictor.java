package dev.tidewater.adapters.disk;

import static dev.tidewater.adapters.disk.Libc.ADVISE;
import static dev.tidewater.adapters.disk.Libc.CLOSE;
import static dev.tidewater.adapters.disk.Libc.OPEN;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Takes what a copy has passed out of Linux's page cache, which would otherwise make room for it by dropping blocks that events read. While
 * memory is free it does nothing, since a new worker is better off with any blocks than with none. Thread-safe.
 */
final class PageCacheEvictor {
    /** {@code O_RDONLY | O_CLOEXEC}. */
    private static final int OPEN_FLAGS = 0x80000;

    private static final int POSIX_FADV_DONTNEED = 4;

    /** For dirty pages the advice only starts the write, and it skips those that it covers in part. So each call covers earlier pieces again. */
    private static final long TRAIL_BYTES = 8 << 20;

    private static final double FREE_SHARE_WHEN_SHORT = 0.1;

    /** To ask about memory takes as long as to read a piece. */
    private static final long NANOS_BETWEEN_LOOKS = Duration.ofMillis(500).toNanos();

    private final BooleanSupplier isMemoryShort;
    private long nextLookNanos = System.nanoTime();
    private boolean wasMemoryShort;

    PageCacheEvictor(BooleanSupplier isMemoryShort) {
        this.isMemoryShort = isMemoryShort;
    }

    /** In a container it goes by the container's memory. Cached files count as used. */
    static PageCacheEvictor ofThisMachine() {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new PageCacheEvictor(
                () -> system.getFreeMemorySize() < FREE_SHARE_WHEN_SHORT * (double) system.getTotalMemorySize());
    }

    void evictUpTo(Path file, long end) {
        if (OPEN == null || ADVISE == null || CLOSE == null || end <= 0 || !isMemoryShort()) {
            return;
        }
        long start = Math.max(0, end - TRAIL_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), OPEN_FLAGS);
            if (descriptor >= 0) {
                var _ = (int) ADVISE.invokeExact(descriptor, start, end - start, POSIX_FADV_DONTNEED);
                var _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot advise Linux about " + file, e);
        }
    }

    private synchronized boolean isMemoryShort() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLookNanos >= 0) {
            nextLookNanos = nowNanos + NANOS_BETWEEN_LOOKS;
            wasMemoryShort = isMemoryShort.getAsBoolean();
        }
        return wasMemoryShort;
    }
}
