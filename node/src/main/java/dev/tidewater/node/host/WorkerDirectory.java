package dev.tidewater.node.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's {@code --dir}, and the disk within it. A lock keeps a second worker off it, which would delete its files; the
 * kernel frees that however a process ends. The files are only a cache, so the directory is made again if somebody deletes
 * it. Thread-safe.
 */
final class WorkerDirectory implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerDirectory.class);
    private static final String LOCK = "lock";

    private final Path directory;

    /** The worker deletes files from its disk, so that must not be a directory in which anybody keeps anything else. */
    private final Path runs;

    private final LocalDisk disk;
    private final FileStore fileSystem;
    private FileChannel lock;
    private @Nullable Object lockedFile;

    private WorkerDirectory(Path directory) throws IOException {
        this.directory = directory;
        this.runs = directory.resolve("runs");
        this.lock = takeLock();
        this.disk = new LocalDisk(runs);
        this.fileSystem = Files.getFileStore(runs);
    }

    static WorkerDirectory take(Path directory) {
        try {
            return new WorkerDirectory(directory.toAbsolutePath());
        } catch (TakenException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new ProblemException("cannot use " + directory + " as a worker's directory: " + e, e);
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return disk.read(name, position, length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        try {
            disk.write(name, position, bytes, length);
        } catch (IOException _) {
            // Another thread may have made it again already, so this tries once more in any case.
            remakeIfGone();
            disk.write(name, position, bytes, length);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public List<String> list() throws IOException {
        remakeIfGone();
        return disk.list();
    }

    @Override
    public synchronized void close() throws IOException {
        disk.close();
        lock.close();
    }

    private synchronized void remakeIfGone() throws IOException {
        if (Files.isDirectory(runs)) {
            return;
        }
        // Under a mount that has vanished, the files would fill the root disk.
        if (!Files.getFileStore(nearestExisting(runs)).equals(fileSystem)) {
            throw new IOException("the directory " + runs + " is gone, and so is the file system that it was on;"
                    + " mount that again or restart this worker, which loses nothing");
        }
        if (!holdsLock()) {
            FileChannel deleted = lock;
            lock = takeLock();
            deleted.close();
        }
        Files.createDirectories(runs);
        LOG.warn("The directory {} had been deleted, and has been made again. It held only copies", runs);
    }

    private boolean holdsLock() throws IOException {
        return Files.exists(directory.resolve(LOCK)) && Objects.equals(lockedFile, identityOfLock());
    }

    private FileChannel takeLock() throws IOException {
        FileChannel file = FileChannel.open(Files.createDirectories(directory).resolve(LOCK), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new TakenException(directory);
        }
        lockedFile = identityOfLock();
        return file;
    }

    private @Nullable Object identityOfLock() throws IOException {
        return Files.readAttributes(directory.resolve(LOCK), BasicFileAttributes.class)
                .fileKey();
    }

    private static Path nearestExisting(Path path) {
        Path parent = path.getParent();
        return parent == null || Files.exists(path) ? path : nearestExisting(parent);
    }

    private static final class TakenException extends IOException {
        private static final long serialVersionUID = 1L;

        TakenException(Path directory) {
            super("another worker is using " + directory + "; give each its own --dir");
        }
    }
}
