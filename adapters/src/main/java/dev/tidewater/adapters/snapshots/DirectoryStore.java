package dev.tidewater.adapters.snapshots;

import dev.tidewater.adapters.disk.OpenFiles;
import dev.tidewater.engine.port.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Objects as files in a directory that all nodes share. An upload is a copy, never a link: it must outlive damage to
 * the worker's file.
 */
final class DirectoryStore implements OpenStore {
    private interface Content {
        void writeTo(Path file) throws IOException;
    }

    /** Short, because the node that deletes an object is seldom the one that has it open. */
    private static final Duration KEEP_OPEN = Duration.ofSeconds(5);

    /** A wrong guess costs only a retry: an upload whose file was swept fails at its rename. */
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

    private static final int COPY_BYTES = 128 << 10;

    /** One flush of a whole large object would hold up everyone else who syncs this disk, such as a local broker. */
    private static final int SYNC_EVERY_BYTES = 64 * COPY_BYTES;

    private final Path directory;
    private final Path uploads;
    private final OpenFiles objects;

    DirectoryStore(Path directory) throws IOException {
        this.directory = directory.toAbsolutePath();
        this.uploads = this.directory.resolve("_uploads");
        this.objects = new OpenFiles(directory, KEEP_OPEN, StandardOpenOption.READ);
        createDurably(uploads);
        sweepAbandonedUploads();
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        create(name, partial -> copy(disk, name, size, partial));
    }

    /** The file system shares the blocks or copies them on its server, if it can. A link would share any later damage too. */
    @Override
    public void copy(String from, String to, long size) throws IOException {
        requireSize(from, size);
        create(to, partial -> transfer(objects.path(from), size, partial));
    }

    private void create(String name, Content content) throws IOException {
        Path object = objects.path(name);
        // Whoever empties the directory takes this with it.
        createDurably(uploads);
        Path partial = uploads.resolve(UUID.randomUUID().toString());
        try {
            content.writeTo(partial);
            Files.move(partial, object, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        objects.forget(name);
        sync(directory);
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return objects.read(name, position, length);
    }

    @Override
    public void delete(String name) throws IOException {
        objects.delete(name);
    }

    /** Also sweeps what dead uploaders left: whoever lists is looking for garbage, and cannot see theirs. */
    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        if (Files.notExists(directory)) {
            return sizes;
        }
        sweepAbandonedUploads();
        for (String name : objects.list(prefix)) {
            size(name).ifPresent(size -> sizes.put(name, size));
        }
        return sizes;
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        try {
            return OptionalLong.of(Files.size(objects.path(name)));
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
    }

    /** The directory's device and inode. */
    @Override
    public String place() throws IOException {
        try {
            return String.valueOf(
                    Files.readAttributes(directory, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    @Override
    public String location() {
        return directory.toString();
    }

    @Override
    public void close() {
        objects.close();
    }

    private static void copy(Disk disk, String name, long size, Path target) throws IOException {
        try (FileChannel out = FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (long done = 0; done < size; done += COPY_BYTES) {
                if (done > 0 && done % SYNC_EVERY_BYTES == 0) {
                    out.force(false);
                }
                ByteBuffer part = ByteBuffer.wrap(disk.read(name, done, (int) Math.min(COPY_BYTES, size - done)));
                while (part.hasRemaining()) {
                    out.write(part);
                }
            }
            out.force(true);
        }
    }

    private static void transfer(Path source, long size, Path target) throws IOException {
        try (FileChannel in = FileChannel.open(source, StandardOpenOption.READ);
                FileChannel out = FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            while (out.position() < size) {
                if (in.transferTo(out.position(), Math.min(SYNC_EVERY_BYTES, size - out.position()), out) == 0) {
                    throw new EOFException(source + " was cut short while it was being copied");
                }
                out.force(false);
            }
            out.force(true);
        }
    }

    private void sweepAbandonedUploads() throws IOException {
        Instant cutoff = Instant.now().minus(ABANDONED_AFTER);
        try (Stream<Path> partials = Files.list(uploads)) {
            for (Path partial : partials.toList()) {
                try {
                    if (Files.getLastModifiedTime(partial).toInstant().isBefore(cutoff)) {
                        Files.delete(partial);
                    }
                } catch (NoSuchFileException _) {
                    // It was finished, or swept by another node, since we listed it.
                }
            }
        } catch (NoSuchFileException _) {
            // The directory has been emptied, or is not mounted.
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + uploads, e);
        }
    }

    /** A synced file is lost all the same if a directory above it was not. */
    private void createDurably(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDurably(parent);
            if (path.equals(directory)) {
                // Whoever wants to share a store among users makes its directory first.
                Files.createDirectories(
                        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            } else {
                Files.createDirectories(path);
            }
            sync(parent);
        }
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory, StandardOpenOption.READ)) {
            entries.force(true);
        }
    }
}
