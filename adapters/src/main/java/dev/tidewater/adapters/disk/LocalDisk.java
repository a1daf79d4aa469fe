package dev.tidewater.adapters.disk;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A worker's files, in a directory that no other process uses. Thread-safe. */
public final class LocalDisk implements Disk, AutoCloseable {
    private static final Duration KEEP_OPEN = Duration.ofMinutes(10);

    private final OpenFiles files;
    private final PageCacheReader pageCache;
    private final FileStore fileSystem;
    private final long budgetBytes;
    private final PageCacheEvictor evictor = PageCacheEvictor.ofThisMachine();

    /** Java cannot ask how much of a sparse file is holes, so this counts the writes. A file that was here before counts whole. */
    private final Map<String, Long> writtenBytes = new ConcurrentHashMap<>();

    public LocalDisk(Path directory) throws IOException {
        this(directory, Long.MAX_VALUE);
    }

    /**
     * Creates the directory if need be.
     *
     * @param budgetBytes only limits what {@link #usage} calls free. No write is refused for it.
     */
    public LocalDisk(Path directory, long budgetBytes) throws IOException {
        this.fileSystem = Files.getFileStore(Files.createDirectories(directory));
        this.budgetBytes = budgetBytes;
        files = new OpenFiles(directory, KEEP_OPEN, StandardOpenOption.READ, StandardOpenOption.WRITE);
        pageCache = new PageCacheReader(directory, KEEP_OPEN);
        for (String name : list()) {
            writtenBytes.put(name, lengthOf(name));
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        byte[] bytes = files.read(name, position, length);
        pageCache.open(name);
        return bytes;
    }

    @Override
    public void willRead(String name, long position, int length) {
        pageCache.willRead(name, position, length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        return pageCache.read(name, position, length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        writtenBytes.merge(name, (long) length, Long::sum);
        files.write(name, position, bytes, length);
    }

    @Override
    public void onCopied(String name, long end) throws IOException {
        evictor.evictUpTo(files.path(name), end);
    }

    @Override
    public void delete(String name) throws IOException {
        files.delete(name);
        pageCache.forget(name);
        writtenBytes.remove(name);
    }

    @Override
    public List<String> list() throws IOException {
        return files.list("");
    }

    @Override
    public Optional<Usage> usage() throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        for (String name : list()) {
            sizes.put(name, Math.min(lengthOf(name), writtenBytes.getOrDefault(name, Long.MAX_VALUE)));
        }
        long usedBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
        return Optional.of(new Usage(Math.min(fileSystem.getUsableSpace(), budgetBytes - usedBytes), sizes));
    }

    @Override
    public void close() {
        files.close();
        pageCache.close();
    }

    /** Zero if it has been deleted since it was listed. */
    private long lengthOf(String name) throws IOException {
        return files.path(name).toFile().length();
    }
}
