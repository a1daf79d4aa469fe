package dev.tidewater.baselayer;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A store behind a link of 1 Gbit/s, where each read also waits 10 ms. Uploads are hard links: counted, not timed. */
final class SlowStore implements Store {
    private static final long REQUEST_NANOS = 10_000_000;
    private static final long NANOS_PER_BYTE = 8;
    private static final int DOWNLOADS_AT_ONCE = 8;
    static final int CHUNK_BYTES = 1 << 20;

    /** A stretch of an object, and the local file that it belongs in. */
    record Piece(String object, String file, long position, int length) {}

    private final Path directory;
    private final LocalDisk objects;
    final AtomicLong uploadedBytes = new AtomicLong();
    final AtomicLong uploads = new AtomicLong();
    final AtomicLong fetchedBytes = new AtomicLong();
    final AtomicLong fetches = new AtomicLong();
    private long linkFreeNanos = System.nanoTime();

    SlowStore(Path directory) throws IOException {
        this.directory = directory;
        this.objects = new LocalDisk(directory);
    }

    void upload(String name, Path file) throws IOException {
        Files.createLink(directory.resolve(name), file);
        uploadedBytes.addAndGet(Files.size(file));
        uploads.incrementAndGet();
    }

    @Override
    public void upload(String name, Disk disk, long size) {
        throw new UnsupportedOperationException("both sides upload by path, so that neither pays for a copy");
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        long due = reserveLink(length);
        fetchedBytes.addAndGet(length);
        fetches.incrementAndGet();
        byte[] bytes = objects.read(name, position, length);
        while (due - System.nanoTime() > 0) {
            LockSupport.parkNanos(due - System.nanoTime());
        }
        return bytes;
    }

    private synchronized long reserveLink(int length) {
        linkFreeNanos = Math.max(linkFreeNanos, System.nanoTime() + REQUEST_NANOS) + length * NANOS_PER_BYTE;
        return linkFreeNanos;
    }

    void download(List<Piece> pieces, Disk disk) throws Exception {
        Parallel.forEach(pieces, DOWNLOADS_AT_ONCE, piece -> {
            byte[] bytes = read(piece.object(), piece.position(), piece.length());
            disk.write(piece.file(), piece.position(), bytes, bytes.length);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        objects.delete(name);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return objects.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }
}
