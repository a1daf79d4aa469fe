package dev.tidewater.adapters.disk;

import static dev.tidewater.adapters.disk.Libc.ADVISE;
import static dev.tidewater.adapters.disk.Libc.CLOSE;
import static dev.tidewater.adapters.disk.Libc.OPEN;
import static dev.tidewater.adapters.disk.Libc.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads what Linux has of a directory's files in its page cache, and refuses where that would wait for the device. Java has no such read,
 * so this calls {@code preadv2} with {@code RWF_NOWAIT}. On other systems it always refuses. Thread-safe.
 *
 * <p>To open or close a file can wait too. So {@link #read} does neither, and knows only the files that another thread has opened.
 * Recent kernels also start to read what such a call lacks, which can wait for room in the device's queue. So it first asks
 * {@code cachestat}, where there is one, whether the pages are there.
 */
final class PageCacheReader implements AutoCloseable {
    private static final int MAX_OPEN = 2048;
    private static final int MAX_BYTES = 256 << 10;

    /** {@code O_RDONLY | O_CLOEXEC | O_NOATIME}. To note the time of a read would be a write. */
    private static final int OPEN_FLAGS = 0xC0000;

    private static final long SYS_CACHESTAT = 451;
    private static final int RWF_NOWAIT = 8;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int NONE = -1;

    private static final @Nullable MethodHandle PREADV2 =
            function("preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    private static final @Nullable MethodHandle SYSCALL = function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final long PAGE_BYTES = pageBytes();

    private static final class OpenFile {
        /** It is read from and changed under the lock, since a number that has been closed is soon another file's. */
        volatile int descriptor;

        OpenFile(int descriptor) {
            this.descriptor = descriptor;
        }
    }

    private final Path directory;
    private final Cache<String, OpenFile> files;
    private final Lock lock = new ReentrantLock();
    private final MemorySegment buffer = Arena.ofAuto().allocate(MAX_BYTES);

    /** A {@code struct iovec}: the buffer's address, and a length. */
    private final MemorySegment vector = Arena.ofAuto().allocate(JAVA_LONG, 2);

    /** A {@code struct cachestat_range}, and a {@code struct cachestat}, which begins with the number of cached pages. */
    private final MemorySegment range = Arena.ofAuto().allocate(JAVA_LONG, 2);

    private final MemorySegment counts = Arena.ofAuto().allocate(JAVA_LONG, 5);

    private volatile boolean closed;

    /** @param keepOpen see {@link OpenFiles} */
    PageCacheReader(Path directory, Duration keepOpen) {
        this.directory = directory;
        this.files = Caffeine.newBuilder()
                .maximumSize(MAX_OPEN)
                .expireAfterWrite(keepOpen)
                .scheduler(Scheduler.systemScheduler())
                .executor(Runnable::run)
                .<String, OpenFile>removalListener((_, file, _) -> release(Objects.requireNonNull(file)))
                .build();
        vector.setAtIndex(JAVA_LONG, 0, buffer.address());
    }

    /** Makes a file known to {@link #read}. It may block. The name must be one that {@link OpenFiles} has accepted. */
    void open(String name) {
        if (OPEN == null || CLOSE == null || PREADV2 == null || SYSCALL == null || PAGE_BYTES == 0) {
            return;
        }
        files.asMap().computeIfAbsent(name, _ -> openFile(directory.resolve(name)));
        if (closed) {
            forget(name);
        }
    }

    /** Null unless it has all of those bytes at once. */
    byte @Nullable [] read(String name, long position, int length) {
        // An ordinary look-up may tidy the cache, and so close files. A negative position would mean the descriptor's
        // own.
        OpenFile file = files.policy().getIfPresentQuietly(name);
        if (file == null || position < 0 || length <= 0 || length > MAX_BYTES || !lock.tryLock()) {
            return null;
        }
        try {
            if (file.descriptor == NONE
                    || lacksPages(file.descriptor, position, length)
                    || readIntoBuffer(file.descriptor, position, length) != length) {
                return null;
            }
            byte[] bytes = new byte[length];
            MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, 0, length);
            return bytes;
        } finally {
            lock.unlock();
        }
    }

    /** Has Linux start to read exactly these pages, of a file that it knows. It may block. */
    void willRead(String name, long position, int length) {
        OpenFile file = files.policy().getIfPresentQuietly(name);
        int descriptor = file == null || ADVISE == null ? NONE : file.descriptor;
        try {
            // With no lock, the number may be another file's by now. The advice is then useless, and does no harm.
            if (descriptor != NONE && length > 0) {
                var _ = (int) Objects.requireNonNull(ADVISE)
                        .invokeExact(descriptor, position, (long) length, POSIX_FADV_WILLNEED);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_fadvise", e);
        }
    }

    /** For a file that has been deleted. */
    void forget(String name) {
        files.asMap().remove(name);
    }

    @Override
    public void close() {
        closed = true;
        files.invalidateAll();
    }

    /** False if the kernel does not say. */
    private boolean lacksPages(int descriptor, long position, int length) {
        range.setAtIndex(JAVA_LONG, 0, position);
        range.setAtIndex(JAVA_LONG, 1, length);
        long pages = (position + length - 1) / PAGE_BYTES - position / PAGE_BYTES + 1;
        try {
            long status = (long)
                    Objects.requireNonNull(SYSCALL).invokeExact(SYS_CACHESTAT, (long) descriptor, range, counts, 0L);
            return status == 0 && counts.getAtIndex(JAVA_LONG, 0) < pages;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call cachestat", e);
        }
    }

    private long readIntoBuffer(int descriptor, long position, int length) {
        vector.setAtIndex(JAVA_LONG, 1, length);
        try {
            return (long) Objects.requireNonNull(PREADV2).invokeExact(descriptor, vector, 1, position, RWF_NOWAIT);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call preadv2", e);
        }
    }

    /** Returns null for a file that cannot be opened, so that nothing is remembered of it. */
    private static @Nullable OpenFile openFile(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor =
                    (int) Objects.requireNonNull(OPEN).invokeExact(arena.allocateFrom(path.toString()), OPEN_FLAGS);
            return descriptor < 0 ? null : new OpenFile(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call open", e);
        }
    }

    private void release(OpenFile file) {
        int descriptor;
        lock.lock();
        try {
            descriptor = file.descriptor;
            file.descriptor = NONE;
        } finally {
            lock.unlock();
        }
        try {
            var _ = (int) Objects.requireNonNull(CLOSE).invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call close", e);
        }
    }

    private static long pageBytes() {
        MethodHandle getPageSize = function("getpagesize", FunctionDescriptor.of(JAVA_INT));
        try {
            return getPageSize == null ? 0 : (int) getPageSize.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call getpagesize", e);
        }
    }
}
