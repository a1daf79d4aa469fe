package dev.tidewater.bench.handicap;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a fixed part of each large file under a directory out of Linux's page cache, as if its owner had too little memory for it. It
 * needs no rights, as a limit on memory would. Small files are spared, since they are the newest and a real cache would have them.
 */
final class PageCacheLimit {
    private static final long STRIPE_BYTES = 16 << 20;
    private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(2);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private final MethodHandle open = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private final MethodHandle advise =
            function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private final MethodHandle close = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private final long keptBytesPerStripe;

    private PageCacheLimit(int keptPercent) {
        this.keptBytesPerStripe = STRIPE_BYTES * keptPercent / 100;
    }

    /** It goes on until this process ends. */
    static void start(Path directory, int keptPercent) {
        PageCacheLimit limit = new PageCacheLimit(keptPercent);
        Thread.ofPlatform().daemon().name("page-cache-limit").start(() -> {
            while (true) {
                limit.sweep(directory.toFile());
                LockSupport.parkNanos(BETWEEN_SWEEPS.toNanos());
            }
        });
    }

    /** Files come and go meanwhile, which {@link File} takes calmly. */
    private void sweep(File file) {
        File[] children = file.listFiles();
        if (children != null) {
            for (File child : children) {
                sweep(child);
            }
        } else if (file.length() >= STRIPE_BYTES) {
            drop(file.getPath(), file.length());
        }
    }

    private void drop(String path, long length) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invoke(arena.allocateFrom(path), O_RDONLY);
            if (descriptor < 0) {
                return;
            }
            for (long stripe = 0; stripe < length; stripe += STRIPE_BYTES) {
                advise.invoke(
                        descriptor,
                        stripe + keptBytesPerStripe,
                        STRIPE_BYTES - keptBytesPerStripe,
                        POSIX_FADV_DONTNEED);
            }
            close.invoke(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot drop the pages of " + path, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }
}
