package dev.tidewater.adapters.disk;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one directory, kept open between uses so that a small read is one system call. Thread-safe.
 *
 * <p>A channel can be closed under a thread that is using it: by eviction, by a delete, or by an interrupt to any other
 * user. All three have one remedy, which is to open the file again and repeat the operation.
 */
public final class OpenFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OpenFiles.class);
    private static final int MAX_OPEN = 2048;

    /**
     * The JDK copies through a direct buffer of each call's size, and keeps it for the life of the thread. But Linux takes a second call
     * for a sequential reader, and reads far ahead, so a key's whole history should fit in one.
     */
    private static final int BYTES_PER_CALL = 256 << 10;

    private interface Operation {
        void applyTo(FileChannel file) throws IOException;
    }

    private final Path directory;
    private final Set<OpenOption> access;
    private final Cache<String, FileChannel> channels;
    private volatile boolean closed;

    /** @param keepOpen how long a file stays open, and so keeps its space if another process deletes it */
    public OpenFiles(Path directory, Duration keepOpen, OpenOption... access) {
        this.directory = directory.toAbsolutePath().normalize();
        this.access = Set.of(access);
        this.channels = Caffeine.newBuilder()
                .maximumSize(MAX_OPEN)
                .expireAfterWrite(keepOpen)
                .scheduler(Scheduler.systemScheduler())
                .executor(Runnable::run)
                .<String, FileChannel>removalListener((_, channel, _) -> release(channel))
                .build();
    }

    /** Reads exactly this many bytes, or fails. */
    public byte[] read(String name, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        apply(name, false, file -> {
            for (int done = 0; done < length; ) {
                int read = file.read(nextPart(bytes, done, length), position + done);
                if (read < 0) {
                    throw new EOFException("%s has %d bytes, too few to read %d from position %d"
                            .formatted(path(name), file.size(), length, position));
                }
                done += read;
            }
        });
        return bytes;
    }

    void write(String name, long position, byte[] bytes, int length) throws IOException {
        apply(name, true, file -> {
            for (int done = 0; done < length; ) {
                done += file.write(nextPart(bytes, done, length), position + done);
            }
        });
    }

    public void delete(String name) throws IOException {
        // In the other order, a read in between would leave the deleted file open and readable.
        Files.deleteIfExists(path(name));
        forget(name);
    }

    /** Closes a file, so that the next use sees whichever file has its name by then. */
    public void forget(String name) {
        channels.asMap().remove(name);
    }

    /** The names that start with a prefix, in order. */
    public List<String> list(String prefix) throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                if (name.startsWith(prefix) && Files.isRegularFile(entry)) {
                    names.add(name);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException("cannot list " + directory, e);
        }
        Collections.sort(names);
        return names;
    }

    /** Names arrive from other nodes, so none is trusted to stay inside the directory. */
    public Path path(String name) throws IOException {
        if (name.indexOf('\0') >= 0
                || !directory.equals(directory.resolve(name).normalize().getParent())) {
            throw new IOException("'" + name + "' does not name a file in " + directory);
        }
        return directory.resolve(name);
    }

    @Override
    public void close() {
        closed = true;
        channels.invalidateAll();
    }

    private void apply(String name, boolean create, Operation operation) throws IOException {
        while (!closed) {
            FileChannel channel = channel(name, create);
            try {
                operation.applyTo(channel);
                return;
            } catch (ClosedChannelException e) {
                channels.asMap().remove(name, channel);
                if (e instanceof ClosedByInterruptException) {
                    throw e;
                }
            }
        }
        throw new IOException("cannot use " + path(name) + ": its directory has been closed");
    }

    private FileChannel channel(String name, boolean create) throws IOException {
        try {
            return channels.get(name, _ -> open(name, create));
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private FileChannel open(String name, boolean create) {
        Set<OpenOption> options = new HashSet<>(access);
        if (create) {
            options.add(StandardOpenOption.CREATE);
        }
        try {
            return FileChannel.open(path(name), options);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void release(@Nullable FileChannel channel) {
        try {
            Objects.requireNonNull(channel).close();
        } catch (IOException e) {
            LOG.warn("Could not close a file in {}: {}", directory, e.toString());
        }
    }

    private static ByteBuffer nextPart(byte[] bytes, int done, int length) {
        return ByteBuffer.wrap(bytes, done, Math.min(BYTES_PER_CALL, length - done));
    }
}
