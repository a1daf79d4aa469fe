package dev.tidewater.node.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
    private static final String LAST_CALL = "last-call";

    /** The launcher has the JVM make this file, just before it exits for want of heap. */
    private static final String OUT_OF_MEMORY = "out-of-memory";

    private static final String RUNS = "runs";
    static final String WARM_UP = "warm-up";

    private final Path directory;

    /** The worker deletes files from its disk, so that must not be a directory in which anybody keeps anything else. */
    private final Path runs;

    private final LocalDisk disk;
    private final FileStore fileSystem;
    private FileChannel lock;
    private @Nullable Object lockedFile;

    private WorkerDirectory(Path directory, long budgetBytes) throws IOException {
        this.directory = directory;
        this.runs = directory.resolve(RUNS);
        this.lock = takeLock();
        noteWhereToMark();
        PrivateFiles.createOrClose(runs);
        this.disk = new LocalDisk(runs, budgetBytes);
        this.fileSystem = Files.getFileStore(runs);
    }

    static WorkerDirectory take(Path directory, long budgetBytes) {
        try {
            requireNoOtherUse(directory);
            return new WorkerDirectory(directory.toAbsolutePath(), budgetBytes);
        } catch (TakenException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new ProblemException("cannot use " + directory + " as a worker's directory: " + e, e);
        }
    }

    /** Refuses a store that lies where this worker deletes files, even if the store is still empty. */
    static void requireApart(Path directory, String store) throws IOException {
        for (String part : List.of(RUNS, WARM_UP)) {
            if (!store.contains("://") && realPathOf(Path.of(store)).startsWith(realPathOf(directory.resolve(part)))) {
                throw new ProblemException("the store " + store + " lies in " + directory.resolve(part)
                        + ", where a worker deletes files; give the worker another --dir");
            }
        }
    }

    /** Only a worker leaves a lock, and only a store has markers and manifests. */
    private static void requireNoOtherUse(Path directory) throws IOException {
        boolean isWorkers = Files.exists(directory.resolve(LOCK));
        for (String part : List.of(RUNS, WARM_UP)) {
            Path within = directory.resolve(part);
            if (Files.isDirectory(within)) {
                try (Stream<Path> files = Files.list(within)) {
                    if (files.anyMatch(file -> !isWorkers || isOfAStore(file))) {
                        throw new ProblemException(
                                within + " has files that are not a worker's, and a worker deletes what it finds there;"
                                        + " give it another --dir");
                    }
                }
            }
        }
    }

    private static boolean isOfAStore(Path file) {
        String name = file.getFileName().toString();
        return StoreMarker.parse(name).isPresent() || name.endsWith(".manifest");
    }

    private static Path realPathOf(Path path) throws IOException {
        Path absolute = path.toAbsolutePath();
        Path existing = nearestExisting(absolute);
        return existing.toRealPath().resolve(existing.relativize(absolute)).normalize();
    }

    /** Memory for the call that is running, as the last process here left it. The kernel keeps it however a process ends. */
    ByteBuffer mapLastCall() {
        try (FileChannel file = FileChannel.open(directory.resolve(LAST_CALL), CREATE, READ, WRITE)) {
            ByteBuffer bytes = ByteBuffer.allocate(CallTrace.BYTES);
            file.read(bytes, 0);
            // Written first, so that a full disk fails here and not in a store to the mapping.
            file.write(bytes.clear(), 0);
            ByteBuffer memory = file.map(FileChannel.MapMode.READ_WRITE, 0, CallTrace.BYTES);
            if (Files.deleteIfExists(directory.resolve(OUT_OF_MEMORY))) {
                new CallTrace(memory).markExhausted();
            }
            return memory;
        } catch (IOException e) {
            LOG.warn(
                    "Cannot keep {}, so a record that ends this worker will not be named: {}",
                    directory.resolve(LAST_CALL),
                    e.toString());
            return ByteBuffer.allocate(CallTrace.BYTES);
        }
    }

    /** A JVM with a full heap runs no more Java, but only the launcher's command, which reads this. */
    private void noteWhereToMark() {
        String note = System.getProperty("tidewater.out-of-memory-note");
        try {
            if (note != null) {
                Files.writeString(
                        Path.of(note), directory.resolve(OUT_OF_MEMORY).toString());
            }
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a full heap will look like a kill: {}", note, e.toString());
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return disk.read(name, position, length);
    }

    @Override
    public void willRead(String name, long position, int length) {
        disk.willRead(name, position, length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        return disk.readIfCached(name, position, length);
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
    public void onCopied(String name, long end) throws IOException {
        disk.onCopied(name, end);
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
    public Optional<Usage> usage() throws IOException {
        return disk.usage();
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
        PrivateFiles.create(runs);
        LOG.warn("The directory {} had been deleted, and has been made again. It held only copies", runs);
    }

    private boolean holdsLock() throws IOException {
        return Files.exists(directory.resolve(LOCK)) && Objects.equals(lockedFile, identityOfLock());
    }

    private FileChannel takeLock() throws IOException {
        PrivateFiles.create(directory);
        FileChannel file = FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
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
